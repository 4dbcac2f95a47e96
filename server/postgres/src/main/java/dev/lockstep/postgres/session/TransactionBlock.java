package dev.lockstep.postgres.session;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.commit.retention.VersionSet;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.postgres.command.Command;
import dev.lockstep.postgres.wire.SqlState;
import dev.lockstep.query.Cancellation;
import dev.lockstep.query.QueryContext;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.query.Page;
import dev.lockstep.server.query.ReadSource;
import dev.lockstep.server.query.SelectorComments;
import dev.lockstep.server.query.SnapshotSource;
import dev.lockstep.transaction.AlreadyCommittedException;
import dev.lockstep.transaction.Operation;
import dev.lockstep.transaction.Transaction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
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

  /** A query that a replica has run. It is bound here only if the transaction goes on to write. */
  private record RoutedRead(String sql, @Nullable String defaultDataset) {}

  private static final int MAX_ROUTED_READ_LENGTH = 256 << 10;

  private record Savepoint(
      String name, Transaction.Savepoint writes, Runnable settingsRestorer, Set<Portal> portals) {}

  private static final int MAX_SAVEPOINTS = 10_000;
  private static final int MAX_NAME_LENGTH = 63;

  private final NodeServices services;
  private final Principal principal;
  private final Settings settings;

  private final NamedObjects objects;
  private final List<Savepoint> savepoints = new ArrayList<>();

  /** Releases what the transaction holds, in reverse order of acquisition. */
  private final Deque<Runnable> cleanups = new ArrayDeque<>();

  private final Set<RoutedRead> routedReads = new HashSet<>();
  private long routedReadLength;
  private State state = State.IDLE;
  private ReadSource.@Nullable Leased base;
  private @Nullable Transaction transaction;
  private boolean hasWritten;

  TransactionBlock(
      NodeServices services, Principal principal, Settings settings, NamedObjects objects) {
    this.objects = objects;
    this.services = services;
    this.principal = principal;
    this.settings = settings;
  }

  State getState() {
    return state;
  }

  boolean isExplicit() {
    return state == State.EXPLICIT || state == State.FAILED;
  }

  void beginImplicit() {
    if (state == State.IDLE) {
      state = State.IMPLICIT;
    }
  }

  void beginExplicit() {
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

  /** Throws if the transaction has already used the value of {@code setting}. */
  void checkAssignable(Setting setting) {
    boolean selectsVersion = setting.isVersionSelector();
    if ((selectsVersion && base != null) || (setting == Setting.IDEMPOTENCY_KEY && hasWritten)) {
      throw SqlState.ACTIVE_SQL_TRANSACTION.createError(
          "%s must be set before the first %s of a transaction",
          setting.getName(), selectsVersion ? "statement" : "write");
    }
  }

  private boolean isReadOnly() {
    return settings.getValue(Setting.READ_ONLY).equals("on");
  }

  boolean hasSnapshotReads() {
    return settings.getValue(Setting.SNAPSHOT_READS).equals("on");
  }

  /** Combined writes have another fingerprint, so a transaction with a key keeps them apart. */
  boolean canCombineWrites() {
    return (state == State.IMPLICIT || state == State.EXPLICIT)
        && settings.findValue(Setting.IDEMPOTENCY_KEY).isEmpty();
  }

  void checkWritable() {
    if (isReadOnly()) {
      throw SqlState.READ_ONLY_SQL_TRANSACTION.createError(
          "cannot write in a read-only transaction");
    }
  }

  boolean hasVersion() {
    return base != null;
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
      Snapshot snapshot =
          services.snapshots().openLeased(base == null ? openVersion(selector) : base);
      transaction = services.transactions().begin(snapshot, principal.getDatasetRights(), null);
      cleanups.push(transaction::close);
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
    if (base != null) {
      checkSelectsVersion(selector, base.version());
    } else if (!savepoints.isEmpty()
        || !(settings.mergeSelector(selector) instanceof VersionSelector.Latest)) {
      // After a savepoint, the transaction outlives a query that fails without naming its version.
      var _ = openVersion(selector);
    }
  }

  private ReadSource.Leased openVersion(VersionSelector commentSelector) {
    VersionSelector selector = settings.mergeSelector(commentSelector);
    SnapshotSource.OpenSnapshot opened = services.snapshots().openSnapshot(selector, List.of());
    cleanups.push(opened::close);
    // Readers of one tag could otherwise keep all later versions from expiring, for ever.
    if (!isReadOnly() && !(selector instanceof VersionSelector.Tagged)) {
      holdHistory(opened.snapshot().getVersion());
    }
    base =
        new ReadSource.Leased(opened.snapshot().getVersion(), opened.snapshot().getRootRef(), null);
    settings.recordVersion(Setting.READ_VERSION, base.version());
    return base;
  }

  /** Takes the version of {@code page}, if that is the first query. */
  void adoptVersion(Page page) {
    if (base == null && state != State.IDLE) {
      base = page.getReadSource();
      VersionSet versions =
          isReadOnly() ? VersionSet.of(base.version()) : VersionSet.from(base.version());
      cleanups.push(services.resolver().holdVersions(versions, page.getElapsedTime())::close);
    }
  }

  private void checkSelectsVersion(VersionSelector selector, long version) {
    if (!SelectorComments.isImpliedBy(selector, new VersionSelector.Exact(version))
        && services.snapshots().resolveVersion(selector) != version) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "the version selector %s disagrees with version=%d, which the transaction reads"
              .formatted(SelectorComments.formatSelector(selector), version));
    }
  }

  /** Returns what a query reads. Until the first write, any node can read it. */
  ReadSource getReadSource() {
    if (hasWritten) {
      return new ReadSource.Uncommitted(openTransaction());
    }
    return base != null ? base : new ReadSource.Selected(new VersionSelector.Latest());
  }

  /** Makes a later commit depend on what {@code sql} reads from {@link #getReadSource}. */
  void recordRead(String sql) {
    if (!hasWritten && routedReads.add(new RoutedRead(sql, settings.getDefaultDataset()))) {
      routedReadLength += sql.length();
      if (routedReadLength > MAX_ROUTED_READ_LENGTH) {
        bindRoutedReads();
      }
    }
  }

  private void bindRoutedReads() {
    Transaction current = openTransaction();
    for (RoutedRead read : routedReads) {
      QueryContext context = current.getQueryContext().withDefaultDataset(read.defaultDataset());
      current.recordScans(services.engine().listScans(context, read.sql(), List.of()));
    }
    clearRoutedReads();
  }

  private void clearRoutedReads() {
    routedReads.clear();
    routedReadLength = 0;
  }

  /** Applies {@code operation} in the transaction, and returns its row count. */
  OptionalLong applyOperation(Operation operation, Cancellation cancellation) {
    Transaction current = openTransaction();
    if (!hasWritten) {
      bindRoutedReads();
      hasWritten = true;
      services.resolver().pinHistory(current.getBaseVersion());
      holdHistory(current.getBaseVersion());
      try {
        settings
            .findValue(Setting.IDEMPOTENCY_KEY)
            .map(current::claimKey)
            .orElse(OptionalLong.empty())
            .ifPresent(version -> settings.recordVersion(Setting.COMMITTED_VERSION, version));
      } catch (AlreadyCommittedException e) {
        settings.recordVersion(Setting.COMMITTED_VERSION, e.getVersion());
        throw e;
      }
    }
    return current.apply(operation, cancellation);
  }

  private void holdHistory(long baseVersion) {
    cleanups.push(services.resolver().holdHistory(baseVersion)::close);
  }

  /** Returns the error to report for {@code failure} of a statement. */
  RuntimeException translateFailure(RuntimeException failure) {
    return base == null ? failure : services.resolver().translateFailure(base.version(), failure);
  }

  /** Commits. The transaction has ended afterwards, even if this throws. */
  void commit() {
    boolean isCommitted = false;
    try {
      if (transaction != null && hasWritten) {
        if (hasSnapshotReads()) {
          transaction.discardSourceReads();
        }
        settings.recordVersion(
            Setting.COMMITTED_VERSION,
            transaction.commit(settings.getValue(Setting.COMMIT_MESSAGE)));
      }
      isCommitted = true;
    } finally {
      endTransaction(isCommitted);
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
    savepoints.add(
        new Savepoint(
            Ascii.truncate(name, MAX_NAME_LENGTH, ""),
            transaction == null ? Transaction.Savepoint.START : transaction.createSavepoint(),
            settings.createRestorer(),
            objects.listPortals()));
  }

  void releaseSavepoint(String name) {
    savepoints.subList(getSavepointIndex(name), savepoints.size()).clear();
  }

  void rollBackToSavepoint(String name) {
    savepoints.subList(getSavepointIndex(name) + 1, savepoints.size()).clear();
    Savepoint savepoint = savepoints.getLast();
    objects.removePortals(portal -> !savepoint.portals().contains(portal));
    Optional.ofNullable(transaction).ifPresent(current -> current.rollBackTo(savepoint.writes()));
    savepoint.settingsRestorer().run();
    state = State.EXPLICIT;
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
  void recordFailedRead(String sql) {
    if (savepoints.isEmpty()) {
      return;
    }
    Transaction current = openTransaction();
    QueryContext context =
        current.getQueryContext().withDefaultDataset(settings.getDefaultDataset());
    try {
      current.recordScans(services.engine().listScans(context, sql, List.of()));
    } catch (LockstepException e) {
      // A query that cannot be bound has read no row.
      if (e.getCode().isRetryable()) {
        throw e;
      }
    }
  }

  private void endTransaction(boolean isCommitted) {
    state = State.IDLE;
    base = null;
    transaction = null;
    hasWritten = false;
    clearRoutedReads();
    settings.endTransaction(isCommitted);
    savepoints.clear();
    objects.removePortals(_ -> true);
    while (!cleanups.isEmpty()) {
      cleanups.pop().run();
    }
  }
}
