package dev.lockstep.postgres.session;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.input.MemoryRows;
import dev.lockstep.transaction.Operation;
import dev.lockstep.transaction.RowInput;
import dev.lockstep.transaction.sql.DmlStatement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Executes in order, and without DuckDB, the rows of an INSERT whose ON CONFLICT clause is absent,
 * does nothing, or only copies columns from {@code excluded}.
 */
final class DirectBatch {
  /** Java's equality of their values differs from that of SQL. */
  private static final Set<TypeKind> UNSUPPORTED_KEY_KINDS =
      Set.of(TypeKind.FLOAT, TypeKind.DOUBLE, TypeKind.DECIMAL, TypeKind.BLOB, TypeKind.JSON);

  /** The rows to write, and the indexes of the executions with a row count of 0. */
  private record Resolution(List<@Nullable Object[]> rows, BitSet skippedIndexes) {}

  private final StoredRows storedRows;
  private final DmlStatement.Insert insert;
  private final TableSchema schema;
  private final List<Integer> keyIndexes;
  private final List<Integer> copiedIndexes;

  DirectBatch(StoredRows storedRows, InsertTemplate template, DmlStatement.Insert insert) {
    this.storedRows = storedRows;
    this.insert = insert;
    this.schema = storedRows.table().getSchema();
    this.keyIndexes = storedRows.listKeyIndexes();
    this.copiedIndexes = ParameterRows.findIndexes(schema, template.copiedColumns());
  }

  /**
   * Applies {@code rows} and returns the indexes of the skipped ones, or applies nothing and
   * returns empty if SQL must decide their effect or their error.
   */
  Optional<BitSet> applyRows(List<@Nullable Object[]> rows) {
    Optional<Resolution> resolution = resolveRows(rows);
    resolution
        .map(Resolution::rows)
        .filter(written -> !written.isEmpty())
        .ifPresent(this::writeRows);
    return resolution.map(Resolution::skippedIndexes);
  }

  private void writeRows(List<@Nullable Object[]> rows) {
    RowInput input =
        RowInput.of(MemoryRows.of(Lists.transform(schema.columns(), Column::name), rows));
    storedRows
        .transaction()
        .apply(
            schema.hasPrimaryKey()
                ? new Operation.Upsert(insert.target().table(), input)
                : new Operation.Append(insert.target().table(), input),
            storedRows.context().cancellation());
  }

  private Optional<Resolution> resolveRows(List<@Nullable Object[]> rows) {
    // SQL reports which rows a MAX FUTURE skips.
    if (!hasSupportedClause() || schema.findMaxFuture().isPresent()) {
      return Optional.empty();
    }
    if (!schema.hasPrimaryKey() || (replacesWholeRow() && !schema.hasLatestBy())) {
      return Optional.of(new Resolution(rows, new BitSet()));
    }
    if (schema.getKeyColumns().stream()
        .anyMatch(column -> UNSUPPORTED_KEY_KINDS.contains(column.type().kind()))) {
      return Optional.empty();
    }
    Set<List<Object>> keys = new LinkedHashSet<>(Lists.transform(rows, this::getKey));
    return storedRows
        .readRows(keys, this::needsStoredColumn)
        .filter(
            stored ->
                stored.values().stream()
                    .allMatch(row -> ParameterRows.hasStorableValues(row, schema)))
        .flatMap(stored -> resolveConflicts(rows, stored));
  }

  private boolean needsStoredColumn(int index) {
    return !copiedIndexes.isEmpty()
        && (!copiedIndexes.contains(index)
            || schema.findLatestByColumn().equals(Optional.of(schema.columns().get(index))));
  }

  private boolean hasSupportedClause() {
    DmlStatement.OnConflict onConflict = insert.onConflict();
    return onConflict == null
        || (schema.hasPrimaryKey()
            && !Identifiers.normalize(insert.target().getVisibleName()).equals("excluded")
            && (onConflict.keyColumns().isEmpty()
                || Set.copyOf(keyIndexes)
                    .equals(Set.copyOf(ParameterRows.findIndexes(schema, onConflict.keyColumns()))))
            && (onConflict.action() instanceof DmlStatement.DoNothing || !copiedIndexes.isEmpty()));
  }

  private boolean replacesWholeRow() {
    return !copiedIndexes.isEmpty()
        && IntStream.range(0, schema.columns().size())
            .allMatch(index -> keyIndexes.contains(index) || copiedIndexes.contains(index));
  }

  /** Returns empty for a duplicate key without ON CONFLICT. */
  private Optional<Resolution> resolveConflicts(
      List<@Nullable Object[]> rows, Map<List<Object>, @Nullable Object[]> rowsByKey) {
    // A written key is a read by itself.
    Set<List<Object>> unwrittenKeys = new LinkedHashSet<>(rowsByKey.keySet());
    List<@Nullable Object[]> writtenRows = new ArrayList<>();
    BitSet skippedIndexes = new BitSet();
    for (int index = 0; index < rows.size(); index++) {
      @Nullable Object[] row = rows.get(index);
      List<Object> key = getKey(row);
      @Nullable Object[] current = rowsByKey.get(key);
      if (current != null && insert.onConflict() == null) {
        return Optional.empty();
      }
      if (current != null && copiedIndexes.isEmpty()) {
        skippedIndexes.set(index);
        continue;
      }
      @Nullable Object[] updated = current == null ? row : copyColumns(row, current);
      if (current != null && isLate(updated, current)) {
        // The upsert ignores it, with the same conflicts as any other row.
        skippedIndexes.set(index);
      } else {
        rowsByKey.put(key, updated);
      }
      writtenRows.add(updated);
      unwrittenKeys.remove(key);
    }
    storedRows.recordReads(unwrittenKeys);
    return Optional.of(new Resolution(writtenRows, skippedIndexes));
  }

  private @Nullable Object[] copyColumns(@Nullable Object[] source, @Nullable Object[] target) {
    @Nullable Object[] updated = target.clone();
    copiedIndexes.forEach(index -> updated[index] = source[index]);
    return updated;
  }

  private boolean isLate(@Nullable Object[] row, @Nullable Object[] current) {
    Column column = schema.findLatestByColumn().orElse(null);
    if (column == null) {
      return false;
    }
    int index = schema.columns().indexOf(column);
    return Value.of(column.type(), requireNonNull(row[index]))
            .compareTo(Value.of(column.type(), requireNonNull(current[index])))
        < 0;
  }

  private List<Object> getKey(@Nullable Object[] row) {
    return StoredRows.selectKey(row, keyIndexes);
  }
}
