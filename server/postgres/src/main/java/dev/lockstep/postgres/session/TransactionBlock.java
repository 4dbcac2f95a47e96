package dev.lockstep.postgres.session;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.postgres.command.Command;
import dev.lockstep.postgres.wire.MessageWriter;
import dev.lockstep.postgres.wire.SqlState;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.TableScan;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.metrics.RequestHistory;
import dev.lockstep.server.query.Page;
import dev.lockstep.server.query.ReadSource;
import dev.lockstep.transaction.Transaction;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The transaction of a session, from its first statement to its end. Not thread-safe.
 *
 * <p>The snapshot is opened on demand, so SET can still choose its version after BEGIN.
 */
final class TransactionBlock {
  /** The state of a session's transaction. */
  enum State {
    /** No transaction is open. A statement that runs now commits by itself. */
    IDLE,
    /** The statements of one Query message, or those before a Sync, which commit together. */
    IMPLICIT,
    /** After BEGIN. */
    EXPLICIT,
    /** After an error in an explicit transaction, until the client ends it. */
    FAILED
  }

  /**
   * A query that a replica has run. It is bound here only if the transaction goes on to write.
   *
   * @param names those that its translation has looked up, such as a view that it has expanded
   */
  private record RoutedRead(String sql, Set<TableName> names, @Nullable String defaultDataset) {}

  private static final int MAX_ROUTED_READ_LENGTH = 256 << 10;

  private record Savepoint(
      String name,
      Transaction.Savepoint writes,
      KeyedWrites.Savepoint keyedWrites,
      boolean hasWritten,
      Runnable settingsRestorer,
      Runnable portalRestorer,
      long sizeBytes) {}

  private static final int MAX_RETRY_COUNT = 100;
  private static final int MAX_SAVEPOINTS = 10_000;
  private static final int SAVEPOINT_OVERHEAD_BYTES = 256;
  private static final int MAX_NAME_LENGTH = 63;

  private final NodeServices services;
  private final Principal principal;
  private final Settings settings;
  private final NamedObjects objects;
  private final MemoryBudget.Lease memory;
  private final List<Savepoint> savepoints = new ArrayList<>();

  private final TransactionVersion version;
  private final Set<RoutedRead> routedReads = new HashSet<>();
  private long routedReadLength;
  private State state = State.IDLE;
  private @Nullable Instant startTime;
  private @Nullable Transaction transaction;
  private @Nullable KeyedWrites keyedWrites;
  private boolean hasWritten;
  private boolean hasQueried;
  private boolean hasReadStartTime;

  /** Whether ROLLBACK TO has undone the key of the first write, and with it all writes. */
  private boolean hasUndoneKey;

  TransactionBlock(
      NodeServices services,
      Principal principal,
      Settings settings,
      NamedObjects objects,
      MemoryBudget.Lease memory,
      MessageWriter writer) {
    this.version = new TransactionVersion(services, principal, settings, writer);
    this.objects = objects;
    this.memory = memory;
    this.services = services;
    this.principal = principal;
    this.settings = settings;
  }

  State getState() {
    return state;
  }

  /** Returns the value of {@code now()}, or null outside a transaction. */
  @Nullable Instant getStartTime() {
    return startTime;
  }

  boolean isExplicit() {
    return state == State.EXPLICIT || state == State.FAILED;
  }

  void beginImplicit() {
    if (state == State.IDLE) {
      state = State.IMPLICIT;
      startTime = services.engine().readClock();
      // A later change of the default does not affect this transaction.
      settings.assignValue(
          Setting.READ_ONLY, settings.getValue(Setting.READ_ONLY), /* isLocal= */ true);
    }
  }

  void beginExplicit() {
    beginImplicit();
    state = State.EXPLICIT;
  }

  /** Throws if {@code command} cannot run in the current state. */
  void checkAllowed(Command command) {
    if (state == State.FAILED
        && !(command instanceof Command.Commit
            || command instanceof Command.Rollback
            || command instanceof Command.RollbackToSavepoint
            || command instanceof Command.Empty)) {
      throw SqlState.IN_FAILED_SQL_TRANSACTION.createError(
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  /** Like {@link Settings#assignValue}, but throws if the transaction has used the old value. */
  void assignSetting(Setting setting, @Nullable String value, boolean isLocal) {
    boolean selectsVersion = setting.isVersionSelector();
    if ((selectsVersion && hasVersion()) || (setting == Setting.IDEMPOTENCY_KEY && hasWritten)) {
      throw SqlState.ACTIVE_SQL_TRANSACTION.createError(
          "%s must be set before the first %s of a transaction",
          setting.getName(), selectsVersion ? "statement" : "write");
    }
    String replayedKey = version.getReplayedKey();
    if (setting == Setting.IDEMPOTENCY_KEY && replayedKey != null && !replayedKey.equals(value)) {
      throw SqlState.ACTIVE_SQL_TRANSACTION.createError(
          "this transaction is a retry of idempotency key '%s'; set another key before the first write",
          replayedKey);
    }
    if (setting == Setting.READ_ONLY
        && settings.isReadOnly()
        && (hasVersion() || !savepoints.isEmpty())
        && (value == null || setting.parseValue(value).equals("off"))) {
      throw SqlState.ACTIVE_SQL_TRANSACTION.createError(
          "transaction read-write mode must be set before any query or savepoint");
    }
    settings.assignValue(setting, value, isLocal);
  }

  Optional<String> findBranch() {
    return settings.findValue(Setting.BRANCH);
  }

  boolean hasSnapshotReads() {
    return settings.getValue(Setting.SNAPSHOT_READS).equals("on");
  }

  /** Combined writes have another fingerprint, so a transaction with a key keeps them apart. */
  boolean canCombineWrites() {
    return (state == State.IMPLICIT || state == State.EXPLICIT)
        && keyedWrites == null
        && settings.findValue(Setting.IDEMPOTENCY_KEY).isEmpty();
  }

  void checkWritable() {
    principal.grants().checkUnrestricted("a statement that writes");
    if (settings.isReadOnly()) {
      throw SqlState.READ_ONLY_SQL_TRANSACTION.createError(
          "cannot write in a read-only transaction");
    }
  }

  boolean hasVersion() {
    return version.findBase().isPresent();
  }

  /** Fixes the version, unless that has happened, for a query of {@code datasets}. */
  void openVersion(List<String> datasets) {
    var _ = version.openBase(datasets);
  }

  Transaction openTransaction() {
    return openTransaction(new VersionSelector.Latest());
  }

  /**
   * Returns the transaction. The first call fixes the version that it reads.
   *
   * @param selector from the comments of a statement; {@code Latest} if they have none
   */
  Transaction openTransaction(VersionSelector selector) {
    selectVersion(selector);
    if (transaction == null) {
      Snapshot snapshot = services.snapshots().openLeased(version.openBase());
      transaction =
          services
              .transactions()
              .begin(
                  snapshot,
                  principal
                      .getDatasetRights()
                      .withReadPolicy(
                          services
                              .snapshots()
                              .createAccessPolicy(settings.applyMaxStaleness(principal).grants())),
                  /* clientAttemptId= */ null,
                  findBranch().orElse(null));
      transaction.setNow(requireNonNull(startTime));
    }
    return transaction;
  }

  /**
   * Applies the {@code selector} of a statement. The latest version is left to the replica that
   * runs the first query, which learns the state of its dataset in the same request to the
   * witnesses.
   */
  void selectVersion(VersionSelector selector) {
    beginImplicit();
    recordSelector(selector);
    // After a savepoint, the transaction outlives a query that fails without naming its version.
    if (!hasVersion()
        && (!savepoints.isEmpty()
            || !(mergeSelector(selector) instanceof VersionSelector.Latest))) {
      var _ = version.openBase();
    }
  }

  /** Makes the open transaction, if any, obey {@code selector}, or throws. It opens no version. */
  void recordSelector(VersionSelector selector) {
    if (state != State.IDLE) {
      version.recordSelector(selector);
    }
  }

  /** Combines the {@code selector} of a statement with those of its transaction and session. */
  VersionSelector mergeSelector(VersionSelector selector) {
    return version.mergeSelector(selector);
  }

  /** See {@link TransactionVersion#findReplayVersion}. */
  Optional<VersionSelector> findReplayVersion(VersionSelector selector) {
    return version.findReplayVersion(selector);
  }

  /** Takes the version of {@code page}, if that is the first query. */
  void adoptVersion(Page page) {
    if (state != State.IDLE) {
      version.adoptVersion(page);
    }
  }

  /**
   * Returns what a query reads. Until the first write, any node can read it, unless it is a branch.
   */
  ReadSource getReadSource() {
    if (hasWritten || findBranch().isPresent()) {
      return new ReadSource.Uncommitted(openTransaction());
    }
    return hasVersion()
        ? version.openBase()
        : new ReadSource.Selected(new VersionSelector.Latest());
  }

  /** See {@link KeyedWrites#findVersionOfVolatileRows}. */
  OptionalLong findVersionOfVolatileRows(Supplier<List<TableScan>> scans) {
    return keyedWrites == null
        ? OptionalLong.empty()
        : keyedWrites.findVersionOfVolatileRows(scans, hasSnapshotReads());
  }

  /** Makes a later commit depend on what {@code sql} reads from {@link #getReadSource}. */
  void recordRead(String sql, Set<TableName> names) {
    if (!hasWritten && routedReads.add(new RoutedRead(sql, names, settings.getDefaultDataset()))) {
      routedReadLength += sql.length();
      if (routedReadLength > MAX_ROUTED_READ_LENGTH) {
        bindRoutedReads();
      }
    }
  }

  private void bindRoutedReads() {
    Transaction current = openTransaction();
    for (RoutedRead read : routedReads) {
      QueryContext context =
          current.getQueryContext().toBuilder().setDefaultDataset(read.defaultDataset()).build();
      recordLookups(context, read.names());
      current.recordScans(services.engine().listScans(context, read.sql(), List.of()));
      hasReadStartTime = hasReadStartTime || services.engine().readsNow(context, read.sql());
    }
    clearRoutedReads();
  }

  /** The snapshot of a transaction's context records each lookup as a read. */
  private static void recordLookups(QueryContext context, Set<TableName> names) {
    for (TableName name : names) {
      var _ = context.snapshot().findRelation(name);
    }
  }

  private void clearRoutedReads() {
    routedReads.clear();
    routedReadLength = 0;
  }

  /** Records that the client gets a result, from which it may compute its writes. */
  void markQueried() {
    hasQueried = true;
  }

  /** Records that a query which {@link #recordRead} does not cover has used {@code now()}. */
  void markStartTimeRead() {
    hasReadStartTime |= state != State.IDLE;
  }

  /**
   * Runs {@code statement} in the transaction. If none is open, it commits by itself, and runs
   * again after a conflict, since the client has seen no result.
   */
  <T> T runWrite(VersionSelector selector, Supplier<T> statement) {
    boolean isLone = state == State.IDLE;
    for (int retryCount = 0; ; retryCount++) {
      prepareWrite(selector);
      T result = statement.get();
      if (!isLone) {
        return result;
      }
      VersionSelector merged = mergeSelector(selector);
      try {
        commit();
        return result;
      } catch (LockstepException e) {
        if (e.getCode() != ErrorCode.CONFLICT
            || retryCount == MAX_RETRY_COUNT
            || !(merged instanceof VersionSelector.Latest
                || merged instanceof VersionSelector.AtLeast)) {
          throw e;
        }
      }
    }
  }

  /**
   * Opens the transaction, and claims its key. Only a write can choose the version of a replay: a
   * transaction that starts with a query may never write or commit, and must see all commits.
   */
  void prepareWrite(VersionSelector selector) {
    beginImplicit();
    recordSelector(selector);
    version.openReplayVersion();
    Transaction current = openTransaction();
    Optional<String> key = settings.findValue(Setting.IDEMPOTENCY_KEY);
    String replayedKey = version.getReplayedKey();
    if (hasUndoneKey
        || (!hasWritten && replayedKey != null && !key.equals(Optional.of(replayedKey)))) {
      throw SqlState.ACTIVE_SQL_TRANSACTION.createError(
          "lockstep.idempotency_key has changed since the transaction used it; roll back, and set it before the first savepoint");
    }
    if (!hasWritten) {
      version.checkNotStale();
      bindRoutedReads();
      services.resolver().pinHistory(current.getBaseVersion());
      version.holdHistory(current.getBaseVersion());
      KeyedWrites keyed = key.map(name -> new KeyedWrites(name, current, settings)).orElse(null);
      if (keyed != null) {
        startTime = keyed.chooseStartTime(requireNonNull(startTime), hasReadStartTime);
        current.setNow(startTime);
      }
      keyedWrites = keyed;
      // A savepoint lets the client write again after any failure above, which must then repeat it.
      hasWritten = true;
    }
  }

  /** Applies {@code write} after {@link #prepareWrite}, and returns its row count. */
  OptionalLong applyWrite(Write write) {
    return keyedWrites == null
        ? write.executor().apply(openTransaction())
        : keyedWrites.applyWrite(write, !savepoints.isEmpty());
  }

  /** Returns whether the transaction is a replay that lacks the effects of its own writes. */
  boolean skipsWrites() {
    return keyedWrites != null && !keyedWrites.executesWrites();
  }

  /** Returns the error to report for {@code failure} of a statement. */
  RuntimeException translateFailure(RuntimeException failure) {
    RuntimeException translated =
        version
            .findBase()
            .map(base -> services.resolver().translateFailure(base.version(), failure))
            .orElse(failure);
    if (transaction != null) {
      translated = transaction.translateFailure(translated);
    }
    return keyedWrites == null ? translated : keyedWrites.translateFailure(translated);
  }

  /** Commits. The transaction has ended afterwards, even if this throws. */
  void commit() {
    boolean isCommitted = false;
    try {
      if (transaction != null && hasWritten && !hasUndoneKey) {
        // The client decides how long after its statement a Sync or the end of a COPY arrives.
        services.tokens().checkNotRevoked(principal);
        if (hasSnapshotReads()) {
          transaction.discardSourceReads();
        }
        String message = settings.getValue(Setting.COMMIT_MESSAGE);
        settings.recordVersion(Setting.COMMITTED_VERSION, commitWrites(transaction, message));
      } else if (version.getReplayedKey() != null) {
        checkReadNothing(version.getReplayedKey());
      }
      isCommitted = true;
    } finally {
      endTransaction(isCommitted);
    }
  }

  private long commitWrites(Transaction current, String message) {
    KeyedWrites keyed = keyedWrites;
    RequestHistory history = services.metrics().getHistory();
    return history.timeCommit(
        () -> keyed == null ? current.commit(message) : keyed.commit(message, hasQueried));
  }

  /** A transaction that was taken for a retry, and was none, has read an outdated version. */
  private void checkReadNothing(String key) {
    bindRoutedReads();
    Transaction current = openTransaction();
    if (current.hasReads()) {
      long committedVersion = current.getBaseVersion() + 1;
      settings.recordVersion(Setting.COMMITTED_VERSION, committedVersion);
      throw KeyedWrites.createCommittedError(
          key,
          committedVersion,
          "it has read the version before that commit, and repeated no write; to read the latest version, start a new transaction");
    }
  }

  void commitUnlessExplicit() {
    if (!isExplicit()) {
      commit();
    }
  }

  void rollBack() {
    endTransaction(false);
  }

  /** Handles an error. An explicit transaction stays open until ROLLBACK. */
  void fail() {
    State nextState = isExplicit() ? State.FAILED : State.IDLE;
    if (savepoints.isEmpty()) {
      rollBack();
    }
    state = nextState;
  }

  void addSavepoint(String name) {
    checkExplicit("SAVEPOINT");
    if (savepoints.size() == MAX_SAVEPOINTS) {
      throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
          "the transaction has MAX_SAVEPOINTS=%d savepoints; release some", MAX_SAVEPOINTS);
    }
    long sizeBytes = SAVEPOINT_OVERHEAD_BYTES + settings.estimateRestorerBytes();
    memory.retainBytes(sizeBytes);
    savepoints.add(
        new Savepoint(
            Ascii.truncate(name, MAX_NAME_LENGTH, ""),
            transaction == null ? Transaction.Savepoint.START : transaction.createSavepoint(),
            keyedWrites == null ? KeyedWrites.Savepoint.START : keyedWrites.createSavepoint(),
            hasWritten,
            settings.createRestorer(),
            objects.createPortalRestorer(),
            sizeBytes));
  }

  void releaseSavepoint(String name) {
    removeSavepoints(getSavepointIndex(name));
  }

  void rollBackToSavepoint(String name) {
    removeSavepoints(getSavepointIndex(name) + 1);
    Savepoint savepoint = savepoints.getLast();
    savepoint.portalRestorer().run();
    Optional.ofNullable(transaction).ifPresent(current -> current.rollBackTo(savepoint.writes()));
    savepoint.settingsRestorer().run();
    Optional<KeyedWrites> keyed = Optional.ofNullable(keyedWrites);
    keyed.ifPresent(writes -> writes.rollBackTo(savepoint.keyedWrites()));
    if (hasWritten && !savepoint.hasWritten()) {
      hasUndoneKey =
          !keyed.map(KeyedWrites::getKey).equals(settings.findValue(Setting.IDEMPOTENCY_KEY));
    }
    state = State.EXPLICIT;
  }

  private void removeSavepoints(int firstIndex) {
    while (savepoints.size() > firstIndex) {
      memory.releaseBytes(savepoints.removeLast().sizeBytes());
    }
  }

  private int getSavepointIndex(String name) {
    checkExplicit("a savepoint");
    int index =
        Lists.transform(savepoints, Savepoint::name)
            .lastIndexOf(Ascii.truncate(name, MAX_NAME_LENGTH, ""));
    if (index < 0) {
      throw SqlState.INVALID_SAVEPOINT_SPECIFICATION.createError(
          "savepoint \"%s\" does not exist", name);
    }
    return index;
  }

  private void checkExplicit(String feature) {
    if (!isExplicit()) {
      throw SqlState.NO_ACTIVE_SQL_TRANSACTION.createError(
          "%s can only be used in transaction blocks", feature);
    }
  }

  /** An error shows what {@code sql} has read, and a savepoint lets the client act on that. */
  void recordFailedRead(String sql, Set<TableName> names) {
    if (savepoints.isEmpty()) {
      return;
    }
    Transaction current = openTransaction();
    QueryContext context =
        current.getQueryContext().toBuilder()
            .setDefaultDataset(settings.getDefaultDataset())
            .build();
    recordLookups(context, names);
    try {
      current.recordScans(services.engine().listScans(context, sql, List.of()));
    } catch (LockstepException e) {
      // A query that cannot be bound has read no row.
      if (e.getCode().isRetryable()) {
        throw e;
      }
    }
  }

  /** Like {@link #recordFailedRead}, for a query that has run in the transaction's own context. */
  void recordFailedSystemQuery() {
    if (transaction != null && !savepoints.isEmpty()) {
      transaction.recordFailedQuery();
    }
  }

  private void endTransaction(boolean isCommitted) {
    Optional<Transaction> ended = Optional.ofNullable(transaction);
    state = State.IDLE;
    startTime = null;
    transaction = null;
    keyedWrites = null;
    hasWritten = false;
    hasQueried = false;
    hasReadStartTime = false;
    hasUndoneKey = false;
    clearRoutedReads();
    settings.endTransaction(isCommitted);
    removeSavepoints(0);
    try {
      objects.removePortals(_ -> true);
      ended.ifPresent(Transaction::close);
    } finally {
      version.releaseVersion();
    }
  }
}
