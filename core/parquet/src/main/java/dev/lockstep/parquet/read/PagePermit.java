package dev.lockstep.parquet.read;

import java.util.concurrent.Semaphore;

/**
 * Limits how many threads hold large pages that are not streamed. Each segment of a chunk
 * decompresses whole pages, however few of their rows it needs. Not thread-safe.
 */
final class PagePermit implements AutoCloseable {
  private static final int MIN_LARGE_PAGE_BYTES = 16 << 20;

  /** A decoder can hold a dictionary twice, and a data page in both its forms. */
  private static final long HEAP_BYTES_PER_PERMIT = 1 << 30;

  private static final Semaphore PERMITS =
      new Semaphore(
          (int) Math.max(1, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_PERMIT), true);

  private boolean isHeld;

  /** Blocks until this thread may read a page of {@code pageBytes}. */
  void acquireForPage(int pageBytes) {
    if (!isHeld && pageBytes >= MIN_LARGE_PAGE_BYTES) {
      PERMITS.acquireUninterruptibly();
      isHeld = true;
    }
  }

  @Override
  public void close() {
    if (isHeld) {
      isHeld = false;
      PERMITS.release();
    }
  }
}
