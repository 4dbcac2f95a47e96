package dev.lockstep.query.hot;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.query.duckdb.SqlLiterals;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;

/** The rows that an in-memory table holds: all, or those from some time or number on. */
sealed interface Region {

  record WholeTable() implements Region {}

  record Since(Column column, Value start) implements Region {}

  /** Returns the smallest region that covers {@code filter}. */
  static Region findCovering(TableSchema schema, Filter filter) {
    Bounds envelope = filter.getEnvelope();
    List<Column> columns =
        ImmutableList.copyOf(Iterables.concat(schema.getSortColumns(), schema.columns()));
    for (Set<TypeKind> kinds :
        List.of(
            Set.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ),
            Set.of(TypeKind.INTEGER, TypeKind.BIGINT))) {
      for (Column column : columns) {
        ColumnBounds bounds = envelope.columns().get(column.id());
        // An integer with only a lower bound is likely to be a time or a serial number.
        if (kinds.contains(column.type().kind())
            && bounds != null
            && !bounds.hasNulls()
            && bounds.min() != null
            && (kinds.contains(TypeKind.DATE) || bounds.max() == null)
            && Value.ofLong(bounds.min().toLong()).equals(bounds.min())) {
          return new Since(column, bounds.min());
        }
      }
    }
    return new WholeTable();
  }

  default boolean covers(Filter filter) {
    return !(this instanceof Since(Column column, Value start))
        || !(filter.mayOverlap(new Filter.IsNull(column.id()))
            || filter.mayOverlap(new Filter.Range(column.id(), null, false, start, false)));
  }

  default Filter toFilter() {
    return this instanceof Since(Column column, Value start)
        ? new Filter.Range(column.id(), start, true, null, false)
        : Filter.all();
  }

  /** Returns the exact condition, over physical names. */
  default String toSql() {
    if (!(this instanceof Since(Column column, Value start))) {
      return "true";
    }
    Object value =
        switch (column.type().kind()) {
          case DATE -> LocalDate.ofEpochDay(start.toLong());
          case TIMESTAMP -> Timestamps.toLocalDateTime(start.toLong());
          case TIMESTAMPTZ -> Timestamps.toInstant(start.toLong());
          default -> start.toLong();
        };
    return column.getPhysicalName() + " >= " + SqlLiterals.render(value);
  }
}
