package dev.lockstep.input;

import static dev.lockstep.input.TestInput.computeFingerprint;
import static dev.lockstep.input.TestInput.createSchema;
import static dev.lockstep.input.TestInput.readRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.staging.RowSource;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.duckdb.DuckDBResultSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Structs, lists, maps and unknown columns, with DuckDB as the independent writer. */
class NestedInputTest {
  private static final InputOptions IGNORE =
      InputOptions.parse(Map.of("unknown_columns", "ignore"));
  private static final List<InputFormat> FORMATS = List.of(InputFormat.PARQUET, InputFormat.ARROW);

  @TempDir Path directory;

  private RowSource openQuery(InputFormat format, String query) throws Exception {
    return openQuery(format, query, InputOptions.DEFAULT);
  }

  private RowSource openQuery(InputFormat format, String query, InputOptions options)
      throws Exception {
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("SET autoinstall_known_extensions = false; SET threads = 1");
      if (format == InputFormat.ARROW) {
        return InputFiles.open(exportArrow(statement, query), format, "input", options);
      }
      Path file = directory.resolve("input");
      String settings =
          format == InputFormat.PARQUET
              ? "parquet, ROW_GROUP_SIZE 2048"
              : format == InputFormat.CSV ? "csv" : "json";
      statement.execute("COPY (%s) TO '%s' (FORMAT %s)".formatted(query, file, settings));
      return InputFiles.open(
          Files.move(file, Files.createTempDirectory(directory, "export").resolve("input")),
          format,
          "input",
          options);
    }
  }

  private static byte[] exportArrow(Statement statement, String query) throws Exception {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (BufferAllocator allocator = new RootAllocator();
        ResultSet result = statement.executeQuery(query);
        ArrowReader reader =
            (ArrowReader) ((DuckDBResultSet) result).arrowExportStream(allocator, 2048);
        ArrowStreamWriter writer =
            new ArrowStreamWriter(reader.getVectorSchemaRoot(), reader, output)) {
      while (reader.loadNextBatch()) {
        writer.writeBatch();
      }
    }
    return output.toByteArray();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      {a: 9223372036854775807, b: 18446744073709551615::UBIGINT} | {"a":9223372036854775807,"b":18446744073709551615}
      [1234567890123456789012345678.0123456789::DECIMAL(38,10)] | [1234567890123456789012345678.0123456789]
      {a: 0.1::FLOAT, b: '-0.0'::DOUBLE, c: 5e-324, d: true} | {"a":0.1,"b":-0.0,"c":4.9E-324,"d":true}
      ['2027-01-07 12:30:00.123456789'::TIMESTAMP_NS] | ["2027-01-07T12:30:00.123456789"]
      ['2027-01-07 12:30:00+02'::TIMESTAMPTZ, 'infinity'] | ["2027-01-07T10:30:00Z","infinity"]
      {a: [DATE '2027-01-07', '-infinity'], b: TIME '12:30'} | {"a":["2027-01-07","-infinity"],"b":"12:30:00"}
      {a: unhex('00ff'), b: 'Zoë "Z"'} | {"a":"AP8=","b":"Zoë \\"Z\\""}
      [{a: NULL::INTEGER}, NULL] | [{"a":null},null]
      [[], NULL, [NULL], [1, 2]] | [[],null,[null],[1,2]]
      [MAP {'a': NULL, 'A': 1}, MAP {}] | [{"a":null,"A":1},{}]
      MAP {7: ['x'], -1: []} | {"7":["x"],"-1":[]}
      NULL::STRUCT(a INTEGER) |
      """)
  void loadsExactJson(String expression, String expectedJson) throws Exception {
    for (InputFormat format : FORMATS) {
      assertThat(
              readRows(openQuery(format, "SELECT " + expression + " AS v"), createSchema("v JSON")))
          .as("%s", format)
          .containsExactly(Arrays.asList(new Object[] {expectedJson}));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      {a: {b: 'NaN'::DOUBLE}} | JSON | key 'a': key 'b': JSON cannot represent NaN
      ['-inf'::FLOAT] | JSON | JSON cannot represent -Infinity
      MAP {1.5: 1} | JSON | a map key is neither text nor an integer
      [1] | VARCHAR | the value is nested
      range(1100000) | JSON | the nested values of a row exceed the limit
      """)
  void refusesValuesByName(String expression, String type, String expectedMessage)
      throws Exception {
    for (InputFormat format : FORMATS) {
      RowSource source = openQuery(format, "SELECT " + expression + " AS v");
      assertThatThrownBy(() -> readRows(source, createSchema("v " + type)))
          .hasMessageContaining("row 1: column 'v': " + expectedMessage);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"PARQUET", "ARROW", "NDJSON"})
  void agreesWithDuckDbAcrossRowGroups(InputFormat format) throws Exception {
    String query =
        """
        SELECT v, to_json(v)::VARCHAR AS expected FROM (
          SELECT if(i % 11 = 0, NULL, [if(hash(i, j) % 5 = 0, NULL, {
            a: if(hash(j, i) % 3 = 0, NULL, [nullif(k, 1) FOR k IN range((i + j) % 4)]),
            m: if(j = 2, MAP {}, MAP {'x': {n: nullif(i % 3, 0)}, 'y': NULL}),
            s: 'text' || i}) FOR j IN range(i % 5)]) AS v FROM range(5000) t(i))
        """;
    assertThat(readRows(openQuery(format, query), createSchema("v JSON", "expected VARCHAR")))
        .hasSize(5000)
        .allSatisfy(row -> assertThat(row.getFirst()).isEqualTo(row.getLast()));
  }

  @Test
  void embedsJsonFields() throws Exception {
    RowSource source =
        openQuery(InputFormat.PARQUET, "SELECT {a: '[1]'::JSON} AS v, v AS w, '[2]'::JSON AS x");
    assertThat(readRows(source, createSchema("v JSON", "w_a VARCHAR", "x VARCHAR")))
        .containsExactly(List.of("{\"a\":[1]}", "[1]", "[2]"));
  }

  @ParameterizedTest
  @EnumSource(names = {"PARQUET", "ARROW", "NDJSON"})
  void loadsStructFieldsIntoColumns(InputFormat format) throws Exception {
    RowSource source =
        openQuery(
            format,
            "FROM (VALUES (1, {Lat: 'NaN'::DOUBLE, fix: {id: 9007199254740993}, codes: [1]}), (2, NULL), (3, {Lat: 1.5, fix: NULL, codes: []})) t(id, gps)");
    assertThat(
            readRows(
                source,
                createSchema("id BIGINT", "gps_lat DOUBLE", "gps.fix.id BIGINT", "gps_codes JSON")))
        .containsExactly(
            List.of(1L, Double.NaN, 9007199254740993L, "[1]"),
            Arrays.asList(2L, null, null, null),
            Arrays.asList(3L, 1.5, null, "[]"));
    assertThat(source.mayIgnoreColumns()).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      {a: 1, b: NULL::INTEGER} AS s | s_a BIGINT | error | no column 's_b' for the field 's.b'
      {a: 1} AS s | a BIGINT | error | no column 's_a' for the field 's.a'
      [1] AS s | s_a BIGINT | error | no column 's'
      {a: 1.5} AS s | s_a BIGINT | ignore | column 's_a'
      {a: 1} AS s, 2 AS s_a | s_a BIGINT | ignore | column 's_a' occurs twice
      {a_b: 1, a: {b: 2}} AS s | s_a_b BIGINT | ignore | column 's_a_b' occurs twice
      {a: 1} AS s | s_a BIGINT,s.a BIGINT | ignore | both of the columns 's.a' and 's_a'
      1 AS id, {a: 1} AS s | id BIGINT,a BIGINT | ignore | 's.a' may hold the values of the omitted column 'a'
      1 AS other | id BIGINT | ignore | no column 'other'
      """)
  void refusesUnknownAndAmbiguousNames(
      String selectList, String columns, String mode, String expectedMessage) throws Exception {
    for (InputFormat format : List.of(InputFormat.PARQUET, InputFormat.ARROW, InputFormat.NDJSON)) {
      RowSource source =
          openQuery(
              format, "SELECT " + selectList, InputOptions.parse(Map.of("unknown_columns", mode)));
      assertThatThrownBy(() -> readRows(source, createSchema(columns.split(",", -1))))
          .as("%s", format)
          .hasMessageContaining(expectedMessage);
    }
  }

  @ParameterizedTest
  @EnumSource
  void ignoresUnknownColumnsOnlyWithTheOption(InputFormat format) throws Exception {
    String query = "SELECT 'x' AS firmware, 1 AS id";
    TableSchema schema = createSchema("id BIGINT", "name VARCHAR");
    RowSource source = openQuery(format, query, IGNORE);
    RowSource strictSource = openQuery(format, query);

    assertThat(readRows(source, schema)).containsExactly(Arrays.asList(1L, null));
    assertThatThrownBy(() -> readRows(strictSource, schema))
        .hasMessageContaining("no column 'firmware'");
    assertThat(computeFingerprint(source)).isNotEqualTo(computeFingerprint(strictSource));
    assertThat(source.mayIgnoreColumns()).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"PARQUET", "ARROW", "NDJSON"})
  void ignoresUnknownFields(InputFormat format) throws Exception {
    RowSource source =
        openQuery(format, "SELECT 1 AS id, {id: 2, lat: 3, codes: ['NaN'::DOUBLE]} AS gps", IGNORE);
    assertThat(readRows(source, createSchema("id BIGINT", "gps_lat BIGINT")))
        .containsExactly(List.of(1L, 3L));
  }

  @Test
  void ignoresRowWithOnlyUnknownFields() {
    byte[] content = "{\"trace\":1} {\"id\":2} {\"trace\":3}".getBytes(UTF_8);
    RowSource source = InputFiles.open(content, InputFormat.NDJSON, "input", IGNORE);

    assertThat(readRows(source, createSchema("id BIGINT")))
        .map(List::getFirst)
        .containsExactly(null, 2L, null);
  }

  @Test
  void ignoresUnknownColumnOfUnsupportedArrowType() throws Exception {
    RowSource source =
        openQuery(
            InputFormat.ARROW,
            "SELECT 1 AS id, INTERVAL 3 DAY AS a, [INTERVAL 1 DAY] AS b",
            IGNORE);

    assertThat(readRows(source, createSchema("id BIGINT"))).containsExactly(List.of(1L));
    for (String column : List.of("a VARCHAR", "a BIGINT", "a JSON", "b JSON")) {
      assertThatThrownBy(() -> readRows(source, createSchema(column)))
          .hasMessageContaining("is not supported; convert it to text");
    }
  }

  @ParameterizedTest
  @CsvSource({"PARQUET, /nested.parquet", "ARROW, /nested.arrow"})
  void ignoresUnknownDurationField(InputFormat format, String resourceName) throws Exception {
    Path file = Path.of(requireNonNull(getClass().getResource(resourceName)).toURI());

    assertThat(
            readRows(
                InputFiles.open(file, format, "input", IGNORE),
                createSchema("fixed JSON", "trip_id BIGINT")))
        .containsExactly(Arrays.asList("[1,2]", null));
  }

  @Test
  void loadsJavaMapsAndCollectionsIntoJsonColumns() {
    RowSource source =
        MemoryRows.of(List.of(Map.of("a", Map.of("b", Arrays.asList(1, null, "x")))));
    List<Object> cycle = new ArrayList<>();
    cycle.add(cycle);

    assertThat(readRows(source, createSchema("a JSON")))
        .containsExactly(List.of("{\"b\":[1,null,\"x\"]}"));
    assertThatThrownBy(() -> readRows(source, createSchema("a VARCHAR")))
        .hasMessageContaining("needs the type JSON");
    assertThatThrownBy(
            () -> readRows(MemoryRows.of(List.of(Map.of("a", cycle))), createSchema("a JSON")))
        .hasMessageContaining("nesting levels");
  }

  @Test
  void refusesExcessiveDepth() throws Exception {
    for (InputFormat format : List.of(InputFormat.PARQUET, InputFormat.NDJSON)) {
      RowSource source =
          openQuery(format, "SELECT " + "{a: ".repeat(65) + "1" + "}".repeat(65) + " AS v");
      assertThatThrownBy(() -> readRows(source, createSchema("id BIGINT")))
          .hasMessageContaining("64 nesting levels");
    }
  }

  @Test
  void fingerprintsNestedArrowByContent() throws Exception {
    List<Object> fingerprints = new ArrayList<>();
    for (String expression :
        List.of(
            "[[1], [2]]",
            "[[1, 2]]",
            "[[1, NULL, 2]]",
            "{a: 1}",
            "{b: 1}",
            "MAP {'a': 1}",
            "MAP {'b': 1}",
            "['a'::BLOB]",
            "['b'::BLOB]",
            "{a: 'NaN'::DOUBLE}")) {
      RowSource source = openQuery(InputFormat.ARROW, "SELECT " + expression + " AS v");
      fingerprints.add(computeFingerprint(source));
      assertThat(computeFingerprint(source)).isEqualTo(fingerprints.getLast());
    }
    assertThat(fingerprints).doesNotHaveDuplicates();
  }

  /**
   * pyarrow wrote the resources, with one row and version 2 data pages. Their columns have types
   * and values that DuckDB cannot write.
   */
  @ParameterizedTest
  @CsvSource({"PARQUET, /nested.parquet", "ARROW, /nested.arrow"})
  void loadsOrRefusesPyarrowColumns(InputFormat format, String resourceName) throws Exception {
    Path file = Path.of(requireNonNull(getClass().getResource(resourceName)).toURI());
    RowSource source = InputFiles.open(file, format, "input", IGNORE);

    assertThat(
            readRows(
                source,
                createSchema(
                    "large JSON", "fixed JSON", "dictionary JSON", "nulls JSON", "required JSON")))
        .containsExactly(
            List.of("[\"a\",null]", "[1,2]", "[\"x\",\"y\",\"x\"]", "[null,null]", "{\"a\":1}"));
    assertThatThrownBy(() -> readRows(source, createSchema("repeated JSON")))
        .hasMessageContaining("column 'repeated': key 'a': it occurs twice");
    if (format == InputFormat.PARQUET) {
      for (String column : List.of("trip JSON", "trip_duration BIGINT")) {
        assertThatThrownBy(() -> readRows(source, createSchema(column)))
            .hasMessageContaining("'trip.duration' is a duration");
      }
    }
  }
}
