package dev.lockstep.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.lockstep.client.http.ClusterHttpClient;
import dev.lockstep.common.Backoff;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.arrow.memory.BufferAllocator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Queries and changes a cluster. Thread-safe; create one per process. */
public final class LockstepClient implements AutoCloseable {
  /** The number of times that one call of {@link #runTransaction} runs its body at most. */
  public static final int MAX_RUN_COUNT = 20;

  private static final Logger LOG = LoggerFactory.getLogger(LockstepClient.class);
  private static final Backoff CONFLICT_BACKOFF =
      new Backoff(Duration.ofMillis(20), Duration.ofSeconds(2));
  private static final Set<ErrorCode> RERUN_CODES =
      Set.of(ErrorCode.CONFLICT, ErrorCode.ATTEMPT_DISCARDED, ErrorCode.IDEMPOTENCY_KEY_REUSED);

  private static final String RERUN_ADVICE =
      "the function was not run again, because it may have consumed its input; if each run sees all of the input, use runRepeatableTransaction";

  private static final int MAX_FAILED_KEY_COUNT = 10_000;
  private static final int MAX_UNKNOWN_COMMIT_COUNT = 256;

  /** Well within the 24 hours for which a refusal is kept after it was last read. */
  private static final Duration REFUSAL_RECHECK_AGE = Duration.ofHours(12);

  private final Transport transport;
  private final MonotonicClock clock;
  private final RandomGenerator random;
  private final UploadSigner signer;
  private final Function<S3Config, ObjectStore> storeFactory;
  private final ClientConfig config;
  private final Map<StoreAddress, ObjectStore> stores = new ConcurrentHashMap<>();

  /** The keys of the functions that are not repeatable, and have run without a known commit. */
  private final Cache<String, Boolean> failedKeys =
      CacheBuilder.newBuilder().maximumSize(MAX_FAILED_KEY_COUNT).build();

  /** By run key, the commits of such functions that may still arrive. */
  private final Cache<String, Transaction> unknownCommits =
      CacheBuilder.newBuilder().maximumSize(MAX_UNKNOWN_COMMIT_COUNT).build();

  LockstepClient(
      ClientConfig config,
      MonotonicClock clock,
      RandomGenerator random,
      Function<S3Config, ObjectStore> storeFactory) {
    this.transport = new Transport(config.toHttpConfig(), clock, random);
    this.clock = clock;
    this.random = random;
    this.signer = new UploadSigner(transport);
    this.storeFactory = storeFactory;
    this.config = config;
  }

  /** Returns a client. It connects on its first request. */
  public static LockstepClient create(ClientConfig config) {
    return new LockstepClient(
        config,
        MonotonicClock.SYSTEM,
        new SecureRandom(),
        storeConfig -> S3ObjectStore.open(storeConfig, config.retryTimeout()));
  }

  public QueryResult query(Query query) {
    return QueryResult.fromJson(transport.sendRequest(query.toRequest()));
  }

  /** Streams the result of a query of one statement. */
  public ArrowResult queryArrow(Query query, BufferAllocator allocator) {
    return ArrowResult.open(transport, query.toRequest(), allocator);
  }

  public KeyStatus findOutcome(String key) {
    return KeyStatus.fromJson(transport.sendRequest(Request.forOutcome(key)));
  }

  /**
   * Opens a transaction at the latest version, unless {@code key} already has an outcome. Waits
   * while another transaction with that key is open; that of a dead process ends within seconds. A
   * {@link Committed} result does not say which changes the key committed.
   */
  public BeginResult beginTransaction(String key) {
    return beginTransaction(key, OptionalLong.empty());
  }

  private BeginResult beginTransaction(String key, OptionalLong baseVersion) {
    JsonNode response =
        transport.sendRequest(new Request("POST", "/v1/intents", key, Json.createObject()));
    return switch (response.required("state").asText()) {
      case "committed" -> new Committed(response.required("version").asLong(), true);
      case "refused" -> {
        LockstepException error = ClusterHttpClient.parseError(response.path("error"));
        yield new Refused(error.getCode(), error.getMessage());
      }
      default -> {
        StoreAddress address = StoreAddress.fromJson(response.required("store"));
        OpenAttempt attempt = new OpenAttempt(transport, key, response);
        yield new Transaction(
            transport,
            attempt,
            baseVersion.orElse(attempt.getBaseVersion()),
            address,
            () -> getStore(address, key),
            random);
      }
    };
  }

  /** Returns the store through which the open attempt of {@code key} uploads. */
  ObjectStore getStore(StoreAddress address, String key) {
    return signer.bindStore(stores.computeIfAbsent(address, this::openStore), key);
  }

  /** The first response may come from a wrong data directory, so only a commit pins one. */
  private ObjectStore openStore(StoreAddress address) {
    ObjectStore store =
        storeFactory.apply(
            address.toConfig(
                config.storeCredentials(),
                config.trustedCertificate(),
                config.storeCredentials() == null ? signer::signRequest : null));
    store.setDataDirectoryPinned(false);
    return store;
  }

  /**
   * Runs {@code body} once in a transaction, and commits it. Commits at most once for {@code key},
   * even if the job restarts and calls this again, for as long as the cluster keeps outcomes (at
   * least 24 hours).
   *
   * <p>Run N uses the key {@code key#N}, and starts only once the key of run N-1 is refused. A
   * refusal is final, so at most one of these keys ever commits.
   *
   * <p>If the key has committed, {@code body} runs on the preceding version, and its changes are
   * compared with the committed ones instead of being applied. After an unknown outcome, the
   * earlier call's commit is first sent again.
   *
   * @throws LockstepException with {@code CONFLICT} or {@code ATTEMPT_DISCARDED} where {@link
   *     #runRepeatableTransaction} would run {@code body} again. With {@code OUTCOME_UNKNOWN} if
   *     the cluster is unreachable; calling again is safe. With {@code IDEMPOTENCY_KEY_REUSED} if
   *     the key has committed other changes. With {@code INVALID_REQUEST} if it has not committed,
   *     and an earlier call on this client has run its function
   */
  public Committed runTransaction(String key, Consumer<Transaction> body) {
    return runFunction(key, body, /* isRepeatable= */ false);
  }

  /**
   * Like {@link #runTransaction}, but runs {@code body} again after a conflict or a failed call.
   * The caller declares that each run sees all of the input: {@code body} takes nothing from an
   * iterator, queue or stream that it has not opened itself. The client cannot check that.
   */
  public Committed runRepeatableTransaction(String key, Consumer<Transaction> body) {
    return runFunction(key, body, /* isRepeatable= */ true);
  }

  private Committed runFunction(String key, Consumer<Transaction> body, boolean isRepeatable) {
    int keyIndex = 0;
    int runCount = 0;
    long startNanos = clock.getNanos();
    while (true) {
      String runKey = key + "#" + keyIndex;
      if (!isRepeatable) {
        resendUnknownCommit(runKey);
      }
      switch (beginTransaction(runKey)) {
        case Committed committed -> {
          runWithoutCommit(committed.version() - 1, body).checkCommittedAs(runKey);
          return committed;
        }
        case Refused _ -> keyIndex++;
        case Transaction transaction -> {
          try (transaction) {
            if (!isRepeatable && failedKeys.getIfPresent(key) != null) {
              throw new LockstepException(
                  ErrorCode.INVALID_REQUEST,
                  "key '%s' has not committed, and an earlier call has run its function; %s"
                      .formatted(key, RERUN_ADVICE));
            }
            transaction.runFunction(body);
            if (clock.hasElapsed(startNanos, REFUSAL_RECHECK_AGE)
                && !areRunsRefused(key, keyIndex)) {
              // A repeat of the job would stop at the expired key, and miss this run's commit.
              keyIndex = 0;
              throw new LockstepException(
                  ErrorCode.ATTEMPT_DISCARDED,
                  "the refusal of an earlier run of key '%s' has expired".formatted(key));
            }
            return transaction.finishAndCommit();
          } catch (Throwable e) {
            // An Error, or a checked exception from Scala or Kotlin, also leaves input consumed.
            if (!isRepeatable) {
              failedKeys.put(key, true);
              if (transaction.hasUnknownOutcome()) {
                unknownCommits.put(runKey, transaction);
              }
            }
            if (!(e instanceof LockstepException error && RERUN_CODES.contains(error.getCode()))) {
              throw e;
            }
            if (!isRepeatable) {
              throw new LockstepException(
                  error.getCode(), error.getMessage() + "; " + RERUN_ADVICE, error);
            }
            if (++runCount == MAX_RUN_COUNT) {
              throw e;
            }
          }
          ClusterHttpClient.sleep(CONFLICT_BACKOFF.getDelay(runCount - 1, random));
        }
      }
    }
  }

  /** The function cannot build its commit again, but its attempt may still be open. */
  private void resendUnknownCommit(String runKey) {
    Transaction transaction = unknownCommits.getIfPresent(runKey);
    if (transaction == null) {
      return;
    }
    try {
      var _ = transaction.sendCommit();
    } catch (LockstepException e) {
      if (transaction.hasUnknownOutcome()) {
        throw e;
      }
      // Beginning the key tells its state, which no late request can change any more.
      LOG.info("the commit of key={} failed when it was sent again: {}", runKey, e.getMessage());
    }
    unknownCommits.invalidate(runKey);
  }

  private boolean areRunsRefused(String key, int runCount) {
    return IntStream.range(0, runCount)
        .allMatch(index -> findOutcome(key + "#" + index).state() == KeyStatus.State.REFUSED);
  }

  /** Returns the discarded transaction, in which the body could stage rows and read them. */
  private Transaction runWithoutCommit(long baseVersion, Consumer<Transaction> body) {
    try (Transaction transaction =
        (Transaction)
            beginTransaction("replay-" + UUID.randomUUID(), findRetainedVersion(baseVersion))) {
      transaction.runFunction(body);
      return transaction;
    }
  }

  private OptionalLong findRetainedVersion(long version) {
    try {
      query(Query.of("SELECT 1").atVersion(version));
      return OptionalLong.of(version);
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.VERSION_EXPIRED) {
        throw e;
      }
      return OptionalLong.empty();
    }
  }

  /** Releases connections. Transactions that are still open are discarded by the cluster. */
  @Override
  public void close() {
    transport.close();
    stores.values().forEach(ObjectStore::close);
  }
}
