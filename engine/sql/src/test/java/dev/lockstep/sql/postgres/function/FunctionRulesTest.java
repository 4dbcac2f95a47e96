package dev.lockstep.sql.postgres.function;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The values of the rules are compared with a PostgreSQL server's in testing/postgresql. */
class FunctionRulesTest {
  @Test
  void everyNameThatBothSystemsDefineHasARule() throws IOException, SQLException {
    List<String> sharedNames = findSharedNames();

    assertThat(sharedNames).hasSizeGreaterThan(200);
    assertThat(sharedNames)
        .filteredOn(name -> FunctionRules.findRule(name).isEmpty())
        .as("names that the parser translates itself")
        .containsExactlyInAnyOrder("current_user", "session_user", "generate_series");
  }

  private static List<String> findSharedNames() throws IOException, SQLException {
    // The result of SELECT DISTINCT proname FROM pg_proc in PostgreSQL 15.
    String postgresNames =
        Resources.toString(
            Resources.getResource(FunctionRulesTest.class, "postgresql-function-names.txt"), UTF_8);
    List<String> sharedNames = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        PreparedStatement statement =
            connection.prepareStatement(
                "SELECT function_name FROM duckdb_functions()"
                    + " INTERSECT SELECT unnest(regexp_split_to_array(?, '\\s+'))")) {
      statement.setString(1, postgresNames);
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          sharedNames.add(rows.getString(1));
        }
      }
    }
    return sharedNames;
  }
}
