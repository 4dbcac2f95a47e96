package dev.lockstep.format.change;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * A 256-bit hash set of the values that rows can have in one column. Writers of one table usually
 * differ in a column such as the tenant, so disjoint signatures rule out most conflicts without
 * comparing filters.
 */
public record ValueSignature(int columnId, long bits0, long bits1, long bits2, long bits3) {
  /** Returns a signature of the rows of {@code table} that {@code changeSet} depends on, if any. */
  public static Optional<ValueSignature> findForReads(ChangeSet changeSet, Table table) {
    List<Integer> primaryKey = table.getSchema().primaryKey();
    Filter rows = createReadFilter(changeSet, table);
    // An upsert also removes the previous row of its key, whose other columns are unknown.
    for (int columnId : primaryKey.isEmpty() ? rows.getColumnIds() : primaryKey) {
      ValueSignature signature = computeForFilter(rows, columnId);
      if (!signature.isFull()) {
        return Optional.of(signature);
      }
    }
    return Optional.empty();
  }

  /** Returns a filter for the rows of {@code table} that {@code changeSet} depends on. */
  static Filter createReadFilter(ChangeSet changeSet, Table table) {
    List<Integer> primaryKey = table.getSchema().primaryKey();
    List<Filter> filters = new ArrayList<>();
    for (TableRead read : changeSet.readSet().reads()) {
      if (read.target().tableId() == table.getId()) {
        read.predicates().forEach(predicate -> filters.add(predicate.filter()));
        if (read.readsWrittenKeys() && primaryKey.isEmpty()) {
          // An import conflicts by URI, whatever its rows are.
          return Filter.all();
        }
        if (read.readsWrittenKeys()) {
          changeSet.listWrites(table.getId()).stream()
              .flatMap(write -> write.contents().stream())
              .flatMap(content -> content.findFile().stream())
              .forEach(file -> filters.add(file.bounds().toFilter(primaryKey)));
        }
      }
    }
    return Filter.or(filters);
  }

  /** Returns a filter for the rows that {@code content} adds or deletes. */
  static Filter createWriteFilter(EntryContent content, int columnId) {
    return content instanceof EntryContent.PredicateDelete(RowPredicate predicate)
        ? predicate.filter()
        : content.getBounds().selectColumn(columnId).toFilter(List.of(columnId));
  }

  /** Returns the signature of the rows that {@code change} added or deleted. */
  public static ValueSignature computeForChange(TableChange change, int columnId) {
    ValueSignature signature = createEmpty(columnId);
    for (FileEntry entry : change.entries()) {
      Filter rows = createWriteFilter(entry.content(), columnId);
      signature = signature.union(computeForFilter(rows, columnId));
    }
    return signature;
  }

  /** {@code other} must have the same column. */
  public boolean intersects(ValueSignature other) {
    return ((bits0 & other.bits0)
            | (bits1 & other.bits1)
            | (bits2 & other.bits2)
            | (bits3 & other.bits3))
        != 0;
  }

  private static ValueSignature computeForFilter(Filter filter, int columnId) {
    if (filter instanceof Filter.Or(var operands)) {
      ValueSignature union = createEmpty(columnId);
      for (Filter operand : operands) {
        union = union.union(computeForFilter(operand, columnId));
      }
      return union;
    }
    if (filter instanceof Filter.And(var operands)) {
      for (Filter operand : operands) {
        ValueSignature signature = computeForFilter(operand, columnId);
        if (!signature.isFull()) {
          return signature;
        }
      }
    }
    if (filter instanceof Filter.Range range
        && range.columnId() == columnId
        && range.isSingleValue()) {
      int bitIndex = (Objects.hashCode(range.lower()) * 0x9E3779B9) >>> 24;
      long[] bits = new long[4];
      bits[bitIndex / Long.SIZE] = 1L << (bitIndex % Long.SIZE);
      return new ValueSignature(columnId, bits[0], bits[1], bits[2], bits[3]);
    }
    return new ValueSignature(columnId, -1, -1, -1, -1);
  }

  private static ValueSignature createEmpty(int columnId) {
    return new ValueSignature(columnId, 0, 0, 0, 0);
  }

  private boolean isFull() {
    return (bits0 & bits1 & bits2 & bits3) == -1;
  }

  private ValueSignature union(ValueSignature other) {
    return new ValueSignature(
        columnId,
        bits0 | other.bits0,
        bits1 | other.bits1,
        bits2 | other.bits2,
        bits3 | other.bits3);
  }
}
