package dev.lockstep.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.parquet.InvalidInputException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvReaderTest {
  @TempDir Path directory;

  private List<List<Object>> readRows(
      byte[] content, TableSchema schema, Map<String, String> options) throws IOException {
    Path file = Files.write(directory.resolve("upload"), content);
    return TestInput.readRows(
        InputFiles.open(file, InputFormat.CSV, "a.csv", InputOptions.parse(options)), schema);
  }

  private List<List<Object>> readRows(String text) throws IOException {
    return readRows(text.getBytes(UTF_8), TestInput.SCHEMA, Map.of());
  }

  static Stream<String> listSavedForms() {
    String csv = TestInput.CSV;
    return Stream.of(
        "\uFEFF" + csv.replace("\n", "\r\n"),
        csv.replace("\n", "\r"),
        csv.strip(),
        csv.replace("id,name", "ID,\"Name\""),
        csv.replace("\n", ",,\n"),
        csv.replace("\n", "\n\n  \n"),
        "Title\n" + csv,
        "Title,,,\r\n,,,\r\n" + csv,
        "Sales report,,,\n\nExported 2027-01-07\n" + csv,
        "sep=;\n" + csv.replace(",", ";").replace("Zoë;", "Zoë,"),
        csv.replace(",", "\t").replace("Zoë\t", "Zoë,"),
        csv.replace(",", ", ").replace("Zoë, ", "Zoë,"),
        csv.replace("1234.50", "\"1,234.50\"")
            .replace("2027-01-13", "13/01/2027")
            .replace(",,,", ",,\"\","),
        "\"day\";\"price\";\"name\";\"id\"\n7 Jan 2027;1234.5;\"Zoë, \"\"Z\"\"\";1\n2027-01-13;;;2\n");
  }

  @ParameterizedTest
  @MethodSource("listSavedForms")
  void readsTheSameRowsFromEverySavedForm(String text) throws IOException {
    assertThat(readRows(text)).isEqualTo(TestInput.ROWS);
  }

  static Stream<Arguments> listBadFiles() {
    return Stream.of(
        Arguments.of("", "line 1: the file is empty"),
        Arguments.of("1,a\n2,b\n", "line 1: the table has no column '1'"),
        Arguments.of("1,a\nid,name\n2,b\n", "line 1: the table has no column '1'"),
        Arguments.of("\nid;nmae\n1;a\n", "line 2: the table has no column 'nmae'"),
        Arguments.of("id,ID\n1,2\n", "line 1: column 'ID' occurs twice"),
        Arguments.of(
            "id,name\n1,\"a\nb\"\n\nx,c\n", "line 5: column 'id': 'x' is not a valid BIGINT"),
        Arguments.of("id,name\n1,a,b\n", "line 2: field 3 has no column name"),
        Arguments.of(",id,name\n0,1,a\n", "line 2: the file has an unnamed column"),
        Arguments.of("id,name\n1\n", "line 2: the row has 1 fields"),
        Arguments.of("id,name\n1,a\nid,name\n", "line 3: the header occurs again"),
        Arguments.of("id,name\n1,\"a\n2,b\n", "line 2: malformed CSV"),
        Arguments.of(
            "id;price\n1;1.250\n",
            "line 2: column 'price': '1.250' is not a valid DECIMAL(20,2): the separator"),
        Arguments.of("id,name\n1,\"" + "a".repeat(17 << 20), "line 2: the row exceeds the limit"));
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource("listBadFiles")
  void namesFileLineAndCause(String text, String expectedMessage) {
    assertThatThrownBy(() -> readRows(text))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageStartingWith("a.csv, " + expectedMessage);
  }

  @Test
  void tellsNullFromEmptyAndPaddedText() throws IOException {
    assertThat(readRows("id,name\n1,\n2,\"\"\n3, a \n4,NULL\n"))
        .map(row -> row.get(1))
        .containsExactly(null, "", " a ", "NULL");
    assertThat(readRows("name\na\n\nb\n")).map(row -> row.get(1)).containsExactly("a", null, "b");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,name\n1,a\n,\n,\n",
        "\"id\",\"name\"\n1,a\n,\n,\n",
        "id\n1\n\n\n",
        "id,name\r\n1,a\r\n,\r\n,\r\n",
        "id\r\n1\r\n\r\n\r\n",
        "\"id\"\r\n1\r\n\r\n\r\n",
        "\uFEFF\"id\"\r\n1\r\n\r\n\r\n",
        "id,name,\n1,a,\n,,\n,,\n",
        "id,name,\n1,a\n,\n,\n",
        "id,name\n1,a,\n,,\n,,\n"
      })
  void requiresAnOptionForAmbiguousEmptyRows(String text) throws IOException {
    byte[] content = text.getBytes(UTF_8);

    assertThatThrownBy(() -> readRows(text)).hasMessageContainingAll("line 3", "empty_rows");
    assertThat(readRows(content, TestInput.SCHEMA, Map.of("empty_rows", "null")))
        .map(List::getFirst)
        .containsExactly(1L, null, null);
    assertThat(readRows(content, TestInput.SCHEMA, Map.of("empty_rows", "skip"))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"id\",name\n,\n1,a\n,\n", "\uFEFF\"id\"\n\n1\n\n"})
  void readsEmptyRowsBelowAMarkedHeaderAsNulls(String text) throws IOException {
    assertThat(readRows(text)).map(List::getFirst).containsExactly(null, 1L, null);
  }

  @Test
  void requiresAnOptionForAnEmptyRowBelowATitle() {
    assertThatThrownBy(() -> readRows("Title,\nid,name\n1,a\n,\n2,b\n"))
        .hasMessageContainingAll("line 4", "empty_rows");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,name\r\n1,a\r\n,\r\n,\r\n",
        "id,name,\r\n,,\r\n1,a,\r\n",
        "id\r\n1\r\n\r\n",
        ",\nTitle,\nname,id\na,1\n,\n"
      })
  void skipsEmptyRowsOfSpreadsheetsWithARequiredColumn(String text) throws IOException {
    TableSchema schema = TestInput.createKeyedSchema("id BIGINT", "name VARCHAR");

    assertThat(readRows(text.getBytes(UTF_8), schema, Map.of()))
        .map(List::getFirst)
        .containsExactly(1L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "name\nann\nbob\n",
        "Title\r\nNAME\r\nann\r\n",
        "id;name\r1;ann\r",
        "ann;1\n",
        "ann,\n",
        ",1\n",
        "Exported by,ann\n"
      })
  void requiresAnOptionToSkipLinesThatMayBeRows(String prefix) throws IOException {
    String text = prefix + "name,id\ncy,3\n";
    Map<String, String> options = Map.of("skip_lines", Long.toString(prefix.lines().count()));

    assertThatThrownBy(() -> readRows(text)).hasMessageContaining("skip_lines");
    assertThat(readRows(text.getBytes(UTF_8), TestInput.SCHEMA, options))
        .map(List::getFirst)
        .containsExactly(3L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Title\n\nname,id\ncy,3\n",
        "Title,\n,\nid,name\n3,cy\n",
        "sep=;\nname;id\ncy;3\n"
      })
  void skipsATitleThatCannotBeARow(String text) throws IOException {
    assertThat(readRows(text)).map(List::getFirst).containsExactly(3L);
  }

  @Test
  void doesNotSkipARowWithTheNullValueAsATitle() {
    byte[] content = "NA,\nid,name\n3,cy\n".getBytes(UTF_8);

    assertThatThrownBy(() -> readRows(content, TestInput.SCHEMA, Map.of("null_value", "NA")))
        .hasMessageContaining("skip_lines");
  }

  @Test
  void countsSkippedLinesInPositionsAndFingerprints() {
    Map<String, String> options = Map.of("skip_lines", "2");

    assertThatThrownBy(() -> readRows("\"a\n\nid\nx\n".getBytes(UTF_8), TestInput.SCHEMA, options))
        .hasMessageContaining("line 4: column 'id'");
    assertThat(InputOptions.parse(options).toFingerprintText()).endsWith("skipLines=2");
    assertThatThrownBy(() -> InputOptions.parse(Map.of("skip_lines", "-1")))
        .hasMessageContaining("skip_lines must be");
  }

  @Test
  void doesNotTakeAByteOrderMarkBeforeUsualQuotesForAMark() {
    byte[] minimalQuotes = "\uFEFF\"a,b\",c\n1,2\n,\n".getBytes(UTF_8);

    assertThatThrownBy(
            () ->
                readRows(minimalQuotes, TestInput.createSchema("a,b BIGINT", "c BIGINT"), Map.of()))
        .hasMessageContaining("empty_rows");
    assertThatThrownBy(() -> readRows("\uFEFF\"id\",\"name\"\n1,a\n,\n"))
        .hasMessageContaining("empty_rows");
  }

  @Test
  void doesNotTakeTheHeaderAboveNeedlessQuotesForAMark() throws IOException {
    assertThatThrownBy(() -> readRows("\"name\"\n\"a\"\n\n")).hasMessageContaining("empty_rows");
    assertThatThrownBy(() -> readRows("\uFEFF\"name\"\n\"a\"\n\n"))
        .hasMessageContaining("empty_rows");
    assertThat(readRows("\uFEFF\"name\"\n\"a,b\"\n\"\"\n\"\"\"c\"\"\"\n\"\nd\n\"\n\n"))
        .map(row -> row.get(1))
        .containsExactly("a,b", "", "\"c\"", "\nd\n", null);
  }

  @Test
  void skipsEmptyRowsThatTheTableCannotHold() throws IOException {
    TableSchema schema = TestInput.createKeyedSchema("id BIGINT", "name VARCHAR");

    assertThat(readRows("id,name\n,\n1,a\n,\n".getBytes(UTF_8), schema, Map.of()))
        .containsExactly(List.of(1L, "a"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\uFEFF", "\n"})
  void refusesEmptyFileWithoutHeader(String text) {
    assertThatThrownBy(
            () -> readRows(text.getBytes(UTF_8), TestInput.SCHEMA, Map.of("columns", "id,name")))
        .hasMessageContaining("the file is empty");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\r\n", "\r", "\r\r\n", "\n\n"})
  void neverSkipsARowOfNullsBetweenValues(String lineEnding) throws IOException {
    String text = "id,name\n1,a\n,\n2,b\n".replace("\n", lineEnding);

    assertThatThrownBy(() -> readRows(text))
        .hasMessageContainingAll(lineEnding.matches("\r\n?") ? "line 3" : "line 5", "empty_rows");
    assertThat(readRows(text.getBytes(UTF_8), TestInput.SCHEMA, Map.of("empty_rows", "null")))
        .map(List::getFirst)
        .containsExactly(1L, null, 2L);
  }

  @Test
  void neverLoadsALastBlankLineBelowAQuotedHeaderAsNull() {
    assertThatThrownBy(() -> readRows("\"id\"\n1\n\n"))
        .hasMessageContainingAll("line 3", "empty_rows");
    assertThatThrownBy(() -> readRows("\uFEFFid\n1\n\n")).hasMessageContaining("empty_rows");
  }

  private List<List<Object>> readWithNullValue(String text, String nullValue) throws IOException {
    return readRows(text.getBytes(UTF_8), TestInput.SCHEMA, Map.of("null_value", nullValue));
  }

  @Test
  void keepsQuotedTextThatEqualsTheNullValue() throws IOException {
    assertThat(readWithNullValue("id,name\nNA,NA\n2,\"NA\"\n3,\n4,\"\"\n\"NA\",a\n", "NA"))
        .map(row -> row.get(0) + " " + row.get(1))
        .containsExactly("null null", "2 NA", "3 null", "4 ", "null a");
    assertThat(readWithNullValue("name\n\"NA\"\n\nNA\n", "NA"))
        .map(row -> row.get(1))
        .containsExactly("NA", null, null);
  }

  @Test
  void requiresQuotesInTheOptionIfTheNullValueIsAlwaysQuoted() throws IOException {
    String text = "\"id\",\"name\"\n\"1\",\"NA\"\n\"NA\",\"b\"\n";

    assertThatThrownBy(() -> readWithNullValue(text, "NA"))
        .hasMessageContainingAll("line 2", "null_value", "'\"NA\"'");
    assertThat(readWithNullValue(text, "\"NA\""))
        .map(row -> row.get(0) + " " + row.get(1))
        .containsExactly("1 null", "null b");
  }

  @Test
  void optionsResolveAmbiguity() throws IOException {
    byte[] content =
        "id;name;price;day\n1;\"Zoë, \"\"Z\"\"\";1.234,5;07.01.2027\n2;NA;NA;13.01.2027\n"
            .getBytes(StandardCharsets.ISO_8859_1);

    assertThatThrownBy(() -> readRows(content, TestInput.SCHEMA, Map.of()))
        .hasMessageContaining("option encoding");
    assertThat(
            readRows(
                content,
                TestInput.SCHEMA,
                Map.of(
                    "encoding",
                    "windows-1252",
                    "decimal_separator",
                    ",",
                    "date_order",
                    "DMY",
                    "null_value",
                    "NA")))
        .isEqualTo(TestInput.ROWS);
  }

  @Test
  void readsCsvOfSparkWithTheOptionsThatErrorsName() throws IOException {
    byte[] content = "1,c:\\temp\\\\x\n2,\"5\\\" disk, c:\\\\\"\n3,\"\"\n".getBytes(UTF_8);

    assertThatThrownBy(() -> readRows(content, TestInput.SCHEMA, Map.of()))
        .hasMessageContaining("option columns");
    assertThatThrownBy(() -> readRows(content, TestInput.SCHEMA, Map.of("columns", "id,name")))
        .hasMessageContaining("option escape");
    assertThat(readRows(content, TestInput.SCHEMA, Map.of("columns", "id,name", "escape", "\\")))
        .map(row -> row.get(1))
        .containsExactly("c:\\temp\\\\x", "5\" disk, c:\\", "");
  }
}
