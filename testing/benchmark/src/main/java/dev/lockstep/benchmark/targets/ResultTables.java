package dev.lockstep.benchmark.targets;

import static java.util.Objects.requireNonNull;

import dev.lockstep.benchmark.data.ResultTable;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamReader;

/** Reads JDBC and Arrow results. */
final class ResultTables {
  private ResultTables() {}

  static ResultTable readResultSet(ResultSet resultSet) throws SQLException {
    int columnCount = resultSet.getMetaData().getColumnCount();
    List<List<Object>> rows = new ArrayList<>();
    while (resultSet.next()) {
      List<Object> row = new ArrayList<>();
      for (int column = 1; column <= columnCount; column++) {
        Object value = Objects.requireNonNullElse(resultSet.getObject(column), ResultTable.NULL);
        row.add(
            value instanceof Timestamp
                ? requireNonNull(resultSet.getObject(column, LocalDateTime.class))
                : value);
      }
      rows.add(row);
    }
    return new ResultTable(rows);
  }

  static ResultTable readArrowStream(byte[] stream, BufferAllocator allocator) {
    List<List<Object>> rows = new ArrayList<>();
    try (ArrowStreamReader reader =
        new ArrowStreamReader(new ByteArrayInputStream(stream), allocator)) {
      while (reader.loadNextBatch()) {
        VectorSchemaRoot batch = reader.getVectorSchemaRoot();
        IntStream.range(0, batch.getRowCount())
            .forEach(
                index ->
                    rows.add(
                        batch.getFieldVectors().stream()
                            .map(vector -> getValue(vector, index))
                            .toList()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new ResultTable(rows);
  }

  private static Object getValue(FieldVector vector, int index) {
    if (vector.isNull(index)) {
      return ResultTable.NULL;
    }
    return vector instanceof DateDayVector dates
        ? LocalDate.ofEpochDay(dates.get(index))
        : requireNonNull(vector.getObject(index));
  }
}
