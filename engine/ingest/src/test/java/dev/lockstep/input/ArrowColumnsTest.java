package dev.lockstep.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.arrow.ArrowCursor;
import dev.lockstep.input.reader.NamedRow;
import dev.lockstep.input.reader.RowFingerprint;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.write.ColumnBuffer;
import dev.lockstep.parquet.write.ParquetEncoder;
import dev.lockstep.staging.RowSource;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.duckdb.DuckDBResultSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the copies and hashes of whole vectors with those of single values. */
class ArrowColumnsTest {
  private static final int ROW_COUNT = 5_000;

  private Connection connection;
  private Statement duckDb;

  @BeforeEach
  void openDuckDb() throws SQLException {
    connection = DriverManager.getConnection("jdbc:duckdb:");
    duckDb = connection.createStatement();
    duckDb.execute("SET autoinstall_known_extensions = false");
  }

  @AfterEach
  void closeDuckDb() throws SQLException {
    connection.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          i % 3 = 0; BOOLEAN
          (i % 200 - 100)::TINYINT; SMALLINT
          (i - 2500)::SMALLINT; INTEGER
          (i - 2500)::INTEGER; BIGINT
          i - 2500; SMALLINT
          (i * 858993)::UINTEGER; BIGINT
          ['-0.0', 'nan', '-nan', '-1.5'][i % 4 + 1]::FLOAT; FLOAT
          ['-0.0', 'nan', '-nan', '-1.5'][i % 4 + 1]::DOUBLE; DOUBLE
          if(i = 11, DATE 'infinity', DATE '1969-12-01' + i::INTEGER); DATE
          if(i = 11, TIMESTAMP '-infinity', make_timestamp(i - 2500)); TIMESTAMP
          make_timestamp_ns(i * 7 - 9999); TIMESTAMP
          epoch_ms(i - 2500)::TIMESTAMP_MS; TIMESTAMPTZ
          epoch_ms(1000 * (i - 2500))::TIMESTAMP_S; TIMESTAMP
          repeat('a', i % 70) || if(i % 4 = 0, 'ë', ''); VARCHAR
          unhex(repeat('ff', i % 70)); BLOB
          (i / 4)::DECIMAL(12, 2); DECIMAL(12,2)
          """)
  void copiesBatchesAsTheRowReaderConvertsThem(String expression, String type) throws Exception {
    TableSchema schema = TestInput.createSchema("v " + type);
    RowSource source = openStream(selectWithNulls(expression), 1_500);
    ParquetEncoder byRow = new ParquetEncoder(schema.columns());
    ParquetEncoder byColumn = new ParquetEncoder(schema.columns());

    byRow.writeRowGroup(TestInput.readRows(source, schema).stream().map(List::toArray).toList());
    List<ColumnBuffer> buffers = source.readBatch(schema).orElseThrow().getBuffers();
    byColumn.writeColumns(buffers);

    assertThat(buffers.getFirst().getRowCount()).isEqualTo(ROW_COUNT);
    assertThat(byColumn.finish()).isEqualTo(byRow.finish());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          32768; SMALLINT
          -2147483649; INTEGER
          make_timestamp_ns(1001); TIMESTAMP
          """)
  void refusesAKeyThatWouldChange(String expression, String type) throws Exception {
    RowSource source = openStream("SELECT %s AS v".formatted(expression), 1);

    assertThatThrownBy(() -> source.readBatch(TestInput.createKeyedSchema("v " + type)))
        .isInstanceOf(InvalidInputException.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          i % 100; (i % 100)::TINYINT
          i % 100; (i % 100)::UINTEGER
          epoch_ms(i - 2500); epoch_ms(i - 2500)::TIMESTAMP_NS
          ['a', 'a longer text'][i % 2 + 1]; ['a', 'a longer text'][i % 2 + 1]::ENUM('a longer text', 'a')
          md5(i::VARCHAR); md5(i::VARCHAR)
          i % 3 = 0; i % 3 = 0
          (i - 2500.5)::DECIMAL(9, 1); (i - 2500.5)::DECIMAL(38, 1)
          """)
  void hashesEqualValuesEquallyInAnyLayout(String expression, String other) throws Exception {
    HashCode expected = hashRows(selectWithNulls(expression), ROW_COUNT);

    assertThat(hashRows(selectWithNulls(other), 777)).isEqualTo(expected);
    duckDb.execute("SET arrow_large_buffer_size = true");
    assertThat(hashRows(selectWithNulls(other), 2_048)).isEqualTo(expected);
    duckDb.execute("SET arrow_output_version = '1.4'; SET produce_arrow_string_view = true");
    assertThat(hashRows(selectWithNulls(other), 2_048)).isEqualTo(expected);
  }

  @Test
  void hashesColumnsInAnyOrderAndLetterCase() throws Exception {
    assertThat(hashRows("SELECT 1 AS a, 'x' AS b", 1))
        .isEqualTo(hashRows("SELECT 'x' AS B, NULL::DOUBLE AS c, NULL::INT[] AS d, 1 AS A", 1));
  }

  @Test
  void tellsDifferentRowsApart() {
    Stream<String> rows =
        Stream.of(
            "(0, 'a'), (1, 'b')",
            "(1, 'b'), (0, 'a')",
            "(1, 'a'), (0, 'b')",
            "(0, 'a'), (1, 'b'), (NULL, NULL)",
            "(NULL, NULL), (0, 'a'), (1, 'b')",
            "(NULL, 'a'), (1, 'b')",
            "(0, 'ab'), (1, '')",
            "(0, 'ab'), (1, NULL)",
            "(0, 'a' || chr(0)), (1, 'b')",
            "(0, 'a'::BLOB), (1, 'b'::BLOB)",
            "(0.0, 'a'), (0.1, 'b')",
            "(0.00, 'a'), (0.01, 'b')",
            "(0.00, 'a'), (184467440737095516.17, 'b')",
            "(false, 'a'), (true, 'b')",
            "(0::DOUBLE, 'a'), (1, 'b')",
            "('-0.0'::DOUBLE, 'a'), (1, 'b')",
            "(make_timestamp(0), 'a'), (make_timestamp(-1), 'b')",
            "(make_timestamp(0), 'a'), (TIMESTAMP 'infinity', 'b')",
            "(-7046029254386353131, 'a'), (8709371129873690708, 'b')",
            "(1663341875487337577, 'a'), (0, 'b')",
            "(0, '12345678abcdefgh'), (1, 'b')",
            "(0, 'abcdefgh12345678'), (1, 'b')");

    assertThat(rows.map(values -> hashRows("FROM (VALUES %s) t(a, b)".formatted(values), 1)))
        .doesNotHaveDuplicates();
  }

  /** Stored outcomes hold this value. */
  @Test
  void keepsTheHashOfEveryKindOfValue() {
    String row =
        """
        SELECT -1 AS a, 1.5::DOUBLE AS b, -2.5::FLOAT AS c, true AS d, DATE '2027-01-07' AS e,
          make_timestamp(-1) AS f, 'a longer tëxt' AS g, 'x'::BLOB AS h, 1.50 AS i, [1] AS j
        """;

    assertThat(hashRows(row, 1).asLong()).isEqualTo(4699512749994343723L);
  }

  /** The Java client's content digest holds it. */
  @Test
  void hashesABatchInMemoryAsItsRows() throws Exception {
    try (BufferAllocator allocator = new RootAllocator();
        var rows = (DuckDBResultSet) duckDb.executeQuery(selectWithNulls("md5(i::VARCHAR)"));
        var reader = (ArrowReader) rows.arrowExportStream(allocator, ROW_COUNT)) {
      reader.loadNextBatch();
      Hasher hasher = Hashing.sha256().newHasher();
      RowFingerprint serial = new RowFingerprint(hasher);
      ArrowCursor cursor = new ArrowCursor(reader.getVectorSchemaRoot(), reader);
      for (NamedRow row = cursor.readRow(); row != null; row = cursor.readRow()) {
        serial.addRow(row);
      }
      serial.finish();

      assertThat(TestInput.computeFingerprint(ArrowBatch.of(reader.getVectorSchemaRoot())))
          .isEqualTo(hasher.hash());
    }
  }

  /** Has single NULLs, and a run of them across batches. */
  private static String selectWithNulls(String expression) {
    return "SELECT if(i %% 7 = 0 OR i BETWEEN 1400 AND 2600, NULL, %s) AS v FROM range(%d) t(i)"
        .formatted(expression, ROW_COUNT);
  }

  private HashCode hashRows(String query, int batchRowCount) {
    try {
      return TestInput.computeFingerprint(openStream(query, batchRowCount));
    } catch (SQLException | IOException e) {
      throw new AssertionError(query, e);
    }
  }

  private RowSource openStream(String query, int batchRowCount) throws SQLException, IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (BufferAllocator allocator = new RootAllocator();
        var rows = (DuckDBResultSet) duckDb.executeQuery(query);
        var reader = (ArrowReader) rows.arrowExportStream(allocator, batchRowCount);
        var writer = new ArrowStreamWriter(reader.getVectorSchemaRoot(), reader, output)) {
      while (reader.loadNextBatch()) {
        writer.writeBatch();
      }
    }
    return InputFiles.open(output.toByteArray(), InputFormat.ARROW, "input", InputOptions.DEFAULT);
  }
}
