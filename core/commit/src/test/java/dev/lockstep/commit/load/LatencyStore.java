package dev.lockstep.commit.load;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** Adds the latencies of the {@code s3} store profile, without hedging. */
final class LatencyStore extends ForwardingObjectStore {
  private static final double NORMAL_P99 = 2.326;
  private static final double BYTES_PER_MILLISECOND = 80_000;

  LatencyStore(ObjectStore delegate) {
    super(delegate);
  }

  @Override
  public void putIfAbsent(String key, byte[] content) {
    sleepLogNormal(30, 120, content.length);
    super.putIfAbsent(key, content);
  }

  @Override
  public byte[] getRange(String key, long offset, int length) {
    sleepLogNormal(25, 100, length);
    return super.getRange(key, offset, length);
  }

  private static void sleepLogNormal(double p50Millis, double p99Millis, int byteCount) {
    double sigma = Math.log(p99Millis / p50Millis) / NORMAL_P99;
    double millis =
        p50Millis * Math.exp(sigma * ThreadLocalRandom.current().nextGaussian())
            + byteCount / BYTES_PER_MILLISECOND;
    Uninterruptibles.sleepUninterruptibly(Duration.ofNanos((long) (millis * 1e6)));
  }
}
