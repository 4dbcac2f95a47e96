package dev.lockstep.duckdb.child;

import static dev.lockstep.duckdb.child.DriverInternals.getField;
import static dev.lockstep.duckdb.child.DriverInternals.getMethod;
import static dev.lockstep.duckdb.child.DriverInternals.readField;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.duckdb.DuckDBArray;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBResultSet;
import org.duckdb.DuckDBStruct;
import org.jspecify.annotations.Nullable;

/**
 * One value in a private vector of the JDBC driver. The driver's public methods return nested
 * timestamps as {@link java.sql.Timestamp}, which changes infinite values and those before 1583.
 */
record DriverValue(Object vector, int index) {
  private static final Field CHUNK = getField(DuckDBResultSet.class, "currentChunk");
  private static final Field ROW_NUMBER = getField(DuckDBResultSet.class, "chunkIdx");
  private static final Field ELEMENTS = getField(DuckDBArray.class, "vector");
  private static final Field ELEMENT_OFFSET = getField(DuckDBArray.class, "offset");
  private static final Field ELEMENT_COUNT = getField(DuckDBArray.class, "length");
  private static final Field FIELDS = getField(DuckDBStruct.class, "values");
  private static final Field FIELD_OFFSET = getField(DuckDBStruct.class, "offset");
  private static final Field TYPE = getField(ELEMENTS.getType(), "duckdb_type");
  private static final Field OBJECTS = getField(ELEMENTS.getType(), "varlen_data");
  private static final Method IS_NULL = getMethod(ELEMENTS.getType(), "isNull", int.class);
  private static final Method GET_LONG =
      getMethod(ELEMENTS.getType(), "getLongFromConstlen", int.class);
  private static final Method GET_OBJECT = getMethod(ELEMENTS.getType(), "getObject", int.class);

  static DriverValue ofCurrentRow(ResultSet resultSet, int columnIndex) {
    return new DriverValue(
        ((Object[]) readField(CHUNK, resultSet))[columnIndex],
        (int) readField(ROW_NUMBER, resultSet) - 1);
  }

  DuckDBColumnType getType() {
    return (DuckDBColumnType) readField(TYPE, vector);
  }

  boolean isNull() throws SQLException {
    return (boolean) requireNonNull(invokeMethod(IS_NULL));
  }

  long getLong() throws SQLException {
    return (long) requireNonNull(invokeMethod(GET_LONG));
  }

  @Nullable Object getObject() throws SQLException {
    return invokeMethod(GET_OBJECT);
  }

  /** Returns the elements of a list, the entries of a map, or the fields of a struct or union. */
  List<DriverValue> listChildren() {
    Object container = ((Object[]) readField(OBJECTS, vector))[index];
    if (container instanceof DuckDBStruct) {
      int offset = (int) readField(FIELD_OFFSET, container);
      return Stream.of((Object[]) readField(FIELDS, container))
          .map(field -> new DriverValue(field, offset))
          .toList();
    }
    Object elements = readField(ELEMENTS, container);
    int offset = (int) readField(ELEMENT_OFFSET, container);
    int count = (int) readField(ELEMENT_COUNT, container);
    // A view, so that the caller can refuse a huge list before it takes any memory.
    return Lists.transform(
        ContiguousSet.closedOpen(offset, offset + count).asList(),
        i -> new DriverValue(elements, i));
  }

  private @Nullable Object invokeMethod(Method method) throws SQLException {
    try {
      return method.invoke(vector, index);
    } catch (ReflectiveOperationException e) {
      throw new SQLException("the driver cannot read a value of type=" + getType(), e);
    }
  }
}
