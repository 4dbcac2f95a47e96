package dev.lockstep.benchmark.replay;

import com.google.protobuf.ByteString;
import dev.lockstep.format.edit.DatasetUpdate;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.cache.CacheBudget;
import dev.lockstep.scan.cache.DiskCache;
import dev.lockstep.scan.file.FileStore;
import dev.lockstep.scan.file.SmallFileCache;
import dev.lockstep.scan.table.IndexCache;
import dev.lockstep.scan.table.TableView;
import dev.lockstep.storage.InMemoryObjectStore;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Does a query node's work on the metadata of each update, as if every table were queried. */
final class ReplayFollower {
  private static final int CACHE_BYTES = 256 << 20;

  private final NodeCache nodes;
  private final IndexCache index;
  private final Map<TableName, TableView> views = new HashMap<>();

  ReplayFollower(NodeCache nodes, Path cacheDirectory) {
    this.nodes = nodes;
    this.index =
        new IndexCache(
            new FileStore(
                new InMemoryObjectStore(),
                new CacheBudget(CACHE_BYTES),
                new SmallFileCache(1 << 20),
                new DiskCache(cacheDirectory, CACHE_BYTES)));
  }

  void applyUpdate(RootPointer pointer, ByteString encodedUpdate) {
    DatasetUpdate update = DatasetUpdate.fromBytes(encodedUpdate);
    nodes.add(update.nodes());
    Snapshot snapshot = Snapshot.open(nodes, pointer).withDatasetHints(_ -> update.dataset());
    for (TableName name : update.changedTables()) {
      Table table = snapshot.getTable(name);
      TableView base = views.computeIfAbsent(name, _ -> index.openView(table));
      TableView view = index.openView(table, base);
      var _ = view.listEntriesAfter(base, base.getTable().getContentVersion());
      views.put(name, view);
    }
  }
}
