package dev.lockstep.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.staging.RowReader;
import dev.lockstep.staging.RowSource;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;

/** One small table in every input format. */
final class TestInput {
  static final TableSchema SCHEMA =
      createSchema("id BIGINT", "name VARCHAR", "price DECIMAL", "day DATE");
  static final List<List<Object>> ROWS =
      List.of(
          Arrays.asList(1L, "Zoë, \"Z\"", new BigDecimal("1234.50"), LocalDate.of(2027, 1, 7)),
          Arrays.asList(2L, null, null, LocalDate.of(2027, 1, 13)));
  static final String CSV =
      "id,name,price,day\n1,\"Zoë, \"\"Z\"\"\",1234.50,2027-01-07\n2,,,2027-01-13\n";
  static final String NDJSON =
      "{\"id\":1,\"name\":\"Zoë, \\\"Z\\\"\",\"price\":1234.5,\"day\":\"2027-01-07\"}\n{\"DAY\":\"2027-01-13\",\"id\":2}\n";

  private TestInput() {}

  static ColumnType parseType(String name) {
    return switch (name) {
      case "DECIMAL" -> ColumnType.ofDecimal(20, 2);
      case "DECIMAL(12,2)" -> ColumnType.ofDecimal(12, 2);
      default -> ColumnType.of(TypeKind.valueOf(name));
    };
  }

  static TableSchema createSchema(String... definitions) {
    List<Column> columns = new ArrayList<>();
    for (String definition : definitions) {
      List<String> parts = Splitter.on(' ').splitToList(definition);
      columns.add(new Column(columns.size() + 1, parts.get(0), parseType(parts.get(1)), true));
    }
    return TableSchema.create(columns, List.of(), List.of());
  }

  /** The first column is the primary key. */
  static TableSchema createKeyedSchema(String... definitions) {
    List<Column> columns = new ArrayList<>(createSchema(definitions).columns());
    Column key = columns.getFirst();
    columns.set(0, new Column(key.id(), key.name(), key.type(), false));
    return TableSchema.create(columns, List.of(key.id()), List.of());
  }

  static List<List<Object>> readRows(RowSource source, TableSchema schema) {
    List<List<Object>> rows = new ArrayList<>();
    try (RowReader reader = source.openReader(schema)) {
      for (Object[] row = reader.readRow(); row != null; row = reader.readRow()) {
        rows.add(Arrays.asList(row));
      }
    }
    return rows;
  }

  static HashCode computeFingerprint(RowSource source) {
    Hasher hasher = Hashing.sha256().newHasher();
    source.updateFingerprint(hasher);
    return hasher.hash();
  }

  static byte[] compress(byte[] content) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (OutputStream gzip = new GZIPOutputStream(output)) {
      gzip.write(content);
    }
    return output.toByteArray();
  }

  static byte[] encodeTable(InputFormat format, Path directory) throws Exception {
    return switch (format) {
      case CSV -> CSV.getBytes(UTF_8);
      case NDJSON -> NDJSON.getBytes(UTF_8);
      case ARROW -> encodeArrow(ROWS.size());
      case PARQUET ->
          Files.readAllBytes(
              writeParquet(
                  directory,
                  "FROM (VALUES (1, 'Zoë, \"Z\"', 1234.5, DATE '2027-01-07'), (2, NULL, NULL, DATE '2027-01-13')) t(ID, name, price, day)"));
    };
  }

  static Path writeParquet(Path directory, String query) throws SQLException {
    return writeParquet(directory, query, "");
  }

  static Path writeParquet(Path directory, String query, String extraOptions) throws SQLException {
    Path file = directory.resolve("written.parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("SET autoinstall_known_extensions = false");
      statement.execute(
          "COPY (%s) TO '%s' (FORMAT parquet%s)".formatted(query, file, extraOptions));
    }
    return file;
  }

  static byte[] encodeArrow(int batchSize) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (BufferAllocator allocator = new RootAllocator();
        BigIntVector ids = new BigIntVector("id", allocator);
        VarCharVector names = new VarCharVector("Name", allocator);
        Float8Vector prices = new Float8Vector("price", allocator);
        DateDayVector days = new DateDayVector("day", allocator);
        VectorSchemaRoot batch = VectorSchemaRoot.of(ids, names, prices, days);
        ArrowStreamWriter writer = new ArrowStreamWriter(batch, null, output)) {
      for (List<List<Object>> rows : Lists.partition(ROWS, batchSize)) {
        batch.allocateNew();
        for (int i = 0; i < rows.size(); i++) {
          List<Object> row = rows.get(i);
          ids.setSafe(i, (Long) row.get(0));
          days.setSafe(i, (int) ((LocalDate) row.get(3)).toEpochDay());
          if (row.get(1) instanceof String name) {
            names.setSafe(i, name.getBytes(UTF_8));
            prices.setSafe(i, ((BigDecimal) row.get(2)).doubleValue());
          }
        }
        batch.setRowCount(rows.size());
        writer.writeBatch();
      }
    }
    return output.toByteArray();
  }
}
