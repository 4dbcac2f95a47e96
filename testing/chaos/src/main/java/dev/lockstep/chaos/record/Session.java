package dev.lockstep.chaos.record;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lockstep.chaos.history.Call;
import dev.lockstep.chaos.history.Event;
import dev.lockstep.chaos.history.Event.Abandonment;
import dev.lockstep.chaos.history.Event.Audit;
import dev.lockstep.chaos.history.Event.Exchange;
import dev.lockstep.chaos.history.Event.Submission;
import dev.lockstep.chaos.history.HistoryWriter;
import dev.lockstep.common.Backoff;
import dev.lockstep.common.MonotonicClock;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The state that the clients of one recorder share. Thread-safe. */
final class Session implements AutoCloseable {
  /** How long a client retries. After that the history is incomplete, which the checker reports. */
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(3);

  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(50), Duration.ofSeconds(2));

  private final RecorderConfig config;
  private final HistoryWriter history;
  private final MonotonicClock retryClock;
  private final ApiClient api;
  private final AtomicLong nameCounter = new AtomicLong();
  private final Set<String> keys = ConcurrentHashMap.newKeySet();
  private final Queue<Consumer<RandomGenerator>> unresolvedCommits = new ConcurrentLinkedQueue<>();

  /** Each version that was the highest so far, by the time at which it was received. */
  private final NavigableMap<Long, Long> versionByTime = new TreeMap<>();

  private volatile List<URI> nodeUrls;

  Session(RecorderConfig config, HistoryWriter history, MonotonicClock retryClock) {
    this.config = config;
    this.history = history;
    this.retryClock = retryClock;
    this.nodeUrls = config.client().urls();
    this.api = new ApiClient(config.client().token(), history);
  }

  RecorderConfig getConfig() {
    return config;
  }

  long getTimeMicros() {
    return history.getTimeMicros();
  }

  Set<String> getKeys() {
    return keys;
  }

  /** Returns a name, for a key or a tag, that no recorder has used. */
  String generateName() {
    return config.runName() + "_" + config.recorderName() + "_" + nameCounter.incrementAndGet();
  }

  void recordEvent(Event event) {
    history.writeEvent(event);
    observeEvent(event);
  }

  void observeEvent(Event event) {
    switch (event) {
      case Submission submission -> keys.add(submission.key());
      case Abandonment abandonment -> keys.add(abandonment.key());
      case Exchange exchange -> observeVersion(exchange.version());
      default -> {}
    }
  }

  /** Returns the highest version that was known {@code age} ago, or else the first one known. */
  synchronized long getKnownVersion(Duration age) {
    long timeMicros = getTimeMicros() - TimeUnit.MICROSECONDS.convert(age);
    return Objects.requireNonNullElse(
            versionByTime.floorEntry(timeMicros), versionByTime.firstEntry())
        .getValue();
  }

  /**
   * Restricts later requests to the nodes that answer a lookup of {@code key}, if there are any,
   * and returns whether there are. The load itself uses all nodes, dead ones included.
   */
  @CanIgnoreReturnValue
  boolean selectLiveNodes(String key) {
    List<URI> allUrls = config.client().urls();
    Set<URI> liveUrls = ConcurrentHashMap.newKeySet();
    try (ExecutorService probes = Executors.newVirtualThreadPerTaskExecutor()) {
      for (URI url : allUrls) {
        probes.execute(
            () -> {
              if (api.sendRequest(url, "GET", "/v1/commits/" + key, null, null)
                  .call()
                  .isSuccess()) {
                liveUrls.add(url);
              }
            });
      }
    }
    nodeUrls = liveUrls.isEmpty() ? allUrls : List.copyOf(liveUrls);
    return !liveUrls.isEmpty();
  }

  ApiClient createApiClient(String token) {
    return new ApiClient(token, history);
  }

  URI pickNode(RandomGenerator random) {
    return Workload.pickElement(nodeUrls, random);
  }

  /** Returns a successful call that ends now. */
  Call endCall(String node, long startMicros) {
    return new Call(node, startMicros, getTimeMicros(), null, null);
  }

  /** Returns a failed call that ends now. */
  Call failCall(String node, long startMicros, String code, @Nullable String message) {
    return new Call(node, startMicros, getTimeMicros(), code, message);
  }

  /** Sends one request to a random node. */
  Response sendRequest(
      RandomGenerator random,
      String method,
      String path,
      @Nullable String key,
      @Nullable JsonNode body) {
    return api.sendRequest(pickNode(random), method, path, key, body);
  }

  /** Sends a request to random nodes until its response is not retryable. */
  Response sendWithRetries(
      RandomGenerator random,
      String method,
      String path,
      @Nullable String key,
      @Nullable JsonNode body) {
    return retryUntil(
        random,
        () -> sendRequest(random, method, path, key, body),
        response -> !response.call().isRetryable());
  }

  /** Commits {@code body} under a new key, which the history does not record. */
  Response commitWithRetries(RandomGenerator random, JsonNode body) {
    return sendWithRetries(random, "POST", "/v1/commits", generateName(), body);
  }

  /**
   * As {@link #commitWithRetries}. A commit without an outcome after {@link #RETRY_TIMEOUT} fails
   * the audit {@code auditName}. It may have taken effect, so {@code listener} then gets its
   * outcome from {@link #resolveCommits}, and later reads can still be judged.
   */
  void submitCommit(
      RandomGenerator random,
      String auditName,
      JsonNode body,
      BiConsumer<Response, RandomGenerator> listener) {
    String key = generateName();
    Function<RandomGenerator, Response> sender =
        source -> sendWithRetries(source, "POST", "/v1/commits", key, body);
    Response response = sender.apply(random);
    if (response.call().isRetryable()) {
      recordEvent(
          new Audit(
              auditName,
              false,
              "key=%s has no outcome after RETRY_TIMEOUT=%s: %s"
                  .formatted(key, RETRY_TIMEOUT, response.call())));
      unresolvedCommits.add(source -> listener.accept(sender.apply(source), source));
    } else {
      listener.accept(response, random);
    }
  }

  /** Resends the submitted commits whose outcome is unknown. Call it after the load. */
  void resolveCommits(RandomGenerator random) {
    unresolvedCommits.forEach(commit -> commit.accept(random));
  }

  /** Repeats {@code action} with backoff until its result is final, and returns the last result. */
  @CanIgnoreReturnValue
  <T> T retryUntil(RandomGenerator random, Supplier<T> action, Predicate<T> isFinal) {
    long startNanos = retryClock.getNanos();
    for (int retryIndex = 0; ; retryIndex++) {
      T result = action.get();
      if (isFinal.test(result) || retryClock.hasElapsed(startNanos, RETRY_TIMEOUT)) {
        return result;
      }
      Uninterruptibles.sleepUninterruptibly(BACKOFF.getDelay(retryIndex, random));
    }
  }

  @Override
  public void close() {
    api.close();
  }

  private synchronized void observeVersion(long version) {
    Map.Entry<Long, Long> last = versionByTime.lastEntry();
    if (version > (last == null ? 0 : last.getValue())) {
      versionByTime.put(getTimeMicros(), version);
    }
  }
}
