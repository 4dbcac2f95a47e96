package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.common.TlsFiles;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.auth.Quota;
import dev.lockstep.server.auth.TokenStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import okhttp3.tls.HeldCertificate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

class SecurityTest extends EndpointTestBase {
  private static final Principal ADMIN = new Principal("admin", Grants.ADMIN);

  private TokenStore.IssuedToken token;
  private Connection limited;

  @BeforeAll
  void createOtherDatasets() throws SQLException {
    try (Connection admin = endpoint.connect()) {
      execute(
          admin,
          """
          CREATE SCHEMA secret; CREATE TABLE secret.secret_table (secret_id BIGINT PRIMARY KEY);
          INSERT INTO secret.secret_table VALUES (1); CREATE VIEW secret.secret_view AS SELECT 'secret';
          CREATE SCHEMA readable; CREATE TABLE readable.t (id BIGINT)""");
    }
  }

  @BeforeEach
  void connectWithLimitedToken() throws SQLException {
    execute("CREATE TABLE t (id BIGINT); CREATE VIEW v AS SELECT * FROM secret.secret_table");
    token =
        endpoint
            .node()
            .getServices()
            .tokens()
            .createToken(ADMIN, "test", new Grants(false, Set.of("readable"), Set.of(dataset)));
    limited = endpoint.connect(token.token(), "currentSchema=" + dataset);
  }

  @AfterEach
  void closeLimitedConnection() throws SQLException {
    limited.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM secret.secret_table",
        "SELECT * FROM secret.missing",
        "SELECT * FROM v",
        "BEGIN; SELECT * FROM secret.secret_table",
        "SET search_path = secret; SELECT * FROM secret_table",
        "SELECT * FROM pg_class, secret.secret_table",
        "SELECT quote_ident((SELECT secret_id::text FROM secret.secret_table))",
        "DESCRIBE secret.secret_table",
        "INSERT INTO t SELECT * FROM secret.secret_table",
        "INSERT INTO secret.secret_table VALUES (2)",
        "BEGIN; DELETE FROM secret.secret_table",
        "DROP TABLE secret.secret_table",
        "COPY secret.secret_table FROM STDIN",
        "COPY secret.missing FROM STDIN",
        "COPY readable.t FROM STDIN",
        "INSERT INTO readable.t VALUES (1)"
      })
  void refusesAccessToAnotherDataset(String sql) throws SQLException {
    assertSqlState("42501", () -> execute(limited, sql));

    assertThat(query("SELECT * FROM secret.secret_table")).containsExactly("1");
  }

  @Test
  void refusesToDescribeAnotherDataset() {
    assertSqlState(
        "42501", () -> limited.prepareStatement("SELECT * FROM secret.secret_table").getMetaData());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "pg_namespace",
        "pg_class",
        "pg_attribute",
        "pg_constraint",
        "pg_tables",
        "information_schema.columns",
        "information_schema.tables",
        "information_schema.schemata"
      })
  void hidesOtherDatasetsInTheCatalog(String relation) throws SQLException {
    assertThat(query("SELECT * FROM " + relation)).anyMatch(row -> row.contains("secret"));
    assertThat(query(limited, "SELECT * FROM " + relation))
        .noneMatch(row -> row.contains("secret"));
  }

  @Test
  void hidesOtherDatasetsInCatalogFunctions() throws SQLException {
    String sql =
        "SELECT to_regclass('secret.secret_table'), pg_get_viewdef(%s), has_schema_privilege('secret', 'usage')"
            .formatted(query("SELECT 'secret.secret_view'::regclass::oid").getFirst());

    assertThat(query(sql).getFirst()).doesNotContain("null");
    assertThat(query(limited, sql)).containsExactly("null|null|null");
    assertThat(
            query(
                limited,
                "SELECT has_table_privilege('readable.t', 'select'), has_table_privilege('readable.t', 'insert')"))
        .containsExactly("t|f");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "pg_catalog.duckdb_tables()",
        "pg_catalog.read_text('missing.txt')",
        "temp.main.lockstep_columns",
        "pg_catalog.pg_prepared_statements"
      })
  void validatesCatalogQueriesLikeAnyOther(String source) {
    assertThatThrownBy(() -> query(limited, "SELECT * FROM pg_class, " + source))
        .hasMessageFindingMatch("not allowed|not of the form|does not exist");
  }

  @ParameterizedTest
  @CsvSource({
    "INSERT INTO t VALUES (1), true",
    "CREATE TABLE secret.keyed AS SELECT 1 AS id, false",
    "DROP TABLE IF EXISTS secret.missing, false"
  })
  void getsTheTimeOfAKeyOnlyIfItCanReadThatCommit(String write, boolean isReadable)
      throws SQLException {
    String begin = "BEGIN; SET LOCAL lockstep.idempotency_key = '%s'; ".formatted(dataset);
    execute(begin + write);
    String time = query("SELECT now()").getFirst();
    execute("COMMIT");

    execute(limited, begin + "INSERT INTO t VALUES (1)");

    assertThat(query(limited, "SELECT now()").contains(time)).isEqualTo(isReadable);
  }

  @Test
  void endsTheSessionOfARevokedTokenBeforeItCommits() throws SQLException {
    execute(limited, "BEGIN; INSERT INTO t VALUES (1)");

    endpoint.node().getServices().tokens().revokeToken(ADMIN, token.info().id());

    assertSqlState("28P01", () -> execute(limited, "COMMIT"));
    assertSqlState("28P01", () -> endpoint.connect(token.token(), ""));
    assertThat(query("SELECT * FROM t")).isEmpty();
  }

  @Test
  void commitsNoCopyWhoseTokenIsRevokedBeforeItsEnd() throws SQLException {
    CopyIn copy = limited.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY t FROM STDIN");
    copy.writeToCopy(new byte[] {'1', '\n'}, 0, 2);

    endpoint.node().getServices().tokens().revokeToken(ADMIN, token.info().id());

    assertThatThrownBy(copy::endCopy).isInstanceOf(SQLException.class);
    assertThat(query("SELECT * FROM t")).isEmpty();
  }

  @Test
  void logsAndLimitsTheQueriesOfAToken() throws SQLException {
    String tenantId = "token:" + token.info().id();
    endpoint
        .node()
        .getServices()
        .tokens()
        .getQuotas()
        .setQuota(ADMIN, new Quota(tenantId, 0.001, null));

    execute(limited, "SELECT sum(hash(range)) FROM range(30000000)");

    assertSqlState("53000", () -> execute(limited, "SELECT * FROM t"));
    assertThat(
            query(
                "SELECT DISTINCT outcome FROM information_schema.query_log WHERE tenant = '"
                    + tenantId
                    + "'"))
        .containsExactlyInAnyOrder("OK", "OVERLOADED");
  }

  @Test
  void refusesAWrongLogin() {
    assertSqlState("28P01", () -> endpoint.connect("wrong-token", ""));
    assertSqlState("28000", () -> connect("user=postgres"));
    assertSqlState("3D000", () -> connect("PGDBNAME=postgres"));
  }

  @Test
  void requiresTlsOnANodeThatHasACertificate(@TempDir Path directory) throws Exception {
    HeldCertificate identity =
        new HeldCertificate.Builder().addSubjectAlternativeName("127.0.0.1").build();
    Path certificate = Files.writeString(directory.resolve("node.pem"), identity.certificatePem());
    Path key = Files.writeString(directory.resolve("key.pem"), identity.privateKeyPkcs8Pem());

    try (TestNodes tlsNodes = new TestNodes(directory)) {
      var secure =
          tlsNodes.startNode(Set.of(Duty.values()), new TlsFiles(certificate, key, certificate), 1);
      assertSqlState("28000", () -> secure.connect(TestNodes.ADMIN_TOKEN, "sslmode=disable"));
      String options = "sslmode=verify-full&sslrootcert=" + certificate;
      try (Connection client = secure.connect(TestNodes.ADMIN_TOKEN, options)) {
        assertThat(query(client, "SELECT * FROM range(100000)")).hasSize(100_000);
        assertSqlState("53300", () -> secure.connect(TestNodes.ADMIN_TOKEN, options));
      }
    }
  }
}
