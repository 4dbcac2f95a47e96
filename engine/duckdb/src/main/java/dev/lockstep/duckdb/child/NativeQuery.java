package dev.lockstep.duckdb.child;

import static dev.lockstep.duckdb.child.DriverInternals.getMethod;
import static dev.lockstep.duckdb.child.DriverInternals.getNativeMethod;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.duckdb.DuckDBBindings;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBPreparedStatement;
import org.duckdb.DuckDBResultSet;
import org.duckdb.DuckDBResultSetMetaData;
import org.duckdb.StatementReturnType;
import org.jspecify.annotations.Nullable;

/**
 * Starts a query with the native calls of the driver's {@code executeQuery}. If a streamed query
 * fails before its first batch, that method frees the result, which holds the cause, and reports
 * "Invalid result set". See journal/bugs/spill-limit-refused-late.md.
 */
final class NativeQuery {
  private static final Method SUBMIT_QUERY =
      getNativeMethod("duckdb_jdbc_pending_query", ByteBuffer.class, byte[].class);
  private static final Method EXECUTE_PENDING =
      getNativeMethod("duckdb_jdbc_execute_pending", ByteBuffer.class);
  private static final Method RELEASE_PENDING =
      getNativeMethod("duckdb_jdbc_release_pending", ByteBuffer.class);
  private static final Method READ_METADATA =
      getNativeMethod("duckdb_jdbc_query_result_meta", ByteBuffer.class);
  private static final Method FREE_RESULT =
      getNativeMethod("duckdb_jdbc_free_result", ByteBuffer.class);
  private static final Method READ_ERROR =
      getMethod(DuckDBBindings.class, "duckdb_result_error", ByteBuffer.class);

  /** Of {@code internal_data}, the last field of the C API's {@code duckdb_result}. */
  private static final int INTERNAL_DATA_OFFSET = 40;

  private NativeQuery() {}

  /** Only the calling thread may use {@code connection}, and it must close the result first. */
  static ResultSet startQuery(DuckDBConnection connection, String sql) throws SQLException {
    DuckDBPreparedStatement statement = new DuckDBPreparedStatement(connection);
    statement.closeOnCompletion();
    Object pending =
        requireNonNull(
            invokeMethod(SUBMIT_QUERY, DriverInternals.getHandle(connection), sql.getBytes(UTF_8)));
    ByteBuffer result;
    try {
      result = (ByteBuffer) requireNonNull(invokeMethod(EXECUTE_PENDING, pending));
    } finally {
      invokeMethod(RELEASE_PENDING, pending);
    }
    try {
      return new DuckDBResultSet(connection, statement, readMetadata(result), result);
    } catch (SQLException | RuntimeException e) {
      invokeMethod(FREE_RESULT, result);
      throw e;
    }
  }

  private static DuckDBResultSetMetaData readMetadata(ByteBuffer result) throws SQLException {
    DuckDBResultSetMetaData metadata;
    try {
      metadata = (DuckDBResultSetMetaData) requireNonNull(invokeMethod(READ_METADATA, result));
    } catch (SQLException e) {
      byte[] cause = readError(result);
      throw cause == null ? e : new SQLException(new String(cause, UTF_8), e);
    }
    if (metadata.getReturnType() != StatementReturnType.QUERY_RESULT) {
      throw new SQLException("sql is not a query: return_type=" + metadata.getReturnType());
    }
    return metadata;
  }

  /**
   * The driver's result and the C API's {@code internal_data} start with the same two pointers, to
   * a materialized result and to a stream. {@code duckdb_result_error} reads no other field.
   */
  private static byte @Nullable [] readError(ByteBuffer result) throws SQLException {
    ByteBuffer wrapper =
        ByteBuffer.allocateDirect(INTERNAL_DATA_OFFSET + Long.BYTES)
            .order(ByteOrder.nativeOrder())
            .putLong(INTERNAL_DATA_OFFSET, MemorySegment.ofBuffer(result).address());
    return (byte[]) invokeMethod(READ_ERROR, wrapper);
  }

  @CanIgnoreReturnValue
  private static @Nullable Object invokeMethod(Method method, Object... arguments)
      throws SQLException {
    try {
      return method.invoke(null, arguments);
    } catch (InvocationTargetException e) {
      Throwable cause = requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, SQLException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IllegalStateException("method=" + method + " failed", cause);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot call method=" + method, e);
    }
  }
}
