package dev.lockstep.sql.postgres.scope;

import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.parser.Cursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * A select item that has COLUMNS or {@code (value).*}. It is translated once for each of those
 * columns, whose types can differ.
 */
public final class ItemExpansion {
  private record Source(List<Expression> columns, int endPosition) {}

  private final Cursor cursor;
  private final Map<Integer, Source> sourcesByPosition = new HashMap<>();
  private List<Expression> columns = List.of();
  private String sourceSql = "";
  private int itemStart;
  private int index;

  public ItemExpansion(Cursor cursor) {
    this.cursor = cursor;
  }

  /** Reads the item at the cursor with {@code reader}, once for each column or else just once. */
  public List<Expression> readValues(Scope scope, Supplier<Expression> reader) {
    itemStart = cursor.getPosition();
    List<Expression> values = new ArrayList<>();
    scope.setItemExpansion(this);
    do {
      cursor.setPosition(itemStart);
      index = values.size();
      values.add(reader.get());
    } while (values.size() < columns.size());
    scope.setItemExpansion(null);
    return values;
  }

  public boolean startsAt(int position) {
    return position == itemStart;
  }

  /** Returns the current one of the columns that {@code reader} reads at the cursor. */
  public Expression readColumn(Supplier<List<Expression>> reader) {
    int start = cursor.getPosition();
    Source source = sourcesByPosition.get(start);
    if (source == null) {
      source = new Source(reader.get(), cursor.getPosition());
      sourcesByPosition.put(start, source);
      if (columns.isEmpty()) {
        columns = source.columns();
        sourceSql = cursor.copyFrom(start);
      } else if (!sourceSql.equals(cursor.copyFrom(start))
          || columns.size() != source.columns().size()) {
        throw DialectException.createUnsupported(
            "an expression with different COLUMNS", "name the columns");
      }
    }
    cursor.setPosition(source.endPosition());
    return source.columns().get(index);
  }

  /** Returns the columns, or none if the item has no such syntax. */
  public List<Expression> getColumns() {
    return columns;
  }

  public String getSourceSql() {
    return sourceSql;
  }
}
