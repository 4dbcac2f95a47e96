package dev.lockstep.simulation.cluster;

import dev.lockstep.commit.outcome.Fingerprint;
import java.util.List;

/**
 * A commit that adds one row to each of its tables.
 *
 * @param readsPartition whether it depends on {@code partition} of its first table
 */
public record Request(
    String key, List<Integer> tableIndexes, int partition, boolean readsPartition) {
  public Request {
    tableIndexes = List.copyOf(tableIndexes);
  }

  public Fingerprint getFingerprint() {
    return new Fingerprint(tableIndexes.hashCode());
  }

  public Row createRow(String attemptId) {
    return new Row(key, attemptId, partition);
  }
}
