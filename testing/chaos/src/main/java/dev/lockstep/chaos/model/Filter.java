package dev.lockstep.chaos.model;

import java.util.Locale;

/** The predicate {@code column BETWEEN min AND max}. */
public record Filter(Column column, long min, long max) {
  public static final Filter ALL = new Filter(Column.ID, 0, Long.MAX_VALUE);

  /** A column that predicates use. {@code NOTE} is nullable. */
  public enum Column {
    ID,
    BUCKET,
    NOTE
  }

  public static Filter forValue(Column column, long value) {
    return new Filter(column, value, value);
  }

  public boolean matches(Row row) {
    Long value =
        switch (column) {
          case ID -> Long.valueOf(row.id());
          case BUCKET -> Long.valueOf(row.bucket());
          case NOTE -> row.note();
        };
    return value != null && value >= min && value <= max;
  }

  public String toSql() {
    if (equals(ALL)) {
      return "true";
    }
    String name = column.name().toLowerCase(Locale.ROOT);
    return min == max ? name + " = " + min : name + " BETWEEN " + min + " AND " + max;
  }
}
