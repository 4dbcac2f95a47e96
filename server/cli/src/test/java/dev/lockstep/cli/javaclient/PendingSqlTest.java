package dev.lockstep.cli.javaclient;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.Query;
import dev.lockstep.client.Transaction;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.input.MemoryRows;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A transaction commits the rows that its queries have seen of its own SQL. */
class PendingSqlTest extends JavaClientTestBase {
  @Test
  void commitsTheTimeThatItsQueryReturned() {
    assertCommitsQueriedValue("now()");
  }

  @Test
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

  @Test
  void commitsTheSampleThatItsQueriesReturned() {
    String source = createTable("id BIGINT");
    String sample = source + "_sample";
    try (Transaction transaction = beginTransaction("sample")) {
      transaction.executeSql("INSERT INTO %s FROM range(1000)".formatted(source));
      transaction.delete(source, "random() < 0.5");
      transaction.executeSql(
          "CREATE TABLE %s AS FROM %s ORDER BY random() LIMIT 9".formatted(sample, source));
      Query sampleQuery = Query.of("FROM " + sample + " ORDER BY ALL");
      List<List<Object>> sampleRows = transaction.query(sampleQuery).getRows();
      transaction.overwrite(source, "random() < 0.5", MemoryRows.of(List.of(Map.of("id", -1))));
      List<List<Object>> sourceRows =
          transaction.query(Query.of("FROM " + source + " ORDER BY ALL")).getRows();
      assertThat(transaction.query(sampleQuery).getRows()).isEqualTo(sampleRows);
      transaction.executeSql("INSERT INTO %s VALUES (-1)".formatted(sample));

      transaction.commit();

      assertThat(readRows(source)).isEqualTo(sourceRows);
      assertThat(readRows(sample)).hasSize(10).containsAll(sampleRows);
    }
  }

  @Test
  void hasOneTimeForStatementsBeforeAndAfterAQuery() {
    String table = createTable("created_at TIMESTAMPTZ");
    String insert = "INSERT INTO %s VALUES (now())".formatted(table);

    client.runTransaction(
        "one time",
        transaction -> {
          transaction.executeSql(insert);
          assertThat(transaction.query(Query.of("FROM " + table)).getRows()).hasSize(1);
          transaction.executeSql(insert);
        });

    List<List<Object>> rows = readRows(table);
    assertThat(rows).containsExactly(rows.getFirst(), rows.getFirst());
  }

  @Test
  void conflictsWithAChangeToWhatAQueriedStatementRead() {
    String source = createTable("id BIGINT, total BIGINT");
    String copy = createTable("id BIGINT, total BIGINT");
    try (Transaction stale = beginTransaction("stale copy");
        Transaction unrelated = beginTransaction("unrelated copy")) {
      stale.executeSql("INSERT INTO %s FROM %s WHERE id = 1".formatted(copy, source));
      unrelated.executeSql("INSERT INTO %s FROM %s WHERE id = 2".formatted(copy, source));
      assertThat(stale.query(Query.of("FROM " + copy)).getRows()).isEmpty();
      assertThat(unrelated.query(Query.of("FROM " + copy)).getRows()).isEmpty();
      client.runTransaction("source", transaction -> transaction.append(source, createRow(1, 1)));

      assertThatThrownBy(stale::commit).satisfies(hasCode(ErrorCode.CONFLICT));
      unrelated.commit();
    }
  }

  @Test
  void conflictsOnlyWithRowsThatMatchAQueriedCondition() {
    String table = createTable("id BIGINT, total BIGINT");
    try (Transaction odd = beginTransaction("odd ids");
        Transaction even = beginTransaction("even ids")) {
      even.delete(table, "id % 2 = 0");
      even.executeSql("UPDATE %s SET total = 0 WHERE abs(total) = 5".formatted(table));
      odd.delete(table, "id % 4 = 3");
      odd.delete(table, "id % 4 = 1");
      for (Transaction transaction : List.of(even, odd, even, odd)) {
        assertThat(transaction.query(Query.of("SELECT 1")).getRows()).hasSize(1);
      }
      client.runTransaction("odd row", transaction -> transaction.append(table, createRow(1, 1)));

      assertThatThrownBy(odd::commit).satisfies(hasCode(ErrorCode.CONFLICT));
      even.commit();
    }
  }
}
