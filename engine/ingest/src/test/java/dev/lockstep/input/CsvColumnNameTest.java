package dev.lockstep.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Column names that start or end with a space. */
class CsvColumnNameTest {
  private static List<List<Object>> readRows(String csv, String firstName, String secondName) {
    TableSchema schema =
        TableSchema.create(
            List.of(
                new Column(1, firstName, TestInput.parseType("VARCHAR"), true),
                new Column(2, secondName, TestInput.parseType("VARCHAR"), true)),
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

  @Test
  void trimsAPaddedFileIfTheNamesHaveNoSpaces() {
    assertThat(readRows("a, b\nx, y\n", "a", "b")).containsExactly(List.of("x", "y"));
  }
}
