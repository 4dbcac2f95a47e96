package dev.lockstep.format.change;

import dev.lockstep.common.MemoryBudget;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableChange;
import dev.lockstep.format.table.TableManifest.LastChange;
import java.util.List;
import java.util.Optional;

/** Supplies the changes against which reads are checked. */
@FunctionalInterface
public interface ChangeSource {
  /** Follows the table's manifests. Its limit bounds the work in the sequencer's serial section. */
  ChangeSource MANIFESTS =
      (table, version) ->
          table
              .listChangeLinks(version, /* limit= */ 256)
              .filter(
                  links ->
                      links.stream().mapToLong(LastChange::getContentBytes).sum()
                          <= MemoryBudget.CHANGE_HISTORY_BYTES / 2)
              .map(table::readChanges);

  /**
   * Returns the user commits after {@code version}, oldest first, or empty if they are too many.
   */
  Optional<List<TableChange>> listChanges(Table table, long version);
}
