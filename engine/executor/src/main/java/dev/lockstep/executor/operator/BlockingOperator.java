package dev.lockstep.executor.operator;

import static java.util.Objects.requireNonNull;

import dev.lockstep.scan.vector.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An operator that computes all its rows before it returns the first. */
public abstract class BlockingOperator implements Operator {
  public final ExecutionContext context;
  private ProgressListener listener = ProgressListener.NONE;
  private @Nullable ChunkReader reader;

  public BlockingOperator(ExecutionContext context) {
    this.context = context;
  }

  /** Called once. Chunks may be empty, and their memory must be accounted for. */
  protected abstract List<Batch> computeChunks();

  /** Returns whether a consumer may depend on the order of the rows. */
  protected boolean isOrdered() {
    return false;
  }

  @Override
  public final @Nullable Batch readBatch() {
    if (reader == null) {
      reader = new ChunkReader(computeChunks(), context);
    }
    listener.addProgress(Batch.TARGET_ROW_COUNT, reader::estimateRowCount);
    return reader.readBatch();
  }

  @Override
  public final Batch readAllRows(ExecutionContext callerContext) {
    return RowChunks.concatenateChunks(computeChunks(), callerContext);
  }

  @Override
  public final void setProgressListener(ProgressListener newListener) {
    listener = newListener;
  }

  @Override
  public final @Nullable Operator fork(boolean tracksPositions) {
    return isOrdered() && !tracksPositions ? null : requireNonNull(reader).fork(tracksPositions);
  }

  @Override
  public final long getPosition() {
    return requireNonNull(reader).getPosition();
  }

  @Override
  public boolean startStreaming() {
    return reader != null;
  }
}
