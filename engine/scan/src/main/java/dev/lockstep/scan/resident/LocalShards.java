package dev.lockstep.scan.resident;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.shard.KeyRanges;
import dev.lockstep.format.shard.ShardAssignment;
import dev.lockstep.format.shard.ShardKey;
import dev.lockstep.format.shard.TableShard;
import dev.lockstep.format.table.Table;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The keys that this node holds of each sharded dataset. They say what to cache. What a scan may
 * read is decided by the keys that the resident rows have. Thread-safe.
 */
public final class LocalShards {
  private volatile Function<String, @Nullable ShardAssignment> finder = _ -> null;
  private final Multiset<String> coldDatasets = ConcurrentHashMultiset.create();

  /** {@code newFinder} maps a normalized dataset name to null unless it is sharded. */
  public void setFinder(Function<String, @Nullable ShardAssignment> newFinder) {
    finder = newFinder;
  }

  public TableShard findShard(Table table) {
    ShardAssignment assignment = findAssignment(table.getName());
    return assignment == null ? TableShard.WHOLE : assignment.selectRows(table.getSchema());
  }

  /**
   * Returns the rows that this node's statements look up in a keyed table that it holds whole. They
   * are all rows unless {@code lookupColumnId} is the key of a sharded dataset.
   */
  TableShard findQueriedRows(Table table, int lookupColumnId) {
    ShardAssignment assignment = findAssignment(table.getName());
    TableSchema schema = table.getSchema();
    return assignment != null
            && schema.hasPrimaryKey()
            && !schema.primaryKey().contains(lookupColumnId)
            && !assignment.keys().equals(KeyRanges.ALL)
            && schema
                .findColumn(lookupColumnId)
                .flatMap(ShardKey::fromColumn)
                .equals(Optional.of(assignment.key()))
        ? new TableShard(lookupColumnId, assignment.keys())
        : TableShard.WHOLE;
  }

  /** Returns about the fraction of the rows of {@code table} that this node holds. */
  double getShare(Table table) {
    ShardAssignment assignment = findAssignment(table.getName());
    return assignment == null ? 1 : assignment.share();
  }

  public boolean isSharded(TableName table) {
    return findAssignment(table) != null;
  }

  /** Returns whether the dataset of {@code table} is sharded, and this node has a part of it. */
  boolean holdsKeys(TableName table) {
    ShardAssignment assignment = findAssignment(table);
    return assignment != null && !assignment.keys().ranges().isEmpty();
  }

  /** Runs the load of a shard's rows, without which its statements wait. */
  void runColdLoad(TableName table, Runnable load) {
    String dataset = Identifiers.normalize(table.dataset());
    coldDatasets.add(dataset);
    try {
      load.run();
    } finally {
      coldDatasets.remove(dataset);
    }
  }

  /** Returns whether a statement on this node's shard of {@code dataset} would wait for a load. */
  public boolean isCold(String dataset) {
    return !coldDatasets.isEmpty() && coldDatasets.contains(Identifiers.normalize(dataset));
  }

  private @Nullable ShardAssignment findAssignment(TableName table) {
    return finder.apply(Identifiers.normalize(table.dataset()));
  }
}
