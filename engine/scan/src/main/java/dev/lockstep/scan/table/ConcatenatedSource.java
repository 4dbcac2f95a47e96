package dev.lockstep.scan.table;

import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** The rows of several sources. It takes the next source only when the previous one has ended. */
public final class ConcatenatedSource implements BatchSource {
  private final Iterator<? extends BatchSource> sources;
  private BatchSource current;

  /** {@code sources} must not be empty. */
  public ConcatenatedSource(Iterator<? extends BatchSource> sources) {
    this.sources = sources;
    this.current = sources.next();
  }

  @Override
  public @Nullable Batch readBatch() {
    Batch batch = current.readBatch();
    while (batch == null && sources.hasNext()) {
      current.close();
      current = sources.next();
      batch = current.readBatch();
    }
    return batch;
  }

  @Override
  public void close() {
    current.close();
  }
}
