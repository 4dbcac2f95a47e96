package dev.lockstep.commit.request;

import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.root.Snapshot;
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
}
