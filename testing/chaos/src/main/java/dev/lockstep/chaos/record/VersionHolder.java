package dev.lockstep.chaos.record;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lockstep.chaos.history.Event.Hold;
import dev.lockstep.chaos.history.Selector;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.random.RandomGenerator;

/** Holds a version with a pin, tag or transaction, and reads it when nothing else retains it. */
final class VersionHolder {
  private static final int MAX_ROUND_COUNT = 6;

  private final Session session;
  private final PageReader reader;
  private final CountDownLatch stopped;

  /** Rounds end early once {@code stopped} is released. */
  VersionHolder(Session session, PageReader reader, CountDownLatch stopped) {
    this.session = session;
    this.reader = reader;
    this.stopped = stopped;
  }

  /** Renews a pin several times without reading, since a read would also retain the version. */
  void holdPin(RandomGenerator random) {
    Selector target = generateTarget(random);
    Response created =
        session.sendRequest(random, "POST", "/v1/pins", null, Requests.encodeSelector(target));
    String id = created.body().path("pin").asText();
    session.recordEvent(new Hold(created.call(), target, created.getVersion(), id));
    if (!created.call().isSuccess()) {
      return;
    }
    Selector pin = new Selector(Selector.Kind.PIN, created.getVersion(), id);
    for (int round = random.nextInt(MAX_ROUND_COUNT); waitForPeriods(0.8) && round > 0; round--) {
      Response renewed = session.sendRequest(random, "PUT", "/v1/pins/" + id, null, null);
      session.recordEvent(new Hold(renewed.call(), pin, renewed.getVersion(), id));
    }
    reader.readPage(pin, random);
    reader.readPage(Selector.forVersion(pin.version()), random);
  }

  /** Reads a tag at intervals after which an untagged version must have expired. */
  void holdTag(RandomGenerator random) {
    String name = session.generateName();
    String path = "/v1/tags/" + name;
    Selector target = generateTarget(random);
    Response created =
        session.sendRequest(random, "PUT", path, null, Requests.encodeSelector(target));
    session.recordEvent(new Hold(created.call(), target, created.getVersion(), name));
    if (created.call().isSuccess()) {
      Selector tag = new Selector(Selector.Kind.TAG, created.getVersion(), name);
      int round = random.nextInt(MAX_ROUND_COUNT);
      boolean isRunning;
      do {
        isRunning = waitForPeriods(4);
        reader.readPage(tag, random);
      } while (isRunning && round-- > 0);
    }
    session.retryUntil(
        random,
        () -> session.sendRequest(random, "DELETE", path, null, null),
        response -> !response.call().isRetryable());
  }

  void holdTransaction(RandomGenerator random) {
    reader.readInLongTransaction(random, () -> waitForPeriods(random.nextDouble(1, 4)));
  }

  /** Returns the latest version, or one near its expiry, so that the request races with cleanup. */
  private Selector generateTarget(RandomGenerator random) {
    return random.nextBoolean()
        ? Selector.LATEST
        : Selector.forVersion(session.getKnownVersion(scaleRetention(random.nextDouble(3))));
  }

  /** Returns false if the load stopped first. */
  @CanIgnoreReturnValue
  private boolean waitForPeriods(double periodCount) {
    return !Uninterruptibles.awaitUninterruptibly(stopped, scaleRetention(periodCount));
  }

  private Duration scaleRetention(double factor) {
    return Duration.ofMillis((long) (session.getConfig().retention().toMillis() * factor));
  }
}
