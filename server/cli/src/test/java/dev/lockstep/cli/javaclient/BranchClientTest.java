package dev.lockstep.cli.javaclient;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.Changes;
import dev.lockstep.client.ClientConfig;
import dev.lockstep.client.Committed;
import dev.lockstep.client.HttpConfig;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.LockstepHttpClient;
import dev.lockstep.client.Query;
import dev.lockstep.client.Transaction;
import dev.lockstep.common.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Branches through both Java clients and the HTTP API. */
class BranchClientTest extends JavaClientTestBase {
  private static void commitSql(String sql) {
    client.runRepeatableTransaction(sql, transaction -> transaction.executeSql(sql));
  }

  @Test
  void stagesRowsOnABranchAndPublishesThem() {
    String table = createTable("id BIGINT, total BIGINT");
    client.runTransaction("old row", transaction -> transaction.append(table, createRow(1, 10)));
    commitSql("CREATE BRANCH staged");
    client.runTransaction("late row", transaction -> transaction.append(table, createRow(1, 5)));
    Consumer<Transaction> correction =
        transaction -> {
          transaction.setBranch("staged");
          assertThat(transaction.query(Query.of("FROM " + table)).getRows())
              .containsExactly(List.of(1L, 10L));
          transaction.overwrite(table, "id = 1", createRow(1, 20));
          transaction.executeSql("UPDATE %s SET total = total + 1".formatted(table));
          assertThat(transaction.query(Query.of("FROM " + table)).getRows())
              .containsExactly(List.of(1L, 21L));
        };

    long version = client.runTransaction("correction", correction).version();

    assertThat(client.runTransaction("correction", correction))
        .isEqualTo(new Committed(version, true));
    assertThat(
            client
                .query(Query.of("FROM " + table).onBranch("staged").atMinVersion(version))
                .getRows())
        .containsExactly(List.of(1L, 21L));
    assertThat(readRows(table)).containsExactly(List.of(1L, 5L), List.of(1L, 10L));
    commitSql("PUBLISH BRANCH staged KEEP NEW ROWS");
    assertThat(readRows(table)).containsExactly(List.of(1L, 5L), List.of(1L, 21L));
  }

  @Test
  void writesToATableThatOnlyTheBranchHas() {
    commitSql("CREATE BRANCH draft");
    try (LockstepHttpClient http =
        LockstepHttpClient.create(HttpConfig.of(config.urls(), config.token()))) {
      http.commitChanges(
          "create draft",
          new Changes()
              .setBranch("draft")
              .executeSql("CREATE TABLE fleet.draft (id BIGINT, total BIGINT)"));
      http.commitChanges(
          "fill draft",
          new Changes()
              .setBranch("draft")
              .appendRows("fleet.draft", List.of(Map.of("id", 1, "total", 1))));
    }
    client.runTransaction(
        "stage draft",
        transaction -> {
          transaction.setBranch("draft");
          transaction.append("fleet.draft", createRow(2, 2));
        });

    assertThatThrownBy(() -> readRows("fleet.draft")).satisfies(hasCode(ErrorCode.TABLE_NOT_FOUND));
    commitSql("PUBLISH BRANCH draft");
    assertThat(readRows("fleet.draft")).containsExactly(List.of(1L, 1L), List.of(2L, 2L));
  }

  @Test
  void hidesBranchesFromTokensWithClaims() throws Exception {
    String table = createTable("id BIGINT, total BIGINT");
    commitSql("CREATE POLICY own ON %s USING (id = lockstep_claim('tenant'))".formatted(table));
    commitSql("CREATE BRANCH hidden");
    ClientConfig tenant = createTokenConfig("\"read\": [\"*\"], \"claims\": {\"tenant\": \"1\"}");

    try (LockstepClient tenantClient = LockstepClient.create(tenant)) {
      assertThat(tenantClient.query(Query.of("FROM " + table)).getRows()).isEmpty();
      for (String branch : List.of("hidden", "unknown")) {
        assertThatThrownBy(() -> tenantClient.query(Query.of("FROM " + table).onBranch(branch)))
            .satisfies(hasCode(ErrorCode.PERMISSION_DENIED));
      }
    }
    for (String path :
        List.of("/v1/branches", "/v1/tables/" + table.replace('.', '/') + "?branch=hidden")) {
      assertThat(sendRequest(createNodeRequest(tenant, path)).statusCode()).isEqualTo(403);
      assertThat(sendRequest(createNodeRequest(config, path)).statusCode()).isEqualTo(200);
    }
  }
}
