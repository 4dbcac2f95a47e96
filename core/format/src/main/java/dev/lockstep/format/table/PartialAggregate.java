package dev.lockstep.format.table;

import com.google.common.collect.Iterables;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.proto.TableProtos;
import dev.lockstep.format.schema.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The groups of one rollup over the rows of one data file.
 *
 * @param file null if aggregation does not reduce the rows enough, or fails on them
 * @param objectVersion the version that first referenced {@code file}; 0 until it is committed
 * @param appliedSequence the groups lack exactly the rows that entries up to this sequence remove
 */
public record PartialAggregate(
    long rollupId, @Nullable DataFile file, long objectVersion, long appliedSequence) {
  /** A group has more columns than a row, so more groups than this would save nothing. */
  public static long getMaxGroupCount(DataFile rows) {
    return rows.rowCount() / 2;
  }

  /** Returns whether the groups already reflect {@code change}. */
  public boolean hasApplied(FileEntry change) {
    return change.writeSequence() <= appliedSequence;
  }

  /**
   * Returns whether {@code change} removes all or none of the rows that are equal in {@code
   * groupedColumnIds}.
   */
  public static boolean removesWholeGroups(FileEntry change, Set<Integer> groupedColumnIds) {
    return change.content() instanceof EntryContent.PredicateDelete(RowPredicate predicate)
        && predicate.hasExactFilter()
        && groupedColumnIds.containsAll(predicate.columnTypes().keySet());
  }

  /**
   * Returns a filter on {@code groupedColumnIds} that every row that {@code changes} remove
   * satisfies, or empty if no such filter is known to exclude a group.
   */
  public static Optional<Filter> findTouchedGroups(
      List<FileEntry> changes, TableSchema schema, Set<Integer> groupedColumnIds) {
    List<Filter> filters = new ArrayList<>();
    for (FileEntry change : changes) {
      RowPredicate predicate = change.content().findPredicate().orElse(null);
      if (predicate == null || predicate.isLarge()) {
        return Optional.empty();
      }
      Filter groups = predicate.filter().restrictTo(groupedColumnIds);
      // The encoded values of a predicate have the types from before a column was widened.
      if (groups.isAll()
          || !Iterables.all(
              groups.getColumnIds(),
              id -> schema.getColumn(id).type().equals(predicate.columnTypes().get(id)))) {
        return Optional.empty();
      }
      filters.add(groups);
    }
    return Optional.of(Filter.or(filters));
  }

  PartialAggregate assignVersion(long version) {
    return objectVersion == 0
        ? new PartialAggregate(rollupId, file, version, appliedSequence)
        : this;
  }

  TableProtos.PartialAggregate toProto() {
    var proto =
        TableProtos.PartialAggregate.newBuilder()
            .setRollupId(rollupId)
            .setObjectVersion(objectVersion)
            .setAppliedSequence(appliedSequence);
    if (file != null) {
      proto.setFile(file.toProto());
    }
    return proto.build();
  }

  static PartialAggregate fromProto(TableProtos.PartialAggregate proto) {
    return new PartialAggregate(
        proto.getRollupId(),
        proto.hasFile() ? DataFile.fromProto(proto.getFile()) : null,
        proto.getObjectVersion(),
        proto.getAppliedSequence());
  }
}
