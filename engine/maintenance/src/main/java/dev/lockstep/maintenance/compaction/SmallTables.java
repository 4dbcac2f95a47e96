package dev.lockstep.maintenance.compaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.EntrySummary;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableManifest;
import java.util.List;

/**
 * Recognizes a table whose files together are not yet one large file. Between full rounds, it needs
 * no seal, major or tier step. Thread-safe.
 */
final class SmallTables {
  private static final int MAX_GROUP_COUNT = 50_000;

  /** The weight of a value, if its string is short. */
  private static final int WEIGHT_PER_VALUE = 2;

  /** Exceeds every limit, and cannot overflow in a sum. */
  private static final long NOT_SMALL = 1L << 48;

  private final FileWeights weights;

  /** A group is immutable, and stays in its table's manifests until the next round. */
  private final Cache<NodeRef, Long> groupWeights =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_GROUP_COUNT).build();

  SmallTables(FileWeights weights) {
    this.weights = weights;
  }

  boolean isSmall(Table table) {
    TableSchema schema = table.getSchema();
    if (!schema.rollups().isEmpty()) {
      return false;
    }
    EntrySummary index =
        TableManifest.FILE_INDEX
            .findSummary(table.getReader(), table.getManifest().index())
            .orElse(null);
    long weight = 0;
    if (index != null) {
      if (index.deleteCount() > 0
          || index.layout().mayHaveImports()
          || !index.layout().levelBytes().isEmpty()) {
        return false;
      }
      weight =
          Math.max(
              index.byteCount(), index.rowCount() * schema.columns().size() * WEIGHT_PER_VALUE);
    }
    NodeReader reader = table.getReader();
    for (NodeRef group : table.getManifest().groups()) {
      Long groupWeight = groupWeights.getIfPresent(group);
      if (groupWeight == null) {
        groupWeight = sumWeights(reader, reader.readNode(group).getChildren());
        groupWeights.put(group, groupWeight);
      }
      weight += groupWeight;
    }
    return weight + sumWeights(reader, table.getManifest().recentEntries())
        < weights.getLargeWeight();
  }

  private long sumWeights(NodeReader reader, List<NodeRef> entryRefs) {
    long weight = 0;
    for (FileEntry entry : reader.readAll(entryRefs, TableManifest.ENTRY_CODEC)) {
      weight +=
          switch (entry.content()) {
            case EntryContent.Rows(DataFile file) ->
                file.level() == 0 && weights.isSmall(entry) ? weights.getWeight(entry) : NOT_SMALL;
            case EntryContent.EqualityDelete _ -> weights.getWeight(entry);
            case EntryContent.PredicateDelete(RowPredicate predicate) ->
                predicate.isLarge() ? NOT_SMALL : 0;
          };
    }
    return weight;
  }
}
