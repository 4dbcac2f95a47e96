package dev.lockstep.transaction;

import com.google.common.hash.Hasher;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.parquet.ColumnBuffer;
import dev.lockstep.parquet.ColumnReader;
import dev.lockstep.query.Cancellation;
import dev.lockstep.staging.ColumnBatch;
import dev.lockstep.staging.RowReader;
import dev.lockstep.staging.RowSource;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one load, which observes its cancellation and, once it proves large, holds one of the
 * process's permits until it is closed. Not thread-safe.
 */
final class ThrottledSource implements RowSource, AutoCloseable {
  private static final long HEAP_BYTES_PER_LOAD = 256 << 20;

  /**
   * A load does not yield, so there are fewer permits than carrier threads, which are cores + 2.
   */
  static final int PERMIT_COUNT =
      Math.clamp(
          Math.ceilDiv(Runtime.getRuntime().maxMemory(), HEAP_BYTES_PER_LOAD),
          2,
          Runtime.getRuntime().availableProcessors() + 1);

  /** A load of up to this size never waits. */
  private static final long MAX_SMALL_LOAD_BYTES = 4 << 20;

  private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Semaphore PERMITS = new Semaphore(PERMIT_COUNT, /* fair= */ true);

  private final RowSource source;
  private final Cancellation cancellation;
  private long readBytes;
  private boolean hasPermit;

  ThrottledSource(RowSource source, Cancellation cancellation) {
    this.source = source;
    this.cancellation = cancellation;
  }

  @Override
  public RowReader openReader(TableSchema schema) {
    RowReader reader = source.openReader(schema);
    return new RowReader() {
      @Override
      public @Nullable Object @Nullable [] readRow() {
        cancellation.checkActive();
        @Nullable Object[] row = reader.readRow();
        if (row != null && !hasPermit) {
          readBytes += RowReader.measureRow(row);
          if (readBytes > MAX_SMALL_LOAD_BYTES) {
            acquirePermit();
          }
        }
        return row;
      }

      @Override
      public String describePosition() {
        return reader.describePosition();
      }

      @Override
      public void close() {
        reader.close();
      }
    };
  }

  /** Only a large input has a column reader. */
  @Override
  public Optional<ColumnReader> openColumnReader(TableSchema schema) throws IOException {
    return source.openColumnReader(schema).map(ThrottledColumnReader::new);
  }

  @Override
  public Optional<ColumnBatch> readBatch(TableSchema schema) throws IOException {
    return source.readBatch(schema);
  }

  @Override
  public void updateFingerprint(Hasher hasher) {
    source.updateFingerprint(hasher);
  }

  private void acquirePermit() {
    long startNanos = MonotonicClock.SYSTEM.getNanos();
    while (!hasPermit) {
      cancellation.checkActive();
      if (MonotonicClock.SYSTEM.hasElapsed(startNanos, QUEUE_TIMEOUT)) {
        throw new LockstepException(
            ErrorCode.OVERLOADED,
            "the load waited %d s behind %d other large loads on this node; retry later"
                .formatted(QUEUE_TIMEOUT.toSeconds(), PERMIT_COUNT));
      }
      hasPermit = Uninterruptibles.tryAcquireUninterruptibly(PERMITS, POLL_INTERVAL);
    }
  }

  @Override
  public void close() {
    if (hasPermit) {
      hasPermit = false;
      PERMITS.release();
    }
  }

  private final class ThrottledColumnReader implements ColumnReader {
    private final ColumnReader reader;

    ThrottledColumnReader(ColumnReader reader) {
      this.reader = reader;
    }

    @Override
    public List<Column> getColumns() {
      return reader.getColumns();
    }

    @Override
    public void fillBuffers(List<ColumnBuffer> buffers) throws IOException {
      cancellation.checkActive();
      acquirePermit();
      reader.fillBuffers(buffers);
    }

    @Override
    public void close() throws IOException {
      reader.close();
    }
  }
}
