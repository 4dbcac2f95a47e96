package dev.lockstep.query.engine;

import static java.util.Objects.requireNonNull;

import dev.lockstep.common.Futures;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.duckdb.Jdbc;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorLoader;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.duckdb.DuckDBResultSet;
import org.jspecify.annotations.Nullable;

/**
 * A started query whose batches are Arrow vectors. It sends some batches while it loads the next
 * ones; see journal/bulk-transfer.md.
 */
final class ArrowCursor {
  private static final long BATCH_ROW_COUNT = 16_384;

  /** Each task on a worker also verifies the cached files, so it loads several batches. */
  private static final long TARGET_TASK_BYTES = 4 << 20;

  /** A task loads no further batch after this long, so that a slow result still streams. */
  private static final Duration MAX_TASK_TIME = Duration.ofMillis(50);

  private final BufferAllocator allocator = new RootAllocator();
  private final List<ArrowRecordBatch> loadedBatches = new ArrayList<>();
  private @Nullable ArrowReader reader;
  private boolean hasDictionaries;
  private boolean hasMore;

  /** Starts the query and loads the first batches. Runs on a worker thread. */
  synchronized boolean open(Connection connection, String sql) throws SQLException, IOException {
    closeReader();
    reader =
        (ArrowReader)
            Jdbc.query(connection, sql)
                .unwrap(DuckDBResultSet.class)
                .arrowExportStream(allocator, BATCH_ROW_COUNT);
    // The reader lists no dictionary until this call has read the schema.
    reader.getVectorSchemaRoot();
    hasDictionaries = !reader.getDictionaryVectors().isEmpty();
    return loadBatches();
  }

  /** Runs on a worker thread. */
  private synchronized boolean loadBatches() throws IOException {
    ArrowReader source = requireNonNull(reader);
    long startNanos = MonotonicClock.SYSTEM.getNanos();
    long byteCount = 0;
    do {
      hasMore = source.loadNextBatch();
      if (hasMore) {
        loadedBatches.add(new VectorUnloader(source.getVectorSchemaRoot()).getRecordBatch());
        byteCount += loadedBatches.getLast().computeBodyLength();
      }
    } while (hasMore
        && !hasDictionaries
        && byteCount < TARGET_TASK_BYTES
        && !MonotonicClock.SYSTEM.hasElapsed(startNanos, MAX_TASK_TIME));
    return hasMore;
  }

  private synchronized List<ArrowRecordBatch> takeBatches() {
    List<ArrowRecordBatch> batches = List.copyOf(loadedBatches);
    loadedBatches.clear();
    return batches;
  }

  /**
   * Writes the loaded batches and all later ones. The end marker follows only a complete result.
   */
  void writeAll(StatementRun run, OutputStream output) throws IOException {
    ArrowReader source = requireNonNull(reader);
    // Closing the executor waits for it, so that nothing is written after a failure is thrown.
    try (VectorSchemaRoot root =
            VectorSchemaRoot.create(source.getVectorSchemaRoot().getSchema(), allocator);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      BufferedChannel channel = new BufferedChannel(output);
      // Closing the writer would write the end marker after a failure too.
      Sender sender = new Sender(root, new ArrowStreamWriter(root, source, channel), channel);
      while (hasMore) {
        List<ArrowRecordBatch> batches = takeBatches();
        Future<?> send = executor.submit(() -> sender.sendBatches(batches));
        // Loading a batch replaces the dictionaries.
        if (hasDictionaries) {
          Futures.await(send);
        }
        run.runTask(_ -> loadBatches());
        Futures.await(send);
      }
      sender.sendLastBatches(takeBatches());
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Its methods close the batches that they are given. */
  private record Sender(VectorSchemaRoot root, ArrowStreamWriter writer, BufferedChannel channel) {
    void sendBatches(List<ArrowRecordBatch> batches) {
      try {
        writeBatches(batches);
        channel.flush();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /** Sends a small result with a single write. */
    void sendLastBatches(List<ArrowRecordBatch> batches) throws IOException {
      writeBatches(batches);
      writer.end();
      channel.flush();
    }

    private void writeBatches(List<ArrowRecordBatch> batches) throws IOException {
      try {
        for (ArrowRecordBatch batch : batches) {
          new VectorLoader(root).load(batch);
          writer.writeBatch();
        }
      } finally {
        batches.forEach(ArrowRecordBatch::close);
      }
    }
  }

  /**
   * Frees the vectors, once a worker that outlives an aborted statement has stopped filling them.
   */
  void closeInBackground() {
    Thread.startVirtualThread(
        () -> {
          synchronized (this) {
            try (allocator) {
              closeReader();
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }
        });
  }

  private void closeReader() throws IOException {
    takeBatches().forEach(ArrowRecordBatch::close);
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }
}
