package dev.lockstep.transaction;

import static com.google.common.base.Strings.nullToEmpty;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Upserts into a table, or a table with a column, that is named like the proposed row. */
class ExcludedNameTest extends WarehouseTestBase {
  @BeforeEach
  void createTables() {
    warehouse.execute(
        "CREATE SCHEMA d",
        "CREATE TABLE d.Excluded (id INT PRIMARY KEY, n INT)",
        "CREATE TABLE d.flags (id INT PRIMARY KEY, Excluded INT)",
        "INSERT INTO d.excluded VALUES (1, 1)",
        "INSERT INTO d.flags VALUES (1, 1)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          excluded | OR IGNORE  |      | 1 |
          excluded | OR REPLACE |      | 5 |
          excluded |            |      | 1 | ON CONFLICT DO NOTHING
          excluded |            | AS t | 6 | ON CONFLICT DO UPDATE SET n = n + excluded.n
          flags    | OR IGNORE  |      | 1 |
          flags    | OR REPLACE |      | 5 |
          flags    |            |      | 6 | ON CONFLICT DO UPDATE SET excluded = flags.excluded + excluded.excluded
          flags    |            |      | 1 | ON CONFLICT DO UPDATE SET excluded = 0 WHERE excluded.id > 1
          """)
  void insertsNewKeyAndResolvesConflict(
      String table, String mode, String alias, int expectedValue, String onConflict) {
    warehouse.execute(
        "INSERT %s INTO d.%s %s VALUES (1, 5), (2, 7) %s"
            .formatted(nullToEmpty(mode), table, nullToEmpty(alias), nullToEmpty(onConflict)));

    assertThat(warehouse.query("SELECT id * 10 + n FROM d.%s AS t(id, n)".formatted(table)))
        .containsExactlyInAnyOrder("1" + expectedValue, "27");
  }

  @Test
  void refusesUpdateOfTargetNamedExcluded() {
    warehouse
        .assertRefused(
            ErrorCode.INVALID_SQL,
            () ->
                warehouse.execute(
                    "INSERT INTO d.excluded VALUES (1, 5) ON CONFLICT DO UPDATE SET n = excluded.n"))
        .contains("ambiguous");
  }
}
