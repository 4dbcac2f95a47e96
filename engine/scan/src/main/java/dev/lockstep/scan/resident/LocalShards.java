package dev.lockstep.scan.resident;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.shard.ShardAssignment;
import dev.lockstep.format.shard.TableShard;
import dev.lockstep.format.table.Table;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The keys that this node holds of each sharded dataset. They say what to cache. What a scan may
 * read is decided by the keys that the resident rows have. Thread-safe.
 */
public final class LocalShards {
  private volatile Function<String, @Nullable ShardAssignment> finder = _ -> null;

  private final Function<Table, List<Column>> viewPreparer;

  /**
   * {@code viewPreparer} makes the node follow the partial aggregates of a table's materialized
   * views, and returns the columns that they read.
   */
  public LocalShards(Function<Table, List<Column>> viewPreparer) {
    this.viewPreparer = viewPreparer;
  }

  List<Column> prepareViews(Table table) {
    return viewPreparer.apply(table);
  }

  /** {@code newFinder} maps a normalized dataset name to null unless it is sharded. */
  public void setFinder(Function<String, @Nullable ShardAssignment> newFinder) {
    finder = newFinder;
  }

  public TableShard findShard(Table table) {
    ShardAssignment assignment = findAssignment(table.getName());
    return assignment == null ? TableShard.WHOLE : assignment.selectRows(table.getSchema());
  }

  /** Returns about the fraction of the rows of {@code table} that this node holds. */
  double getShare(Table table) {
    ShardAssignment assignment = findAssignment(table.getName());
    return assignment == null ? 1 : assignment.share();
  }

  public boolean isSharded(TableName table) {
    return findAssignment(table) != null;
  }

  private @Nullable ShardAssignment findAssignment(TableName table) {
    return finder.apply(Identifiers.normalize(table.dataset()));
  }
}
