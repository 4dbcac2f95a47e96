package dev.lockstep.commit.request;

import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ColumnHashes;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.root.Snapshot;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The exact row-conflict check. It reads data, so it runs outside the sequencer's serial section.
 */
@FunctionalInterface
public interface ConflictChecker {
  /** Reads no data: reports every overlap that metadata cannot rule out as a conflict. */
  ConflictChecker CONSERVATIVE =
      (_, validatedVersion, snapshot) ->
          Optional.of(
              "a commit in versions %d to %d may have changed the same rows"
                  .formatted(validatedVersion + 1, snapshot.getVersion()));

  /**
   * Checks the commits after {@code validatedVersion}, up to the published {@code snapshot},
   * against the read set of {@code changeSet}.
   *
   * @return a message that names the table and the conflicting version, or empty
   */
  Optional<String> findConflict(ChangeSet changeSet, long validatedVersion, Snapshot snapshot);

  /** Returns the hashes of one column for some writes of {@code changeSet}, by change index. */
  default Map<Integer, ColumnHashes> hashWrittenValues(ChangeSet changeSet) {
    return Map.of();
  }

  /**
   * Returns, by table id, hashes that cover the primary keys of all rows that match the predicates
   * of {@code reads} at {@code version}. It omits tables without a key, with too many matches, or
   * with more than {@code maxRowCount} rows.
   */
  default Map<Long, KeyHashes> hashReadKeys(List<TableRead> reads, long version, long maxRowCount) {
    return Map.of();
  }
}
