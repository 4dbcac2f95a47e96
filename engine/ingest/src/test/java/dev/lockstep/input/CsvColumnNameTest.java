package dev.lockstep.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Column names that start or end with a space. */
class CsvColumnNameTest {
  private static List<List<Object>> readRows(String csv, String... names) {
    TableSchema schema =
        TableSchema.create(
            IntStream.range(0, names.length)
                .mapToObj(i -> new Column(i + 1, names[i], TestInput.parseType("VARCHAR"), true))
                .toList(),
            List.of(),
            List.of());
    return TestInput.readRows(
        InputFiles.open(csv.getBytes(UTF_8), InputFormat.CSV, "input", InputOptions.DEFAULT),
        schema);
  }

  @ParameterizedTest
  @CsvSource({"' a', b", "a, ' b'", "'a ', 'b '", "' a', a", "a, ' a'"})
  void keepsTheSpacesOfAnExport(String firstName, String secondName) {
    String csv = "\"%s\",%s\n x , y \n,\n".formatted(firstName, secondName);

    assertThat(readRows(csv, firstName, secondName))
        .containsExactly(List.of(" x ", " y "), Arrays.asList(null, null));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a/ b/c", "a/b/ c"})
  void trimsAPaddedFileIfOnlySomeNamesHaveSpaces(String columnNames) {
    assertThat(readRows("a, b, c\nx, y, z\n", columnNames.split("/")))
        .containsExactly(List.of("x", "y", "z"));
  }

  @Test
  void doesNotTakeAQuotedSpaceForPadding() {
    assertThat(readRows("\"a\",\" b\"\n x , y \n", "a", "b"))
        .containsExactly(List.of(" x ", " y "));
  }

  @Test
  void prefersTheTrimmedNameInAPaddedFile() {
    assertThat(readRows("a, b, c\nx, y, z\n", "a", "b", " b", "c"))
        .containsExactly(Arrays.asList("x", "y", null, "z"));
  }

  @Test
  void trimsAPaddedFileIfTheNamesHaveNoSpaces() {
    assertThat(readRows("a, b\nx, y\n", "a", "b")).containsExactly(List.of("x", "y"));
  }
}
