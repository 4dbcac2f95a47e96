package dev.lockstep.maintenance.cleanup;

import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.ledger.SourceHold;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.MaintenanceMetrics;
import java.util.List;

/**
 * Makes the entries that clones share with their sources their own, in small commits, after which
 * the ledger is exact again. Each step continues at the key in the table's manifest, so any node
 * can resume the work. See journal/shared-file-indexes.md.
 */
record SharedEntryAdopter(MaintenanceContext context, MaintenanceMetrics metrics) {
  private static final String MESSAGE = "adopt shared files";

  /** Leaves the tables that are renamed or dropped meanwhile to the next pass. */
  void adoptEntries() {
    RootPointer pointer = context.heads().readFromCatalog();
    if (Head.read(context.nodes(), pointer).listSourceHolds(context.nodes()).stream()
        .allMatch(SourceHold::isAdopted)) {
      return;
    }
    Snapshot snapshot = Snapshot.open(context.nodes(), pointer);
    List<TableTarget> targets =
        snapshot.listDatasets().stream()
            .flatMap(dataset -> snapshot.listTables(dataset).stream())
            .filter(SharedEntryAdopter::hasSharedEntries)
            .map(TableTarget::of)
            .toList();
    for (TableTarget target : targets) {
      while (hasSharedEntries(target)
          && context.commitChange(new Change.AdoptEntries(target), MESSAGE)) {
        metrics.adoptionCount.increment();
      }
    }
  }

  private boolean hasSharedEntries(TableTarget target) {
    return Snapshot.open(context.nodes(), context.heads().readFromCatalog())
        .findTable(target.name())
        .filter(SharedEntryAdopter::hasSharedEntries)
        .isPresent();
  }

  private static boolean hasSharedEntries(Table table) {
    return table.getManifest().sharedEntries() != null;
  }
}
