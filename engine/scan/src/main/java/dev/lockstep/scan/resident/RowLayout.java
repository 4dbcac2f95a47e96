package dev.lockstep.scan.resident;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.filter.CompiledFilter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a resident table's runs: some of its schema, and then hidden ones. Columns are
 * addressed by their index here, and {@link #NONE} stands for no column. Immutable.
 */
final class RowLayout {
  static final int NONE = -1;

  private static final int MAX_TOLERATED_BIT_DIFFERENCE = 2;

  private final TableSchema schema;
  private final List<Column> columns;
  private final CodeKind[] kinds;
  private final int[] indexesById;
  private final int[] primaryKey;
  private final int lookupColumn;
  private final int timeColumn;
  private final int partitionBits;

  /**
   * Adds the primary key, the {@code LATEST BY} column and the named ones to {@code columnIds}.
   *
   * @param wideColumnIds the decimal columns that have values of more than 64 bits
   * @param lookupColumnId assigns rows to partitions; 0 for a single partition
   * @param timeColumnId the column to which the floor applies, or 0
   */
  RowLayout(
      TableSchema schema,
      Set<Integer> columnIds,
      Set<Integer> wideColumnIds,
      int lookupColumnId,
      int timeColumnId,
      int partitionBits) {
    this.schema = schema;
    this.columns =
        schema.columns().stream()
            .filter(
                column ->
                    columnIds.contains(column.id())
                        || schema.primaryKey().contains(column.id())
                        || column.id() == schema.properties().latestByColumnId()
                        || column.id() == lookupColumnId
                        || column.id() == timeColumnId)
            .toList();
    this.kinds = new CodeKind[columns.size() + (schema.hasPrimaryKey() ? 2 : 1)];
    this.indexesById = new int[schema.lastColumnId() + 1];
    Arrays.fill(kinds, CodeKind.INTEGER);
    Arrays.fill(indexesById, NONE);
    for (int index = 0; index < columns.size(); index++) {
      Column column = columns.get(index);
      kinds[index] = CodeKind.of(column, wideColumnIds.contains(column.id()));
      indexesById[column.id()] = index;
    }
    this.primaryKey = schema.primaryKey().stream().mapToInt(this::findColumn).toArray();
    this.lookupColumn = findColumn(lookupColumnId);
    this.timeColumn = findColumn(timeColumnId);
    this.partitionBits = lookupColumn == NONE ? 0 : partitionBits;
  }

  TableSchema getSchema() {
    return schema;
  }

  /** Returns the columns that are not hidden. */
  List<Column> getColumns() {
    return columns;
  }

  /** Counts the hidden columns too. */
  int getColumnCount() {
    return kinds.length;
  }

  CodeKind getKind(int column) {
    return kinds[column];
  }

  int findColumn(int columnId) {
    return columnId < indexesById.length ? indexesById[columnId] : NONE;
  }

  /** Returns 0 for {@link #NONE}. */
  int getColumnId(int column) {
    return column == NONE ? 0 : columns.get(column).id();
  }

  int getLookupColumn() {
    return lookupColumn;
  }

  int getTimeColumn() {
    return timeColumn;
  }

  int getLatestByColumn() {
    return findColumn(schema.properties().latestByColumnId());
  }

  /** Returns the hidden column with the version from which each row is visible. */
  int getBeginVersionColumn() {
    return columns.size();
  }

  /** Returns the hidden column of a keyed table with the hash of each row's primary key. */
  int getKeyHashColumn() {
    return columns.size() + 1;
  }

  boolean hasPrimaryKey() {
    return primaryKey.length > 0;
  }

  int[] getPrimaryKey() {
    return primaryKey;
  }

  /** Returns whether all versions of a primary key are in the same partition. */
  boolean hasLocalKeys() {
    return lookupColumn == NONE || Ints.contains(primaryKey, lookupColumn);
  }

  boolean allowsFloor() {
    return allowsFloor(schema, getColumnId(timeColumn));
  }

  /**
   * A {@code LATEST BY} row is compared with its predecessor, however old that is. Only a floor on
   * that column shows that a missing predecessor would lose.
   */
  static boolean allowsFloor(TableSchema schema, int timeColumnId) {
    return timeColumnId != 0
        && (!schema.hasLatestBy() || schema.properties().latestByColumnId() == timeColumnId);
  }

  /** Returns whether {@code other} differs at most in its further columns. */
  boolean hasSameRoles(RowLayout other) {
    return schema.id() == other.schema.id()
        && getColumnId(lookupColumn) == other.getColumnId(other.lookupColumn)
        && getColumnId(timeColumn) == other.getColumnId(other.timeColumn)
        && Math.abs(partitionBits - other.partitionBits) <= MAX_TOLERATED_BIT_DIFFERENCE;
  }

  boolean containsColumns(List<Column> requiredColumns) {
    for (Column column : requiredColumns) {
      if (findColumn(column.id()) == NONE) {
        return false;
      }
    }
    return true;
  }

  boolean containsColumns(ScanRequest request) {
    return containsColumns(request.columns()) && containsColumns(request.filter());
  }

  boolean containsColumns(Filter filter) {
    boolean[] lacksColumn = {false};
    filter.visitColumnIds(columnId -> lacksColumn[0] |= findColumn(columnId) == NONE);
    return !lacksColumn[0];
  }

  CompiledFilter compileFilter(Filter filter) {
    return CompiledFilter.compile(filter, columnId -> schema.getColumn(columnId).type());
  }

  Filter selectTimesFrom(long floor) {
    return new Filter.Range(getColumnId(timeColumn), Value.ofLong(floor), true, null, false);
  }

  /** Returns the complement of {@link #selectTimesFrom}. */
  Filter selectTimesBelow(long floor) {
    int columnId = getColumnId(timeColumn);
    return Filter.or(
        List.of(
            new Filter.Range(columnId, null, false, Value.ofLong(floor), false),
            new Filter.IsNull(columnId)));
  }

  int getPartitionCount() {
    return 1 << partitionBits;
  }

  /** {@code key} is an integer or the hash of an entry. Consecutive integers do not collide. */
  int computePartition(long key) {
    return (int) (key + BytePool.mixHash(0, key >>> partitionBits)) & (getPartitionCount() - 1);
  }

  /** Returns the ascending partitions with the rows of {@code filter}, or null for all. */
  int @Nullable [] findPartitions(Filter filter) {
    return switch (filter) {
      case Filter.And(List<Filter> operands) -> {
        int[] fewest = null;
        for (Filter operand : operands) {
          int[] found = findPartitions(operand);
          fewest =
              fewest == null || (found != null && found.length < fewest.length) ? found : fewest;
        }
        yield fewest;
      }
      case Filter.Or(List<Filter> operands) -> unitePartitions(operands);
      case Filter.Range range ->
          range.columnId() == getColumnId(lookupColumn) && range.isSingleValue()
              ? new int[] {computePartition(requireNonNull(range.lower()))}
              : null;
      case Filter.IsNull _ -> null;
    };
  }

  private int @Nullable [] unitePartitions(List<Filter> operands) {
    BitSet union = new BitSet();
    for (Filter operand : operands) {
      int[] found = findPartitions(operand);
      if (found == null) {
        return null;
      }
      for (int partition : found) {
        union.set(partition);
      }
    }
    return union.stream().toArray();
  }

  private int computePartition(Value key) {
    return computePartition(
        kinds[lookupColumn] == CodeKind.BYTES
            ? BytePool.hashBytes(key.bytes().toByteArray(), 0, key.getLength())
            : key.toLong());
  }
}
