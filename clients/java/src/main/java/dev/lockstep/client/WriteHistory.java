package dev.lockstep.client;

import com.google.common.collect.Maps;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;

/**
 * The writes that had rows, for each transaction key that has not committed. A new source around a
 * consumed iterator looks like any other empty input, so only a comparison with the earlier runs
 * reveals it. Thread-safe.
 */
final class WriteHistory {
  private static final int MAX_KEY_COUNT = 10_000;

  /** An append, upsert or overwrite, by its ordinal among a run's writes to {@code table}. */
  record WriteId(String table, int ordinal) {}

  private final SequencedMap<String, Set<WriteId>> nonEmptyWrites = new LinkedHashMap<>();

  synchronized void recordRun(String key, Transaction run) {
    Set<WriteId> earlier = nonEmptyWrites.computeIfAbsent(key, _ -> new HashSet<>());
    // Consumed input adds no write, so a new one means a changed job, such as a corrected table.
    if (earlier.addAll(Maps.filterValues(run.getRowCounts(), rowCount -> rowCount > 0).keySet())) {
      earlier.retainAll(run.getRowCounts().keySet());
    }
    if (nonEmptyWrites.size() > MAX_KEY_COUNT) {
      nonEmptyWrites.pollFirstEntry();
    }
  }

  /** Throws if a write of an earlier run had rows, and has none in {@code run}. */
  synchronized void checkRun(String key, Transaction run) {
    if (run.allowsEmptyWrites()) {
      return;
    }
    for (WriteId write : nonEmptyWrites.getOrDefault(key, Set.of())) {
      Long rowCount = run.getRowCounts().get(write);
      // A body that has read may have found its work done, and then omits the write.
      if (rowCount == null ? !run.hasRead() : rowCount == 0) {
        throw new LockstepException(
            ErrorCode.INVALID_DATA,
            "a write to %s has no rows, but an earlier run with key '%s' had some and may have consumed them; open the input again for each run, or if it is empty, call transaction.allowEmptyWrites()"
                .formatted(write.table(), key));
      }
    }
  }

  synchronized void removeKey(String key) {
    nonEmptyWrites.remove(key);
  }
}
