package dev.lockstep.duckdb.child;

import static java.util.Objects.requireNonNull;

import dev.lockstep.duckdb.protocol.VectorLayout;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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

/** The table function through which DuckDB reads a row source of the node. */
final class RowSourceFunction
    implements DuckDBTableFunction<RowSourceFunction.Source, SourceReader, Object> {
  record Source(long executionId, int index, List<Column> columns) {}

  private final Map<Long, Response> responsesByExecutionId = new ConcurrentHashMap<>();

  void register(Connection connection) throws SQLException {
    try (DuckDBTableFunctionBuilder builder = DuckDBFunctions.tableFunction()) {
      builder
          .withName(VectorLayout.FUNCTION_NAME)
          .withParameters(
              DuckDBColumnType.BIGINT,
              DuckDBColumnType.INTEGER,
              DuckDBColumnType.BIGINT,
              DuckDBColumnType.VARCHAR)
          .withProjectionPushdown()
          .withFunction(this)
          .register(connection);
    }
  }

  void addResponse(long executionId, Response response) {
    responsesByExecutionId.put(executionId, response);
  }

  void removeResponse(long executionId, Response response) {
    responsesByExecutionId.remove(executionId, response);
  }

  @Override
  public Source bind(DuckDBTableFunctionBindInfo info) {
    List<Column> columns = VectorLayout.parseColumns(info.getParameter(3).getString());
    columns.forEach(column -> addColumn(info, column.name(), column.type()));
    info.setCardinality(info.getParameter(2).getLong(), false);
    return new Source(info.getParameter(0).getLong(), info.getParameter(1).getInt(), columns);
  }

  private static void addColumn(DuckDBTableFunctionBindInfo info, String name, ColumnType type) {
    switch (type.kind()) {
      case TIMESTAMPTZ -> info.addResultColumn(name, DuckDBColumnType.TIMESTAMP_WITH_TIME_ZONE);
      case DECIMAL -> {
        try (DuckDBLogicalType decimal =
            DuckDBLogicalType.decimal(type.precision(), type.scale())) {
          info.addResultColumn(name, decimal);
        } catch (SQLException e) {
          throw new IllegalStateException("DuckDB refuses type=" + type, e);
        }
      }
      default ->
          info.addResultColumn(
              name,
              VectorLayout.isText(type)
                  ? DuckDBColumnType.VARCHAR
                  : DuckDBColumnType.valueOf(type.kind().name()));
    }
  }

  @Override
  public SourceReader init(DuckDBTableFunctionInitInfo info) {
    info.setMaxThreads(1);
    Source source = info.getBindData();
    return new SourceReader(
        requireNonNull(responsesByExecutionId.get(source.executionId()), "the request has ended"),
        source,
        LongStream.range(0, info.getColumnCount())
            .mapToObj(i -> Math.toIntExact(info.getColumnIndex(i)))
            .toList());
  }

  @Override
  public long apply(DuckDBTableFunctionCallInfo info, DuckDBDataChunkWriter output)
      throws IOException {
    return info.<SourceReader>getInitData().readChunk(output);
  }
}
