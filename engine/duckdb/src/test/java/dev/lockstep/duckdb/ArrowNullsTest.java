package dev.lockstep.duckdb;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ArrowNullsTest {
  @TempDir Path directory;

  /** DuckDB reuses a vector for the next rows, so a NULL's bytes hold an earlier value. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s",
        "%s::INTEGER",
        "%s::DECIMAL(38)",
        "to_microseconds(%s)",
        "[%s]",
        "array_value(%s)",
        "{'a': %s}",
        "CASE WHEN %1$s > 0 THEN {'a': %1$s} END",
        "CASE WHEN %1$s > 0 THEN array_value(%1$s) END",
        "map([1], [%s])",
        "union_value(a := %s)",
        "(CASE %s WHEN 7 THEN 'a'::ENUM('a', 'b') WHEN 1 THEN 'a' WHEN 8 THEN 'b' END)::ENUM('a', 'b')"
      })
  void sendsNoEarlierValueAsTheBytesOfANull(String expression) throws IOException {
    try (Database database = new Database(directory, 1, 256 << 20)) {
      byte[] first = readLastBytes(database, expression, 7);
      byte[] second = readLastBytes(database, expression, 8);

      assertThat(Arrays.mismatch(first, second)).isEqualTo(-1);
    }
  }

  /** Returns the end of a result whose first rows have {@code value}. Most others are NULL. */
  private static byte[] readLastBytes(Database database, String expression, int value)
      throws IOException {
    String sql =
        "SELECT %s AS v FROM range(40000)"
            .formatted(
                expression.formatted(
                    "(CASE WHEN range < 4096 THEN %d + range // 4096 WHEN range %% 100 = 0 THEN 1 END)"
                        .formatted(value)));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (Execution execution = database.openExecution(Duration.ofMinutes(1))) {
      execution.startArrowQuery(sql).writeTo(output);
    }
    return Arrays.copyOfRange(output.toByteArray(), output.size() / 2, output.size());
  }
}
