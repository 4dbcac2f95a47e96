package dev.lockstep.maintenance.compaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Comparators;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.BargingLock;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The files that a plan must leave out: the inputs of running rewrites and, for a while, those of
 * failed ones. Thread-safe.
 *
 * <p>Each input of a failed rewrite gets its own random delay. The healthy ones therefore return
 * without the one that caused the failure, and a damaged file holds up only itself.
 */
final class InputClaims {
  private static final Duration FIRST_RETRY_DELAY = Duration.ofSeconds(5);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(10);

  /** A file that has not failed again by then was removed, or has another compactor. */
  private static final Duration FAILURE_EXPIRY = MAX_RETRY_DELAY.plusMinutes(5);

  private static final Duration MAX_SNAPSHOT_AGE = Duration.ofSeconds(10);

  /** Stands for the table itself, when it could not be planned. */
  private static final long NO_ENTRY_ID = -1;

  private record Input(long tableId, long entryId) {}

  private record Failure(long failedAtNanos, Duration delay, Duration maxDelay) {}

  private final BargingLock lock = new BargingLock();
  private final Scheduler scheduler;
  private final Set<Input> claimedInputs = ConcurrentHashMap.newKeySet();

  /** A planner can still have a version with these inputs, and would rewrite them in vain. */
  private final Cache<Input, Boolean> replacedInputs;

  private final Map<Input, Failure> failures = new ConcurrentHashMap<>();

  InputClaims(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.replacedInputs =
        Caffeine.newBuilder()
            .ticker(scheduler::getNanos)
            .executor(Runnable::run)
            .expireAfterWrite(MAX_SNAPSHOT_AGE)
            .build();
  }

  Predicate<FileEntry> createAvailabilityFilter(Table table) {
    return entry -> {
      Input input = new Input(table.getId(), entry.id());
      Failure failure = failures.get(input);
      return !isTaken(input)
          && (failure == null || scheduler.hasElapsed(failure.failedAtNanos, failure.delay));
    };
  }

  /** An input is recorded as replaced before its claim is released. */
  private boolean isTaken(Input input) {
    return claimedInputs.contains(input) || replacedInputs.getIfPresent(input) != null;
  }

  /** Claims all inputs of {@code plan}, or returns false if another plan has one of them. */
  boolean tryClaim(CompactionPlan plan) {
    try (var _ = lock.acquireLock()) {
      List<Input> inputs = listInputs(plan.table(), plan.listClaimedEntries());
      if (inputs.stream().anyMatch(this::isTaken)) {
        return false;
      }
      claimedInputs.addAll(inputs);
      return true;
    }
  }

  void releaseClaim(CompactionPlan plan) {
    listInputs(plan.table(), plan.listClaimedEntries()).forEach(claimedInputs::remove);
  }

  void recordSuccess(CompactionPlan plan) {
    failures.remove(new Input(plan.table().getId(), NO_ENTRY_ID));
    for (Input input : listInputs(plan.table(), plan.listClaimedEntries())) {
      failures.remove(input);
      replacedInputs.put(input, true);
    }
  }

  void recordFailure(Table table, List<FileEntry> entries) {
    List<Input> inputs =
        entries.isEmpty()
            ? List.of(new Input(table.getId(), NO_ENTRY_ID))
            : listInputs(table, entries);
    inputs.forEach(input -> failures.compute(input, (_, previous) -> createFailure(previous)));
  }

  private Failure createFailure(@Nullable Failure previous) {
    Duration maxDelay =
        previous == null
            ? FIRST_RETRY_DELAY
            : Comparators.min(MAX_RETRY_DELAY, previous.maxDelay.multipliedBy(3));
    Duration delay =
        Duration.ofNanos(
            scheduler.getRandom().nextLong(maxDelay.toNanos() / 4, maxDelay.toNanos()));
    return new Failure(scheduler.getNanos(), delay, maxDelay);
  }

  /** Returns the ids of the tables with a failure that no later success has resolved. */
  Set<Long> listFailingTableIds() {
    failures
        .values()
        .removeIf(failure -> scheduler.hasElapsed(failure.failedAtNanos, FAILURE_EXPIRY));
    return failures.keySet().stream().map(Input::tableId).collect(Collectors.toSet());
  }

  private static List<Input> listInputs(Table table, List<FileEntry> entries) {
    return entries.stream().map(entry -> new Input(table.getId(), entry.id())).toList();
  }
}
