package dev.lockstep.storage.s3;

import com.google.common.collect.ImmutableList;
import dev.lockstep.common.WritePosition;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The writes that a client knows a bundled store to have made. Thread-safe. */
final class ObservedWrites {
  /** Has one entry for each start of the store. */
  private final Map<String, Long> writeCountsByProcessId = new HashMap<>();

  /** The processes whose writes no later process has confirmed. Normally there is one. */
  private final Set<String> latestProcessIds = new LinkedHashSet<>();

  private volatile ImmutableList<WritePosition> latestPositions = ImmutableList.of();
  private volatile int processCount;

  /** Returns the positions that a data directory must include to have all observed writes. */
  List<WritePosition> getLatestPositions() {
    return latestPositions;
  }

  int getProcessCount() {
    return processCount;
  }

  /**
   * Records the position in a response. Responses arrive in any order.
   *
   * @param includedPositions those that the responding process has found in its directory
   */
  synchronized void recordPosition(WritePosition position, List<WritePosition> includedPositions) {
    if (isNew(position)) {
      writeCountsByProcessId.put(position.processId(), position.writeCount());
      latestProcessIds.add(position.processId());
    }
    if (latestProcessIds.contains(position.processId())) {
      latestProcessIds.removeIf(
          id -> !id.equals(position.processId()) && includedPositions.contains(getPosition(id)));
    }
    latestPositions =
        latestProcessIds.stream().map(this::getPosition).collect(ImmutableList.toImmutableList());
    processCount = writeCountsByProcessId.size();
  }

  /** Returns whether each of {@code positions} is recorded, or is of the only latest process. */
  synchronized boolean areOfKnownHistory(List<WritePosition> positions) {
    return positions.stream()
        .allMatch(
            position -> !isNew(position) || latestProcessIds.equals(Set.of(position.processId())));
  }

  private boolean isNew(WritePosition position) {
    return position.writeCount() > getPosition(position.processId()).writeCount();
  }

  private WritePosition getPosition(String processId) {
    return new WritePosition(processId, writeCountsByProcessId.getOrDefault(processId, -1L));
  }
}
