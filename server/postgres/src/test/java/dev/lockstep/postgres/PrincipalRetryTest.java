package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.auth.TokenStore;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each principal has its own values of {@code lockstep.idempotency_key}. */
class PrincipalRetryTest extends EndpointTestBase {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT count(*) FROM t",
        "BEGIN; INSERT INTO t SELECT count(*) FROM t; COMMIT",
        "BEGIN; TABLE t; INSERT INTO t SELECT count(*) FROM t; COMMIT"
      })
  void commitsOneKeyOncePerPrincipal(String sql) throws SQLException {
    execute("CREATE TABLE t (id bigint)");

    for (String principal : List.of("first", "", "second", "first", "", "second")) {
      try (Connection writer = connectWithKey(principal)) {
        execute(writer, sql);
      }
    }

    assertThat(query("SELECT id FROM t ORDER BY id")).containsExactly("0", "1", "2");
  }

  @Test
  void readsTheVersionBeforeItsOwnCommitInARetry() throws SQLException {
    execute("CREATE TABLE t (id bigint)");
    List<String> counts = new ArrayList<>();

    for (String principal : List.of("", "first", "second", "first")) {
      try (Connection writer = connectWithKey(principal)) {
        execute(writer, "BEGIN; INSERT INTO t VALUES (1)");
        counts.addAll(query(writer, "SELECT count(*) FROM t"));
        execute(writer, "COMMIT");
      }
    }

    assertThat(counts).containsExactly("1", "2", "3", "2");
  }

  /** Connects with a new token, as after a rotation. */
  private Connection connectWithKey(String principal) throws SQLException {
    TokenStore tokens = endpoint.node().getServices().tokens();
    Grants grants = new Grants(false, Set.of(), Set.of(dataset));
    TokenStore.IssuedToken issued =
        tokens.createToken(
            tokens.authenticate(TestNodes.ADMIN_TOKEN),
            "job",
            principal.isEmpty() ? grants : grants.withPrincipal(principal));
    return endpoint.connect(
        issued.token(),
        "currentSchema=" + dataset + "&options=-c%20lockstep.idempotency_key=" + dataset);
  }
}
