package dev.lockstep.duckdb.child;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import org.duckdb.DuckDBConnection;

/** Access to private members of the JDBC driver. */
final class DriverInternals {
  private static final Field CONNECTION_HANDLE = getField(DuckDBConnection.class, "connRef");
  private static final Class<?> NATIVE_CLASS =
      requireNonNull(Class.forName(DuckDBConnection.class.getModule(), "org.duckdb.DuckDBNative"));
  private static final Method INTERRUPT =
      getMethod(NATIVE_CLASS, "duckdb_jdbc_interrupt", ByteBuffer.class);

  private DriverInternals() {}

  /** The driver's own {@code cancel} does nothing once a result has started to stream. */
  static void interruptConnection(DuckDBConnection connection) {
    try {
      INTERRUPT.invoke(null, readField(CONNECTION_HANDLE, connection));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot call method=" + INTERRUPT, e);
    }
  }

  static Object readField(Field field, Object target) {
    try {
      return requireNonNull(field.get(target));
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read field=" + field, e);
    }
  }

  static Field getField(Class<?> type, String name) {
    try {
      Field field = type.getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException e) {
      throw new LinkageError("the DuckDB driver lacks field=" + name, e);
    }
  }

  static Method getMethod(Class<?> type, String name, Class<?>... parameterTypes) {
    try {
      Method method = type.getDeclaredMethod(name, parameterTypes);
      method.setAccessible(true);
      return method;
    } catch (NoSuchMethodException e) {
      throw new LinkageError("the DuckDB driver lacks method=" + name, e);
    }
  }
}
