package dev.lockstep.transaction;

import dev.lockstep.commit.KeyReusedException;
import dev.lockstep.commit.outcome.Fingerprint;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.common.MonotonicClock;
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
    Fingerprint fingerprint = recorded.getRecordedFingerprint();
    Fingerprint writes = request.writesFingerprint();
    if (writes != null && RequestFingerprints.coversOnlyWrites(fingerprint)) {
      return RequestFingerprints.markImplied(writes)
          .equals(RequestFingerprints.markImplied(fingerprint));
    }
    return writes == null
        ? matchesResolvedRestore(request, fingerprint)
        : RunKeys.isRunKey(request.key())
            && request.clientAttemptId() == null
            && !request.operations().isEmpty()
            && recorded.getOutcome() instanceof Outcome.Committed(long version)
            && matchesWithEarlierBase(request, fingerprint, version, clock);
  }

  /** Format 1 hashed the resolved version of a restore. */
  private static boolean matchesResolvedRestore(CommitRequest request, Fingerprint recorded) {
    if (request.operations().stream().noneMatch(Operation.Restore.class::isInstance)) {
      return false;
    }
    List<Operation> resolved =
        request.operations().stream()
            .map(
                operation ->
                    operation instanceof Operation.Restore(var tables, _, var version)
                        ? new Operation.Restore(tables, version.getAsLong())
                        : operation)
            .toList();
    return RequestFingerprints.compute(request.base(), request.message(), request.reads(), resolved)
        .equals(recorded);
  }

  /** {@code recorded} covers a base version, which is unknown but precedes the commit. */
  private static boolean matchesWithEarlierBase(
      CommitRequest request, Fingerprint recorded, long committedVersion, MonotonicClock clock) {
    List<DeclaredRead> reads =
        request.reads().stream().filter(DeclaredRead.Rows.class::isInstance).toList();
    Deadline deadline = Deadline.createAfter(clock, SEARCH_TIMEOUT);
    return Stream.concat(
            Stream.of(BaseVersion.LATEST),
            LongStream.rangeClosed(1, committedVersion)
                .mapToObj(distance -> BaseVersion.of(committedVersion - distance)))
        .takeWhile(_ -> !deadline.hasPassed())
        .map(
            base ->
                RequestFingerprints.compute(base, request.message(), reads, request.operations()))
        .anyMatch(recorded::equals);
  }
}
