package dev.lockstep.duckdb;

import static java.util.Objects.requireNonNull;

import dev.lockstep.format.schema.Column;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBTableFunction;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionBuilder;
import org.duckdb.DuckDBTableFunctionCallInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;

/** The table function through which DuckDB reads a {@link RowSource}. */
final class RowSourceFunction
    implements DuckDBTableFunction<RowSourceFunction.Registration, RowSource.Cursor, Object> {
  private static final String NAME = ErrorTranslator.INTERNAL_PREFIX + "rows";

  record Registration(RowSource source, Execution execution) {}

  private final Map<Long, Registration> registrations = new ConcurrentHashMap<>();
  private final AtomicLong lastId = new AtomicLong();

  void register(Connection connection) throws SQLException {
    try (DuckDBTableFunctionBuilder builder = DuckDBFunctions.tableFunction()) {
      builder
          .withName(NAME)
          .withParameter(DuckDBColumnType.BIGINT)
          .withFunction(this)
          .register(connection);
    }
  }

  String add(RowSource source, Execution execution) {
    long id = lastId.incrementAndGet();
    registrations.put(id, new Registration(source, execution));
    execution.register(() -> registrations.remove(id));
    return NAME + "(" + id + ")";
  }

  @Override
  public Registration bind(DuckDBTableFunctionBindInfo info) {
    Registration registration =
        requireNonNull(
            registrations.get(info.getParameter(0).getLong()), "the statement has ended");
    registration.source().columns().forEach(column -> addColumn(info, column));
    info.setCardinality(registration.source().estimatedRowCount(), false);
    return registration;
  }

  private static void addColumn(DuckDBTableFunctionBindInfo info, Column column) {
    switch (column.type().kind()) {
      case TIMESTAMPTZ ->
          info.addResultColumn(column.name(), DuckDBColumnType.TIMESTAMP_WITH_TIME_ZONE);
      case DECIMAL -> {
        try (DuckDBLogicalType type =
            DuckDBLogicalType.decimal(column.type().precision(), column.type().scale())) {
          info.addResultColumn(column.name(), type);
        } catch (SQLException e) {
          throw new IllegalStateException("DuckDB refuses type=" + column.type(), e);
        }
      }
      default ->
          info.addResultColumn(
              column.name(), DuckDBColumnType.valueOf(column.type().kind().name()));
    }
  }

  @Override
  public RowSource.Cursor init(DuckDBTableFunctionInitInfo info) {
    info.setMaxThreads(1);
    return info.<Registration>getBindData().source().opener().get();
  }

  @Override
  public long apply(DuckDBTableFunctionCallInfo info, DuckDBDataChunkWriter output) {
    RowSource.Cursor cursor = info.getInitData();
    List<VectorWriter> vectors =
        LongStream.range(0, output.columnCount())
            .mapToObj(output::vector)
            .map(VectorWriter::new)
            .toList();
    try {
      return cursor.writeRows(vectors, Math.toIntExact(output.capacity()));
    } catch (RuntimeException e) {
      // DuckDB would keep only the message of the exception, not its error code.
      info.<Registration>getBindData().execution().abort(e);
      throw e;
    }
  }
}
