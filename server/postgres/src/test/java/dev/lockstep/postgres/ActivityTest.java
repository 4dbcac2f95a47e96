package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ActivityTest extends EndpointTestBase {
  @ParameterizedTest
  @CsvSource({"pg_cancel_backend, 57014", "pg_terminate_backend, 57P01"})
  @Timeout(60)
  void listsAndCancelsStatementOfAnotherNode(String function, String state) throws Exception {
    try (Connection other = nodes.startNode().connect(TestNodes.ADMIN_TOKEN, "");
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      String processId = query(other, "SELECT pg_backend_pid()").getFirst();
      var outcome =
          executor.submit(
              () ->
                  assertSqlState(
                      state,
                      () -> query(other, "SELECT max(md5(n::text)) FROM range(10000000000) r(n)")));
      String cancel =
          "SELECT "
              + function
              + "(pid), state FROM pg_stat_activity WHERE query LIKE '%md5%' AND pid = "
              + processId;
      List<String> rows;
      do {
        rows = query(cancel);
      } while (rows.isEmpty() && !outcome.isDone());
      assertThat(rows).containsExactly("t|active");
      outcome.get();
      assertThat(query("SELECT pg_cancel_backend(" + processId + ")")).containsExactly("f");
    }
  }

  @Test
  @Timeout(60)
  void listsAndCancelsAQueryThatCallsASystemFunction() throws Exception {
    try (Connection other = connect("");
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      String processId = query(other, "SELECT pg_backend_pid()").getFirst();
      execute(other, "SET statement_timeout = '20s'");
      var outcome =
          executor.submit(
              () ->
                  assertSqlState(
                      "57014",
                      () ->
                          query(
                              other,
                              "SELECT version(), max(md5(n::text)) FROM range(10000000000) r(n)")));
      List<String> rows;
      do {
        rows =
            query(
                "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query LIKE '%md5%' AND pid = "
                    + processId);
      } while (rows.isEmpty() && !outcome.isDone());

      assertThat(rows).containsExactly("t");
      outcome.get();
      assertThat(query("SELECT pid FROM pg_stat_activity WHERE pid = " + processId)).isEmpty();
    }
  }

  @Test
  @Timeout(60)
  void endsTheSessionOfATimedOutQueryThatItsClientDoesNotRead() throws Exception {
    String listing = "SELECT pid FROM pg_stat_activity WHERE query LIKE '%md5%'";
    try (RawClient reader = new RawClient(endpoint).logIn(dataset)) {
      reader.send(
          RawClient.encodeMessage(
              'Q', "SET statement_timeout = '5s'; SELECT md5(n::text) FROM range(100000000) r(n)"));
      while (query(listing).isEmpty()) {
        Thread.sleep(20);
      }

      long startNanos = System.nanoTime();
      while (!query(listing).isEmpty()) {
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
            .isLessThan(Duration.ofSeconds(40));
        Thread.sleep(100);
      }
    }
  }
}
