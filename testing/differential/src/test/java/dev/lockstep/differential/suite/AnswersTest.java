package dev.lockstep.differential.suite;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AnswersTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ORDER BY 1   | [1, 0.5], [1, 2.0], [2, null]            | true
          ORDER BY 1   | [1, 2.0], [1, 0.500000000001], [2, null] | true
          LIMIT 3      | [2, null], [1, 0.5], [1, 2.0]            | true
          ORDER BY 1   | [2, null], [1, 0.5], [1, 2.0]            | false
          ORDER BY t.k | [2, null], [1, 0.5], [1, 2.0]            | false
          ORDER BY k, v | [1, 2.0], [1, 0.5], [2, null]           | false
          ORDER BY 1   | [1, 0.50001], [1, 2.0], [2, null]        | false
          ORDER BY 1   | [1, 0.5], [1, 0.5], [2, null]            | false
          ORDER BY 1   | [1, 0.5], [1, 2.0], [2, 0.0]             | false
          ORDER BY 1   | [1, 0.5], [1, 2.0]                       | false
          """)
  void acceptsOnlyRoundingAndTheOrderOfTies(
      String clause, String rows, boolean isRight, @TempDir Path directory) throws Exception {
    String sql = "FROM (VALUES (1, 5e-1), (1, 2), (2, NULL)) t(k, v) " + clause;
    JsonNode result =
        new JsonMapper()
            .readTree(
                """
                {"columns": [{"name": "k", "type": "INTEGER"}, {"name": "v", "type": "DOUBLE"}], "rows": [%s]}
                """
                    .formatted(rows));

    try (PlainDuckDb duckDb = new PlainDuckDb(directory)) {
      assertThat(
              Answers.findDifference(duckDb.queryRows(sql), result, duckDb.parseSortKeys(sql))
                  .isEmpty())
          .isEqualTo(isRight);
    }
  }
}
