package dev.lockstep.postgres.session;

import dev.lockstep.commit.KeyReusedException;
import dev.lockstep.commit.outcome.KeyOutcome;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.common.LockstepException;
import dev.lockstep.postgres.wire.Errors;
import dev.lockstep.postgres.wire.PostgresException;
import dev.lockstep.postgres.wire.SqlState;
import dev.lockstep.query.TableScan;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.transaction.AlreadyCommittedException;
import dev.lockstep.transaction.RequestFingerprints;
import dev.lockstep.transaction.Transaction;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The writes of a transaction that has an idempotency key. Not thread-safe.
 *
 * <p>If the key has committed, the transaction is a replay: it commits nothing, and succeeds only
 * if its writes equal the committed ones. On a version before that commit it still executes them,
 * so that its client gets the tables, rows and errors that the first run got.
 */
final class KeyedWrites {
  /** A state to which the writes can return. {@code operationCount} includes failed ones. */
  record Savepoint(int writeCount, int operationCount) {
    static final Savepoint START = new Savepoint(0, 0);
  }

  private final String key;
  private final Transaction transaction;
  private final Settings settings;
  private final @Nullable KeyOutcome earlierCommit;
  private final WriteFingerprints fingerprints = new WriteFingerprints();

  /** The fingerprint that earlier releases recorded for the same writes. */
  private final RequestFingerprints operationFingerprints = new RequestFingerprints();

  private int operationCount;
  private boolean executesWrites = true;

  /** Claims {@code key}. If this throws, {@code transaction} is unchanged. */
  KeyedWrites(String key, Transaction transaction, Settings settings) {
    this.key = key;
    this.transaction = transaction;
    this.settings = settings;
    try {
      earlierCommit = transaction.claimKey(key).orElse(null);
    } catch (AlreadyCommittedException e) {
      settings.recordVersion(Setting.COMMITTED_VERSION, e.getVersion());
      throw e;
    }
    if (earlierCommit != null) {
      settings.recordVersion(Setting.COMMITTED_VERSION, getVersion(earlierCommit));
      executesWrites = transaction.getBaseVersion() < getVersion(earlierCommit);
    }
  }

  static PostgresException createCommittedError(String key, long version, String reason) {
    return SqlState.KEY_ALREADY_COMMITTED.createError(
        "idempotency key '%s' has already committed as version %d, and this transaction applied nothing; if it is a retry, its first run succeeded and must not be repeated: %s",
        key, version, reason);
  }

  private static long getVersion(KeyOutcome commit) {
    return ((Outcome.Committed) commit.outcome()).version();
  }

  String getKey() {
    return key;
  }

  private boolean isReplay() {
    return earlierCommit != null;
  }

  /** Returns false in a replay that only compares its writes. */
  boolean executesWrites() {
    return executesWrites;
  }

  /**
   * Returns the {@code now()} for the rest of the transaction. A replay that executes its writes
   * gets that of the first run, if its token can read that commit.
   *
   * @param hasReadStartTime whether a query may have returned {@code startTime}, which must then
   *     stay
   */
  Instant chooseStartTime(Instant startTime, boolean hasReadStartTime) {
    if (earlierCommit == null || !executesWrites) {
      return startTime;
    }
    Optional<Instant> recorded = earlierCommit.findStartTime();
    if (recorded.isPresent()
        && !hasReadStartTime
        && transaction.canReadCommit(getVersion(earlierCommit))) {
      return recorded.get();
    }
    transaction.markNowVolatile();
    return startTime;
  }

  /**
   * Returns the committed version if this is a replay in which {@code scans} could see rows that
   * the first run did not write, such as other random values. Throws if the first run went on to
   * write, since only its final state is stored.
   */
  OptionalLong findVersionOfVolatileRows(
      Supplier<List<TableScan>> scans, boolean hasSnapshotReads) {
    if (earlierCommit == null || transaction.isRepeatable(scans.get(), hasSnapshotReads)) {
      return OptionalLong.empty();
    }
    if (!fingerprints.matchesFingerprint(earlierCommit.fingerprint())) {
      throw createCommittedError(
          key,
          getVersion(earlierCommit),
          "a query can read the volatile values that the first run wrote only after the last write");
    }
    return OptionalLong.of(getVersion(earlierCommit));
  }

  /** Returns the row count of {@code write}, which is empty in a replay. */
  OptionalLong applyWrite(Write write, boolean hasSavepoint) {
    operationCount++;
    OptionalLong rowCount = OptionalLong.empty();
    if (!isReplay()) {
      rowCount = write.executor().apply(transaction);
    } else {
      replayWrite(write, hasSavepoint);
      operationFingerprints.putOperation(write.operation());
    }
    fingerprints.addWrite(write, settings);
    return rowCount;
  }

  private void replayWrite(Write write, boolean hasSavepoint) {
    try {
      if (executesWrites) {
        var _ = write.executor().apply(transaction);
      }
    } catch (RuntimeException e) {
      // Without a savepoint, the run that committed cannot have had this error.
      if (hasSavepoint || !isStatementError(e)) {
        throw e;
      }
      executesWrites = false;
    }
  }

  /** Returns whether the statement or its data have caused {@code failure}, and no fault. */
  private static boolean isStatementError(RuntimeException failure) {
    return (failure instanceof LockstepException
            || failure instanceof PostgresException
            || failure instanceof DialectException)
        && Errors.translate(failure).getState().isStatementError();
  }

  /** A statement can fail merely because the writes before it were not executed. */
  RuntimeException translateFailure(RuntimeException failure) {
    return earlierCommit != null && !executesWrites && isStatementError(failure)
        ? createCommittedError(key, getVersion(earlierCommit), String.valueOf(failure.getMessage()))
        : failure;
  }

  Savepoint createSavepoint() {
    return new Savepoint(fingerprints.getWriteCount(), operationCount);
  }

  void rollBackTo(Savepoint savepoint) {
    fingerprints.discardWrites(savepoint.writeCount());
    if (operationCount > savepoint.operationCount()) {
      operationCount = savepoint.operationCount();
      operationFingerprints.putRollback(operationCount);
    }
  }

  /**
   * Commits or replays, and returns the version.
   *
   * @param hasQueried whether the client may have computed its writes from a query
   */
  long commit(String message, boolean hasQueried) {
    if (earlierCommit == null) {
      return transaction.commit(message, fingerprints.computeFingerprint());
    }
    if (fingerprints.matchesFingerprint(earlierCommit.fingerprint())
        || operationFingerprints.finishWrites().equals(earlierCommit.fingerprint())) {
      return getVersion(earlierCommit);
    }
    throw hasQueried
        ? createCommittedError(
            key,
            getVersion(earlierCommit),
            "its writes differ, possibly because a query returned other values")
        : new KeyReusedException(key, earlierCommit);
  }
}
