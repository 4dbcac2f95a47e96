package dev.lockstep.duckdb;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** See journal/bugs/dictionary-beside-constant-expression.md. */
final class DictionaryExecutionTest {
  private static final int ROW_COUNT = 100_000;
  private static final int DICTIONARY_SIZE = 997;

  @TempDir Path directory;

  /** The filter leaves a chunk fewer rows than the dictionary of {@code n} has entries. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "coalesce(500, 0)",
        "ifnull(NULL, 500)",
        "coalesce('500', '0')::BIGINT",
        "TRY(coalesce(500, 0))",
        "TRY(500)",
        "CASE WHEN 1 < 2 THEN coalesce(500, 0) END",
        "CASE WHEN 1 IN (2, 3) THEN 0 ELSE 500 END",
        "(coalesce(1, 0) IN (1, 2))::BIGINT * 500",
        "(coalesce(true, false) AND true OR false)::BIGINT * 500",
        "greatest(coalesce(500, 0), 0)",
        "[coalesce(500, 0)][1]",
        "{'a': coalesce(500, 0)}.a"
      })
  void comparesADictionaryColumnWithAConstantExpression(String bound) {
    Path file = directory.resolve("numbers.parquet");
    String source = "FROM read_parquet('%s') WHERE id %% 10 = 0".formatted(file);
    long[] values =
        LongStream.range(0, ROW_COUNT / 10).map(id -> id * 10 % DICTIONARY_SIZE).toArray();

    try (Database database = new Database(directory, 1, 256 << 20)) {
      try (Execution execution = database.openExecution(Duration.ofMinutes(5))) {
        execution.execute(
            "COPY (SELECT id, id %% %d AS n FROM range(%d) AS t(id)) TO '%s'"
                .formatted(DICTIONARY_SIZE, ROW_COUNT, file));
      }

      assertThat(runQuery(database, "SELECT sum(greatest(n, " + bound + "))::BIGINT " + source))
          .isEqualTo(LongStream.of(values).map(n -> Math.max(n, 500)).sum());
      assertThat(runQuery(database, "SELECT count(*) FILTER (n > " + bound + ") " + source))
          .isEqualTo(LongStream.of(values).filter(n -> n > 500).count());
      assertThat(
              runQuery(database, "SELECT count(*) " + source + " AND (n < 1 OR n > " + bound + ")"))
          .isEqualTo(LongStream.of(values).filter(n -> n < 1 || n > 500).count());
    }
  }

  private static Object runQuery(Database database, String sql) {
    try (Execution execution = database.openExecution(Duration.ofMinutes(5))) {
      return execution.queryAll(sql).rows().getFirst().getFirst();
    }
  }
}
