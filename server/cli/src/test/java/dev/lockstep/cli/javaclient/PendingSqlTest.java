package dev.lockstep.cli.javaclient;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.client.Query;
import dev.lockstep.client.Transaction;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A transaction commits the rows that its queries have seen of its own SQL. */
class PendingSqlTest extends JavaClientTestBase {
  @Test
  @ExpectedToFail(
      value = "journal/bug-pending-sql-evaluated-again.md",
      withExceptions = AssertionError.class)
  void commitsTheTimeThatItsQueryReturned() {
    assertCommitsQueriedValue("now()");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-pending-sql-evaluated-again.md",
      withExceptions = AssertionError.class)
  void commitsTheUuidThatItsQueryReturned() {
    assertCommitsQueriedValue("uuid()");
  }

  @Test
  void commitsTheConstantThatItsQueryReturned() {
    assertCommitsQueriedValue("7");
  }

  private static void assertCommitsQueriedValue(String expression) {
    String table = createTable("id VARCHAR");
    try (Transaction transaction = beginTransaction(expression)) {
      transaction.executeSql("INSERT INTO %s VALUES (%s::VARCHAR)".formatted(table, expression));
      List<List<Object>> queriedRows = transaction.query(Query.of("FROM " + table)).getRows();

      transaction.commit();

      assertThat(readRows(table)).hasSize(1).isEqualTo(queriedRows);
    }
  }
}
