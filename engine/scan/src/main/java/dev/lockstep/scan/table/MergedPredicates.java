package dev.lockstep.scan.table;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.column.RowSet;
import dev.lockstep.scan.file.Segment;
import dev.lockstep.scan.filter.CompiledFilter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Applies the predicate deletes on the same columns as one filter, so that a row takes one search
 * instead of a test for each. The caller selects the deletes for each file, so each keeps its own
 * sequence. Thread-safe.
 */
final class MergedPredicates {
  /** Fewer filters take less time to test than to merge. */
  private static final int MIN_MERGED_COUNT = 8;

  private static final int MAX_CACHED_FILTER_COUNT = 16;

  /** Deletes that no bounds exclude are the same for most segments of a scan. */
  private final Supplier<Cache<List<ScanEntry>, CompiledFilter>> filters =
      Suppliers.memoize(
          () ->
              CacheBuilder.newBuilder()
                  .maximumSize(MAX_CACHED_FILTER_COUNT)
                  .concurrencyLevel(1)
                  .build());

  /** Adds the rows of {@code segment} that match any of {@code deletes} to {@code deleted}. */
  void applyPredicates(
      ScanContext context, Segment segment, List<ScanEntry> deletes, RowSet.Builder deleted) {
    Map<Map<Integer, ColumnType>, List<ScanEntry>> deletesByColumns = new LinkedHashMap<>();
    for (ScanEntry delete : deletes) {
      RowPredicate predicate = delete.getPredicate();
      if (deletes.size() >= MIN_MERGED_COUNT && delete.isMergeablePredicate()) {
        deletesByColumns
            .computeIfAbsent(predicate.columnTypes(), _ -> new ArrayList<>())
            .add(delete);
      } else if (deleted.getRowCount() < segment.getRowCount()) {
        DeletionVectors.applyPredicate(context, segment, delete, deleted);
        context.checkActive();
      }
    }
    deletesByColumns.forEach(
        (types, group) -> {
          CompiledFilter filter =
              filters.get().asMap().computeIfAbsent(group, _ -> compileFilter(types, group));
          new RowCursor(segment.getRowCount(), filter.bindSegment(context, segment))
              .addRemainingRows(deleted);
          context.checkActive();
        });
  }

  private static CompiledFilter compileFilter(
      Map<Integer, ColumnType> types, List<ScanEntry> deletes) {
    return CompiledFilter.compile(
        Filter.or(deletes.stream().map(delete -> delete.getPredicate().filter()).toList()),
        id -> requireNonNull(types.get(id)));
  }
}
