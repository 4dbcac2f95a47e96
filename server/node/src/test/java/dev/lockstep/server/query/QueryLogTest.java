package dev.lockstep.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.auth.Principal;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class QueryLogTest {
  private Instant now = Instant.EPOCH;
  private final QueryLog log = new QueryLog("node", () -> now);

  @Test
  void keepsASlowStatementAmongManyFastOnes() {
    addStatement("SELECT slow", QueryLog.MIN_SLOW_TIME);
    for (int index = 0; index < 10_000; index++) {
      addStatement("SELECT fast" + index, Duration.ZERO);
    }

    assertThat(listSql(100_000)).hasSize(QueryLog.RING_CAPACITY + 1);
    assertThat(listSql(4)).containsExactly("SELECT fast9999", "SELECT fast9998", "SELECT slow");
  }

  @Test
  void erasesLiteralsThatNobodyReads() {
    for (int index = 0; index < QueryLog.RING_CAPACITY; index++) {
      addStatement("SELECT 'secret'", Duration.ZERO);
    }
    addStatement("SELECT '" + "secret".repeat(1000) + "'", QueryLog.MIN_SLOW_TIME);
    assertThat(log.countUnredactedEntries()).isEqualTo(QueryLog.RING_CAPACITY);

    now = now.plus(QueryLog.REDACTION_AGE);
    for (int index = 0; index < QueryLog.RING_CAPACITY; index += QueryLog.REDACTION_BATCH_SIZE) {
      log.redactOldEntries();
    }

    assertThat(log.countUnredactedEntries()).isZero();
    assertThat(listSql(100_000)).containsOnly("SELECT ?");
  }

  private void addStatement(String sql, Duration elapsedTime) {
    log.addStatement(
        new FinishedStatement(
            "tenant:1", "id", "fleet", "OK", elapsedTime.toNanos(), 0, 0, null, 1),
        sql);
  }

  private List<String> listSql(int maxRowCount) {
    return log.listRows(new Principal("admin", Grants.ADMIN), maxRowCount).stream()
        .map(row -> String.valueOf(row.getLast()))
        .toList();
  }
}
