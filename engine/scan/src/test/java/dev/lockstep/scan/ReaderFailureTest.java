package dev.lockstep.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.Futures;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.storage.ForwardingObjectStore;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReaderFailureTest extends ScanTestBase {
  private static final int READER_COUNT = 4;

  private final Semaphore waitingReaders = new Semaphore(0);
  private volatile boolean hasFailed;

  @Override
  public <T> T await(CompletableFuture<T> future) {
    waitingReaders.release();
    T result = Futures.await(future);
    if (hasFailed) {
      throw new IllegalStateException("the statement has failed");
    }
    return result;
  }

  /** One load ends, so it wakes one reader. */
  @Test
  void wakesAllReadersAfterTheirStatementFails() throws InterruptedException {
    history.createTable(0, Collections.nCopies(4, BIGINT));
    history.writeEntries(history.stageRows(createRows(0, 60_000), 10_000));
    CompletableFuture<Boolean> storeGate = new CompletableFuture<>();
    scanner =
        openScanner(
            new ForwardingObjectStore(store) {
              @Override
              public byte[] getRange(String key, long offset, int length) {
                var _ = Futures.await(storeGate);
                return super.getRange(key, offset, length);
              }
            },
            "gated",
            LARGE_CACHE_BYTES,
            LARGE_CACHE_BYTES);

    try (Scan scan = scanner.openScan(this, createRequest(Filter.all(), 1, 2))) {
      scan.expectFullRead();
      List<CompletableFuture<?>> reads =
          Stream.generate(() -> scan.fork(/* separatesSegments= */ false))
              .limit(READER_COUNT)
              .<CompletableFuture<?>>map(
                  reader ->
                      CompletableFuture.supplyAsync(reader::readBatch, Futures.VIRTUAL_THREADS))
              .toList();
      waitingReaders.acquire(READER_COUNT);
      hasFailed = true;
      storeGate.complete(true);

      assertThat(reads)
          .allSatisfy(
              read ->
                  assertThat(read)
                      .failsWithin(Duration.ofSeconds(20))
                      .withThrowableOfType(ExecutionException.class)
                      .withMessageContaining("the statement has failed"));
    }
  }
}
