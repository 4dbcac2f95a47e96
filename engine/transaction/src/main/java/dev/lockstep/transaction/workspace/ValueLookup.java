package dev.lockstep.transaction.workspace;

import static dev.lockstep.transaction.sql.SqlText.joinColumns;
import static dev.lockstep.transaction.sql.SqlText.listPhysicalNames;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.sql.filter.FilterSql;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A read of the rows of {@code table} that satisfy {@code condition}, and equal a row of {@code
 * relation} on {@code columns}. See journal/dml-read-sets.md.
 */
record ValueLookup(BoundTable table, String relation, List<Column> columns, Filter condition) {
  /** Omits the values whose row has one of {@code keys}, if {@code columns} identify that row. */
  ValueLookup omitKeys(String keys) {
    List<Column> keyColumns = table.schema().getKeyColumns();
    if (keyColumns.isEmpty() || !columns.containsAll(keyColumns)) {
      return this;
    }
    return new ValueLookup(
        table,
        "(FROM %s ANTI JOIN %s USING (%s))"
            .formatted(relation, keys, listPhysicalNames(keyColumns)),
        columns,
        condition);
  }

  /** Values that are too many for a filter go to the exact check as hashes, if they fit. */
  void recordRead(InternalSession session, ReadTracker reads) {
    ValueFilters.Result values = ValueFilters.computeFilter(session, relation, columns);
    RowPredicate predicate =
        FilterSql.createCoveringPredicate(
            Filter.and(List.of(condition, values.filter())), table.schema());
    reads.recordRead(table, values.isExact() ? predicate : addHashes(session, reads, predicate));
  }

  private RowPredicate addHashes(InternalSession session, ReadTracker reads, RowPredicate range) {
    // A hash depends on the type, which a later commit can widen.
    String hash =
        "hash(%s)"
            .formatted(
                joinColumns(
                    columns,
                    column ->
                        "TRY_CAST(%s AS %s)".formatted(column.getPhysicalName(), column.type())));
    List<?> hashes =
        session
            .query(
                "SELECT DISTINCT %s::VARCHAR FROM %s LIMIT %d"
                    .formatted(hash, relation, ReadTracker.MAX_HASH_COUNT + 1))
            .readAllRows()
            .stream()
            .map(List::getFirst)
            .toList();
    if (!reads.tryReserveHashes(hashes.size())) {
      return range;
    }
    Map<Integer, ColumnType> types = new HashMap<>(range.columnTypes());
    columns.forEach(column -> types.put(column.id(), column.type()));
    return new RowPredicate(
        range.filter(),
        types,
        new RowPredicate.TransientSql(
            "%s IN (SELECT unnest('%s'::UBIGINT[]))".formatted(hash, hashes)));
  }
}
