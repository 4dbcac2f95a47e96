package dev.lockstep.cluster.feed;

import static dev.lockstep.cluster.feed.PackBlockCache.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storage.CacheMisses;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PackBlockCacheTest {
  private static final String KEY = "metadata/1.pack";

  private final byte[] content = new byte[2 * BLOCK_BYTES + 1_000];
  private final InMemoryObjectStore objects = new InMemoryObjectStore();
  private final AtomicInteger blockReadCount = new AtomicInteger();
  private final AtomicLong nanos = new AtomicLong();
  private final ObjectStore cache =
      new PackBlockCache(
          new ForwardingObjectStore(objects) {
            @Override
            public byte[] getAvailableRange(String key, long offset, int maxLength) {
              blockReadCount.incrementAndGet();
              return super.getAvailableRange(key, offset, maxLength);
            }
          },
          1 << 20,
          nanos::get);

  @BeforeEach
  void storePack() {
    new Random(1).nextBytes(content);
    objects.putIfAbsent(KEY, content);
  }

  @Test
  void readsEachBlockOnceForConcurrentRanges() {
    IntStream.range(0, 2_000)
        .parallel()
        .forEach(
            seed -> {
              Random random = new Random(seed);
              int length = 1 + random.nextInt(BLOCK_BYTES);
              int offset = random.nextInt(content.length - length + 1);
              assertThat(cache.getRange(KEY, offset, length))
                  .isEqualTo(Arrays.copyOfRange(content, offset, offset + length));
            });

    assertThat(blockReadCount).hasValue(3);
  }

  @Test
  void refusesRangeBeyondTheEnd() {
    for (int offset : new int[] {content.length - 1, content.length, 9 * BLOCK_BYTES}) {
      assertThatThrownBy(() -> cache.getRange(KEY, offset, 2))
          .isInstanceOfSatisfying(
              LockstepException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.DATA_CORRUPTED));
    }
  }

  @Test
  void cachesNoFailure() {
    assertThatThrownBy(() -> cache.getRange("metadata/2.pack", 0, 1))
        .isInstanceOf(ObjectNotFoundException.class);
    objects.putIfAbsent("metadata/2.pack", new byte[] {7});

    assertThat(cache.getRange("metadata/2.pack", 0, 1)).containsExactly(7);
  }

  @Test
  void sharesNoBlockBetweenPrioritiesOrAfterAnIdleTime() {
    var _ = CacheMisses.runAsMiss(() -> cache.getRange(KEY, 0, 1));
    var _ = cache.getRange(KEY, 0, 1);
    nanos.addAndGet(PackBlockCache.MAX_IDLE_TIME.toNanos());
    var _ = cache.getRange(KEY, 0, 1);

    assertThat(blockReadCount).hasValue(3);
  }

  @Test
  void readsOtherObjectsDirectly() {
    objects.putIfAbsent("data/1.parquet", content);

    assertThat(cache.getRange("data/1.parquet", 5, 1)).containsExactly(content[5]);
    assertThat(blockReadCount).hasValue(0);
  }
}
