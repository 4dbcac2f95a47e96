package dev.lockstep.transaction;

import dev.lockstep.commit.KeyReusedException;
import dev.lockstep.commit.outcome.Fingerprint;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.staging.RowSource;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Recognizes the retry of a request whose outcome has another kind of fingerprint. */
final class ReplayMatcher {
  private static final Duration SEARCH_TIMEOUT = Duration.ofSeconds(5);

  private ReplayMatcher() {}

  static boolean matchesOutcome(
      CommitRequest request, KeyReusedException recorded, MonotonicClock clock) {
    if (request.branch() != null) {
      return false;
    }
    List<Operation> operations =
        request.operations().stream().map(ReplayMatcher::toFormat3Operation).toList();
    if (operations.equals(request.operations())) {
      return matchesOutcome(request, List.of(operations), recorded, clock);
    }
    return matchesFormat3(request, operations, recorded.getRecordedFingerprint())
        || matchesOutcome(request, List.of(request.operations(), operations), recorded, clock);
  }

  private static Operation toFormat3Operation(Operation operation) {
    return operation instanceof Operation.WithRows write
            && write.rows() instanceof RowInput.Unstaged(RowSource source)
        ? source
            .findFormat3Source()
            .<Operation>map(rows -> write.withRows(RowInput.of(rows)))
            .orElse(operation)
        : operation;
  }

  private static boolean matchesFormat3(
      CommitRequest request, List<Operation> operations, Fingerprint recorded) {
    Fingerprint writes = request.writesFingerprint();
    if (writes == null) {
      return RequestFingerprints.compute(
                  request.base(), request.message(), request.reads(), operations)
              .equals(recorded)
          || matchesResolvedRestore(request, operations, recorded);
    }
    // A content digest does not depend on the operations.
    return matchesWrites(RequestFingerprints.computeForWrites(operations), recorded)
        && writes.equals(RequestFingerprints.computeForWrites(request.operations()));
  }

  private static boolean matchesWrites(Fingerprint writes, Fingerprint recorded) {
    return RequestFingerprints.coversOnlyWrites(recorded)
        && RequestFingerprints.markImplied(writes)
            .equals(RequestFingerprints.markImplied(recorded));
  }

  /** {@code variants} are the operations of {@code request}, once for each way to hash rows. */
  private static boolean matchesOutcome(
      CommitRequest request,
      List<List<Operation>> variants,
      KeyReusedException recorded,
      MonotonicClock clock) {
    Fingerprint fingerprint = recorded.getRecordedFingerprint();
    Fingerprint writes = request.writesFingerprint();
    if (writes != null && RequestFingerprints.coversOnlyWrites(fingerprint)) {
      return matchesWrites(writes, fingerprint);
    }
    return writes == null
        ? matchesResolvedRestore(request, request.operations(), fingerprint)
        : RunKeys.isRunKey(request.key())
            && request.clientAttemptId() == null
            && !request.operations().isEmpty()
            && recorded.getOutcome() instanceof Outcome.Committed(long version)
            && variants.stream()
                .anyMatch(
                    operations ->
                        matchesWithEarlierBase(request, operations, fingerprint, version, clock));
  }

  /** Format 1 hashed the resolved version of a restore. */
  private static boolean matchesResolvedRestore(
      CommitRequest request, List<Operation> operations, Fingerprint recorded) {
    if (operations.stream().noneMatch(Operation.Restore.class::isInstance)) {
      return false;
    }
    List<Operation> resolved =
        operations.stream()
            .map(
                operation ->
                    operation instanceof Operation.Restore(var tables, _, var version, var ttl)
                        ? new Operation.Restore(tables, version.getAsLong(), ttl)
                        : operation)
            .toList();
    return RequestFingerprints.compute(request.base(), request.message(), request.reads(), resolved)
        .equals(recorded);
  }

  /** {@code recorded} covers a base version, which is unknown but precedes the commit. */
  private static boolean matchesWithEarlierBase(
      CommitRequest request,
      List<Operation> operations,
      Fingerprint recorded,
      long committedVersion,
      MonotonicClock clock) {
    List<DeclaredRead> reads =
        request.reads().stream().filter(DeclaredRead.Rows.class::isInstance).toList();
    Deadline deadline = Deadline.createAfter(clock, SEARCH_TIMEOUT);
    return Stream.concat(
            Stream.of(BaseVersion.LATEST),
            LongStream.rangeClosed(1, committedVersion)
                .mapToObj(distance -> BaseVersion.of(committedVersion - distance)))
        .takeWhile(_ -> !deadline.hasPassed())
        .map(base -> RequestFingerprints.compute(base, request.message(), reads, operations))
        .anyMatch(recorded::equals);
  }
}
