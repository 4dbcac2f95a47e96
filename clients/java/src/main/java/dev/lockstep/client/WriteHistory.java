package dev.lockstep.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;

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
   * @param content its text fields and the digests of its rows
   * @param followsRead whether its run had read, so that a concurrent commit can change the rows
   */
  record Write(boolean isEmpty, JsonNode content, long baseVersion, boolean followsRead) {
    boolean hasContentOf(Write other) {
      return content.equals(other.content);
    }
  }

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

  /**
   * Throws if a write of {@code run} differs from {@code previousWrites} for another reason than
   * its base version. A counter and an outer iterator both give other rows, but only the counter
   * gives the earlier rows again at the earlier version.
   *
   * @param controlRunner returns the writes of an uncommitted run at a version
   */
  static void checkChangedWrites(
      String key,
      Map<WriteId, Write> previousWrites,
      Transaction run,
      Function<Long, Map<WriteId, Write>> controlRunner) {
    if (run.allowsChangedWrites()) {
      return;
    }
    Map<Long, Map<WriteId, Write>> controlRuns = new HashMap<>();
    previousWrites.forEach(
        (id, previous) -> {
          Write write = run.getWrites().get(id);
          if (write == null
              || write.isEmpty()
              || previous.isEmpty()
              || previous.hasContentOf(write)) {
            return;
          }
          LockstepException refusal =
              createConsumedError(key, id, "has other rows or text", "allowChangedWrites");
          if (!previous.followsRead() && !write.followsRead()) {
            throw refusal;
          }
          Write control;
          try {
            control = controlRuns.computeIfAbsent(previous.baseVersion(), controlRunner).get(id);
          } catch (LockstepException e) {
            throw e;
          } catch (RuntimeException e) {
            // For example, the end of an iterator.
            refusal.addSuppressed(e);
            throw refusal;
          }
          if (control == null || !previous.hasContentOf(control)) {
            throw refusal;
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
