package dev.lockstep.simulation.check;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.warehouse.CatalogRestore;
import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.commit.warehouse.WitnessSet;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.simulation.cluster.NodeAdapter;
import dev.lockstep.simulation.cluster.Row;
import dev.lockstep.simulation.cluster.Tables;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.util.Set;

/** Checks what a restore would produce if the catalog and all nodes were lost at this instant. */
public record RestoreCheck(ObjectStore store, CatalogObserver observer, History history) {
  public void checkRestore(NodeAdapter adapter, Scheduler scheduler) {
    long publishedVersion = history.getLatestVersion();
    Set<String> openAttemptIds = observer.getOpenAttemptIds();
    ObjectStore copy = new InMemoryObjectStore();
    store
        .streamObjects("")
        .forEach(item -> copy.putIfAbsent(item.key(), store.getObject(item.key())));

    Catalog catalog = adapter.adaptRestoredCatalog(new InMemoryCatalog(), observer.getCatalog());
    CatalogRestore.Result result =
        CatalogRestore.restoreCatalog(catalog, copy, /* acceptsDataLoss= */ false, scheduler);
    RootPointer root = result.root();
    Promise.RESTORE.checkKept(
        result.plan().lostKeys().isEmpty(), "an incomplete commit was adopted: %s", result);

    WitnessSet witnesses = RootEntry.readLatest(catalog).witnesses();
    Promise.RESTORE.checkKept(
        witnesses == null
            || !witnesses.equals(RootEntry.readLatest(observer.getCatalog()).witnesses()),
        "the restored catalog trusts %s of the lost one",
        witnesses);

    Snapshot snapshot = Snapshot.open(new NodeFetcher(copy::getRange), root);
    for (int index = 0; index < Tables.TABLE_COUNT; index++) {
      Multiset<Row> rows =
          HashMultiset.create(Tables.readRows(copy, Tables.listEntries(snapshot, index)));
      Multiset<Row> published = history.getRows(publishedVersion, index);
      Promise.RESTORE.checkKept(
          root.version() >= publishedVersion && Multisets.containsOccurrences(rows, published),
          "version=%s lacks rows of version=%s",
          root.version(),
          publishedVersion);
      for (Row row : Multisets.difference(rows, published)) {
        Promise.RESTORE.checkKept(
            openAttemptIds.contains(row.attemptId()), "%s of a resolved attempt is back", row);
      }
    }
  }
}
