package dev.lockstep.chaos.record;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.chaos.history.Event.Audit;
import dev.lockstep.chaos.history.Event.End;
import dev.lockstep.chaos.history.Event.Exchange;
import dev.lockstep.chaos.history.Event.Send;
import dev.lockstep.chaos.history.Event.Start;
import dev.lockstep.chaos.history.Event.Submission;
import dev.lockstep.chaos.history.History;
import dev.lockstep.chaos.history.HistoryWriter;
import dev.lockstep.chaos.history.Selector;
import dev.lockstep.chaos.model.Commit;
import dev.lockstep.chaos.model.Filter;
import dev.lockstep.chaos.model.Operation.ReplaceColumn;
import dev.lockstep.chaos.model.Operation.ReplaceTable;
import dev.lockstep.client.ClientConfig;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the workload and writes its history. The load is open-loop, so clients that wait for a
 * frozen node do not stop the others.
 *
 * <p>Call {@link #startLoad}, {@link #stopLoad} and {@link #recordFinalState} in this order.
 */
public final class Recorder implements AutoCloseable {
  private static final int MAX_CLIENTS_PER_STREAM = 512;
  private static final String SETUP_KEY_SUFFIX = "_setup";
  private static final int FINAL_LOOKUP_CONCURRENCY = 32;
  private static final double HOLDS_PER_SECOND = 1;
  private static final double EXPIRY_WRITES_PER_SECOND = 2;
  private static final double STREAM_WRITES_PER_SECOND = 3;
  private static final double HISTORY_DAYS_PER_SECOND = 0.7;
  private static final double HISTORY_READS_PER_SECOND = 3;
  private static final double CLONES_PER_SECOND = 0.1;
  private static final double LATE_APPENDS_PER_SECOND = 1.5;
  private static final double BRANCHES_PER_SECOND = 0.25;
  private static final double LARGE_COMMIT_SHARE = 0.01;

  private final RecorderConfig config;
  private final Session session;
  private final Workload workload;
  private final HttpWriter httpWriter;
  private final JavaClient javaClient;
  private final PostgresClient postgresClient;
  private final @Nullable PythonClient pythonClient;
  private final @Nullable ImportFiles importFiles;
  private final PageReader reader;
  private final ExpiryClient expiryClient;
  private final StreamClient streamClient;
  private final HistoryClient historyClient;
  private final BranchClient branchClient;
  private final List<Tenant> tenants = new ArrayList<>();
  private final SplittableRandom rootRandom;
  private final CountDownLatch stopped = new CountDownLatch(1);
  private final ExecutorService streams = Executors.newVirtualThreadPerTaskExecutor();

  public Recorder(RecorderConfig config, HistoryWriter history) throws IOException {
    this.config = config;
    this.session = new Session(config, history, MonotonicClock.SYSTEM);
    this.workload = new Workload(config.runName());
    this.httpWriter = new HttpWriter(session, workload);
    this.javaClient = new JavaClient(session, httpWriter);
    this.postgresClient = new PostgresClient(session, config.client().token());
    this.pythonClient = config.python() == null ? null : new PythonClient(session, config.python());
    this.importFiles =
        config.importStore() == null ? null : new ImportFiles(session, config.importStore());
    this.reader = new PageReader(session, workload, javaClient, postgresClient, pythonClient);
    this.expiryClient = new ExpiryClient(session);
    this.streamClient = new StreamClient(session);
    this.historyClient = new HistoryClient(session);
    this.branchClient = new BranchClient(session, stopped);
    this.rootRandom = new SplittableRandom(config.seed() * 31 + config.recorderName().hashCode());
  }

  /**
   * Appends a new final state to the history in {@code file}. The checker then compares it with all
   * that the recorder was told before, so it detects a commit that was lost in between.
   */
  public static void appendFinalState(Path file, ClientConfig client) throws IOException {
    History history = History.readFile(file);
    List<Start> starts = history.listEvents(Start.class);
    List<Submission> submissions = history.listEvents(Submission.class);
    checkArgument(
        !starts.isEmpty() && !submissions.isEmpty(), "%s is not the history of a recorder", file);
    String setupKey = submissions.getFirst().key();
    String runName = setupKey.substring(0, setupKey.length() - SETUP_KEY_SUFFIX.length());
    Start start = starts.getFirst();
    Duration retention = Duration.of(start.retentionMicros(), ChronoUnit.MICROS);
    // The load is not started, so its seed and rates have no effect.
    RecorderConfig config =
        new RecorderConfig(client, runName, start.recorder(), 1, retention, 1, 1, null, null);
    long lastTimeMicros =
        history.listEvents(Exchange.class).stream()
            .mapToLong(exchange -> exchange.call().endMicros())
            .max()
            .orElse(0);
    try (HistoryWriter writer = HistoryWriter.openForAppend(file, lastTimeMicros);
        Recorder recorder = new Recorder(config, writer)) {
      history.events().forEach(recorder.session::observeEvent);
      if (!recorder.session.selectLiveNodes(setupKey)) {
        throw new LockstepException(
            ErrorCode.UNAVAILABLE, "none of %s answers a key lookup".formatted(client.urls()));
      }
      recorder.recordFinalState();
    }
  }

  /** Creates the tables, unless another recorder of the run has, and starts the clients. */
  public void startLoad() {
    long retentionMicros = TimeUnit.MICROSECONDS.convert(config.retention());
    session.recordEvent(new Start(config.recorderName(), session.getTimeMicros(), retentionMicros));
    Send setup = httpWriter.submitCommit(getSetupKey(), workload.createSetupCommit(), rootRandom);
    if (!setup.call().isSuccess()) {
      throw new LockstepException(ErrorCode.UNAVAILABLE, "cannot create tables: " + setup.call());
    }
    for (Filter policy : Workload.TENANT_POLICIES) {
      tenants.add(Tenant.createTenant(session, workload.listDatasets(), policy, rootRandom));
    }
    expiryClient.createTable(rootRandom);
    startStream(EXPIRY_WRITES_PER_SECOND, expiryClient::writeAndRead);
    streamClient.createTables(rootRandom);
    startStream(STREAM_WRITES_PER_SECOND, streamClient::consumeAndRead);
    startStream(CLONES_PER_SECOND, streamClient::cloneTable);
    branchClient.createTable(rootRandom);
    startStream(LATE_APPENDS_PER_SECOND, branchClient::appendAndRead);
    startStream(BRANCHES_PER_SECOND, branchClient::correctBucket);
    VersionHolder holder = new VersionHolder(session, reader, stopped);
    startStream(config.commitsPerSecond(), this::runWriter);
    startStream(config.readsPerSecond(), reader::readRandomPage);
    startStream(config.readsPerSecond() / 8, reader::readPageWithStaleness);
    startStream(
        config.readsPerSecond() / 4,
        random -> reader.readTenantPage(Workload.pickElement(tenants, random), random));
    startStream(HOLDS_PER_SECOND * 0.8, holder::holdPin);
    startStream(HOLDS_PER_SECOND * 0.2, holder::holdTag);
    startStream(HOLDS_PER_SECOND * 0.3, holder::holdTransaction);
    startStream(config.commitsPerSecond() * LARGE_COMMIT_SHARE, this::runLargeWriter);
  }

  /** Adds a bulk load, and reports on its history. Call it after {@link #startLoad}. */
  public void startHistoryLoad() {
    historyClient.createTable(rootRandom);
    startStream(HISTORY_DAYS_PER_SECOND, historyClient::loadDay);
    startStream(HISTORY_READS_PER_SECOND, historyClient::readTenant);
  }

  /** Starts no more clients, and waits until those in progress have their outcomes. */
  public void stopLoad() {
    stopped.countDown();
    session.selectLiveNodes(getSetupKey());
    streams.close();
    session.resolveCommits(rootRandom);
    reader.auditPartialAggregates(rootRandom);
    expiryClient.auditReads(rootRandom);
    streamClient.auditReads(rootRandom);
    historyClient.auditReads();
    branchClient.auditReads(rootRandom);
  }

  /**
   * Looks up every key once more, and reads every table. A delayed request can commit an absent key
   * at any time, so those keys are looked up again after the read, until none of them has changed.
   */
  public void recordFinalState() {
    session.selectLiveNodes(getSetupKey());
    Set<String> undecidedKeys = findUndecidedKeys(session.getKeys());
    int previousCount;
    do {
      previousCount = undecidedKeys.size();
      reader.readAllTables(rootRandom);
      undecidedKeys = findUndecidedKeys(undecidedKeys);
    } while (undecidedKeys.size() < previousCount);
    session.recordEvent(new End(session.getTimeMicros()));
  }

  @Override
  public void close() {
    stopped.countDown();
    streams.shutdownNow();
    javaClient.close();
    postgresClient.close();
    tenants.forEach(Tenant::close);
    Optional.ofNullable(pythonClient).ifPresent(PythonClient::close);
    Optional.ofNullable(importFiles).ifPresent(ImportFiles::close);
    session.close();
  }

  private String getSetupKey() {
    return config.runName() + SETUP_KEY_SUFFIX;
  }

  /** Looks up {@code keys}, and returns those without a final outcome. */
  private Set<String> findUndecidedKeys(Set<String> keys) {
    Set<String> undecidedKeys = ConcurrentHashMap.newKeySet();
    Semaphore permits = new Semaphore(FINAL_LOOKUP_CONCURRENCY);
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      for (String key : keys) {
        startClient(
            clients,
            permits,
            rootRandom,
            random -> {
              String state = httpWriter.waitUntilResolved(key, random).state();
              if (!state.equals("committed") && !state.equals("refused")) {
                undecidedKeys.add(key);
              }
            });
      }
    }
    return undecidedKeys;
  }

  private void runWriter(SplittableRandom random) {
    Duration baseAge = Duration.ofMillis(random.nextBoolean() ? 0 : random.nextInt(1000));
    Commit commit = workload.generateCommit(random, session.getKnownVersion(baseAge));
    int draw = random.nextInt(100);
    if (draw < 10) {
      httpWriter.submitDuplicates(commit, random);
    } else if (draw < 15) {
      httpWriter.submitAndReuseKey(commit, random);
    } else if (draw < 16) {
      httpWriter.commitDiscardedAttempt(random);
    } else if (draw < 18) {
      javaClient.abandonAttempt(workload.generateLedgerCommit(random), commit, random);
    } else if (draw < 33 && !replacesSchema(commit)) {
      javaClient.submitCommit(drawImports(commit, random), random);
    } else if (draw >= 33 && draw < 45) {
      new PostgresWriter(session, postgresClient, commit, random)
          .submitCommit(workload.generateLedgerCommit(random));
    } else if (draw >= 45 && draw < 55 && pythonClient != null) {
      pythonClient.submitCommit(commit, random);
    } else {
      httpWriter.submitCommit(session.generateName(), drawImports(commit, random), random);
    }
    // A read right after an acknowledgement is the most likely one to be stale.
    if (random.nextInt(4) == 0) {
      reader.readPage(Selector.LATEST, random);
    }
  }

  private void runLargeWriter(SplittableRandom random) {
    Commit commit = workload.generateLargeCommit(random);
    int draw = random.nextInt(4);
    if (draw == 0) {
      javaClient.submitCommit(commit, random);
    } else if (draw == 1 || pythonClient == null) {
      httpWriter.submitAndReuseKey(commit, random);
    } else {
      pythonClient.submitCommit(commit, random);
    }
  }

  private Commit drawImports(Commit commit, SplittableRandom random) {
    return importFiles != null && random.nextInt(8) == 0
        ? importFiles.convertAppends(commit)
        : commit;
  }

  /** The Java client stages rows for the schema at the base, which these operations replace. */
  private static boolean replacesSchema(Commit commit) {
    return commit.operations().stream()
        .anyMatch(
            operation -> operation instanceof ReplaceTable || operation instanceof ReplaceColumn);
  }

  private void startStream(double clientsPerSecond, Consumer<SplittableRandom> client) {
    SplittableRandom random = rootRandom.split();
    Semaphore permits = new Semaphore(MAX_CLIENTS_PER_STREAM);
    streams.execute(
        () -> {
          try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            Duration delay;
            do {
              startClient(clients, permits, random, client);
              delay = Duration.ofNanos((long) (random.nextExponential() * 1e9 / clientsPerSecond));
            } while (!Uninterruptibles.awaitUninterruptibly(stopped, delay));
          }
        });
  }

  private void startClient(
      ExecutorService clients,
      Semaphore permits,
      SplittableRandom parentRandom,
      Consumer<SplittableRandom> client) {
    SplittableRandom random = parentRandom.split();
    permits.acquireUninterruptibly();
    clients.execute(
        () -> {
          try {
            client.accept(random);
          } catch (RuntimeException e) {
            session.recordEvent(new Audit("client", false, Throwables.getStackTraceAsString(e)));
          } finally {
            permits.release();
          }
        });
  }
}
