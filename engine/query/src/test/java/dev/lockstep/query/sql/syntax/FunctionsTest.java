package dev.lockstep.query.sql.syntax;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.duckdb.child.RowReader;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

class FunctionsTest {
  @Test
  void listsEveryAggregate() throws SQLException {
    String sql =
        "SELECT DISTINCT function_name FROM duckdb_functions() WHERE function_type = 'aggregate'";
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:")) {
      assertThat(new RowReader(connection, sql, Long.MAX_VALUE).readAllRows().rows())
          .map(row -> (String) row.getFirst())
          .containsExactlyInAnyOrderElementsOf(Functions.AGGREGATES);
    }
  }

  @Test
  void classifiesEveryFunctionThatDependsOnMoreThanItsArguments() throws SQLException {
    String sql =
        """
        SELECT DISTINCT function_name, regexp_matches(macro_definition, '(duckdb|pragma)_\\w+\\(')
        FROM duckdb_functions()
        WHERE function_type IN ('scalar', 'aggregate', 'macro')
          -- These read only the instance's time zone and calendar, which are locked.
          AND NOT (stability IS NOT DISTINCT FROM 'CONSISTENT_WITHIN_QUERY'
            AND function_name <> 'age'
            AND (function_name IN ('make_timestamptz', 'timezone')
              OR regexp_matches(parameter_types::VARCHAR, 'TIME ZONE|TIMESTAMPTZ')))
          AND (stability <> 'CONSISTENT' OR has_side_effects OR regexp_matches(
            macro_definition, '(duckdb_(?:[^t]|ta)|pragma_)\\w+\\(|current_timestamp|now\\(|random\\(|sleep_ms'))
        """;
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:")) {
      List<List<Object>> functions =
          new RowReader(connection, sql, Long.MAX_VALUE).readAllRows().rows();

      assertThat(functions).hasSizeGreaterThan(20);
      for (List<Object> function : functions) {
        String name = (String) function.getFirst();
        boolean readsCatalog = Boolean.TRUE.equals(function.getLast());
        assertThat(Functions.isForbidden(name) || (!readsCatalog && Functions.isVolatile(name)))
            .as(name)
            .isTrue();
      }
    }
  }
}
