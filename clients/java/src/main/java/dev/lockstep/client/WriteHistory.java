package dev.lockstep.client;

import com.google.common.collect.Maps;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The writes that were not empty, for each transaction key that has not committed. A new source
 * around a consumed iterator looks like any other empty input, so only a comparison with the
 * earlier runs reveals it. Thread-safe.
 */
final class WriteHistory {
  private static final int MAX_KEY_COUNT = 10_000;

  /** An operation, by its ordinal among a run's operations with the same {@code description}. */
  record WriteId(String description, int ordinal) {}

  /**
   * The content of an operation.
   *
   * @param rowDigests empty for an operation that takes no rows
   * @param followsRead whether its run had read, so that a concurrent commit can change the rows
   */
  record Write(boolean isEmpty, List<String> rowDigests, boolean followsRead) {}

  private final SequencedMap<String, Set<WriteId>> nonEmptyWrites = new LinkedHashMap<>();

  synchronized void recordRun(String key, Transaction run) {
    nonEmptyWrites
        .computeIfAbsent(key, _ -> new HashSet<>())
        .addAll(Maps.filterValues(run.getWrites(), write -> !write.isEmpty()).keySet());
    if (nonEmptyWrites.size() > MAX_KEY_COUNT) {
      nonEmptyWrites.pollFirstEntry();
    }
  }

  /** Throws if {@code run} omits a write of an earlier run, or has no rows for it. */
  synchronized void checkRun(String key, Transaction run) {
    if (run.allowsEmptyWrites()) {
      return;
    }
    for (WriteId id : nonEmptyWrites.getOrDefault(key, Set.of())) {
      Write write = run.getWrites().get(id);
      if (write == null || write.isEmpty()) {
        throw createConsumedError(key, id, "has no rows or is omitted", "allowEmptyWrites");
      }
    }
  }

  /** Throws if a write that depends on no read has other rows than in {@code previousWrites}. */
  static void checkSameRows(String key, Map<WriteId, Write> previousWrites, Transaction run) {
    if (run.allowsChangedWrites()) {
      return;
    }
    previousWrites.forEach(
        (id, previous) -> {
          Write write = run.getWrites().get(id);
          if (write != null
              && Stream.of(previous, write).noneMatch(each -> each.isEmpty() || each.followsRead())
              && !write.rowDigests().equals(previous.rowDigests())) {
            throw createConsumedError(key, id, "has other rows", "allowChangedWrites");
          }
        });
  }

  private static LockstepException createConsumedError(
      String key, WriteId id, String problem, String methodName) {
    return new LockstepException(
        ErrorCode.INVALID_DATA,
        "%s %s in this run of key '%s', so an earlier run may have consumed its input; open the input again for each run, or if the difference is intended, call transaction.%s()"
            .formatted(id.description(), problem, key, methodName));
  }

  synchronized void removeKey(String key) {
    nonEmptyWrites.remove(key);
  }
}
