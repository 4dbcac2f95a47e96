package dev.lockstep.client;

import com.google.common.collect.Maps;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.IntStream;

/**
 * The writes that had rows, for each transaction key that has not committed. A new source around a
 * consumed iterator looks like any other empty input, so only a comparison with the earlier runs
 * reveals it. Thread-safe.
 */
final class WriteHistory {
  private static final int MAX_KEY_COUNT = 10_000;

  /** An append, upsert or overwrite, by its ordinal among a run's writes to {@code table}. */
  record WriteId(String table, int ordinal) {}

  /** The rows of a write, and of each result that its run had queried before it. */
  record Write(long rowCount, List<Integer> queryRowCounts) {
    /**
     * Returns whether a result that had rows in {@code earlier} has none, which explains an empty
     * write.
     */
    boolean followsEmptiedQuery(Write earlier) {
      return IntStream.range(0, Math.min(queryRowCounts.size(), earlier.queryRowCounts.size()))
          .anyMatch(
              index -> queryRowCounts.get(index) == 0 && earlier.queryRowCounts.get(index) > 0);
    }
  }

  private final SequencedMap<String, Map<WriteId, Write>> nonEmptyWrites = new LinkedHashMap<>();

  synchronized void recordRun(String key, Transaction run) {
    Map<WriteId, Write> earlier = nonEmptyWrites.computeIfAbsent(key, _ -> new HashMap<>());
    Map<WriteId, Write> nonEmpty =
        Maps.filterValues(run.getWrites(), write -> write.rowCount() > 0);
    // Consumed input adds no write, so a new one means a changed job, such as a corrected table.
    if (!earlier.keySet().containsAll(nonEmpty.keySet())) {
      earlier.keySet().retainAll(run.getWrites().keySet());
    }
    earlier.putAll(nonEmpty);
    if (nonEmptyWrites.size() > MAX_KEY_COUNT) {
      nonEmptyWrites.pollFirstEntry();
    }
  }

  /** Throws if a write of an earlier run had rows, and has none in {@code run}. */
  synchronized void checkRun(String key, Transaction run) {
    if (run.allowsEmptyWrites()) {
      return;
    }
    for (Map.Entry<WriteId, Write> earlier :
        nonEmptyWrites.getOrDefault(key, Map.of()).entrySet()) {
      Write write = run.getWrites().get(earlier.getKey());
      // A body that has read may have found its work done, and then omits the write.
      if (write == null
          ? !run.hasRead()
          : write.rowCount() == 0 && !write.followsEmptiedQuery(earlier.getValue())) {
        throw new LockstepException(
            ErrorCode.INVALID_DATA,
            "a write to %s has no rows, but an earlier run with key '%s' had some and may have consumed them; open the input again for each run, or if it is empty, call transaction.allowEmptyWrites()"
                .formatted(earlier.getKey().table(), key));
      }
    }
  }

  synchronized void removeKey(String key) {
    nonEmptyWrites.remove(key);
  }
}
