package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.auth.Principal;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogCacheTest extends EndpointTestBase {
  @BeforeEach
  void createTable() throws SQLException {
    execute("CREATE TABLE t (id int PRIMARY KEY, name varchar(5) NOT NULL)");
  }

  @Test
  void repeatsMetadataAfterWritesAndUnrelatedDdl() throws SQLException {
    List<List<String>> expected = readMetadata(connection, "t");
    long hitCount = endpoint.server().getCatalogCache().getHitCount();
    execute("INSERT INTO t VALUES (1, 'a'); CREATE TABLE u (id int)");

    assertThat(readMetadata(connection, "t")).isEqualTo(expected).noneMatch(List::isEmpty);
    assertThat(endpoint.server().getCatalogCache().getHitCount()).isEqualTo(hitCount + 3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ADD COLUMN n int",
        "ALTER TABLE t RENAME COLUMN name TO title",
        "ALTER TABLE t RENAME TO u",
        "ALTER TABLE t ALTER COLUMN name DROP NOT NULL",
        "DROP TABLE t; CREATE TABLE t (id bigint PRIMARY KEY, name varchar(5) NOT NULL)",
        "DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY, name varchar(6) NOT NULL)",
        "DROP TABLE t; CREATE TABLE t (id int NOT NULL, name varchar(5) PRIMARY KEY)"
      })
  void followsDdlAndItsRollback(String ddl) throws SQLException {
    List<List<String>> original = readMetadata(connection, "t");
    connection.setAutoCommit(false);

    execute(ddl);
    assertThat(readMetadata(connection, "t")).isNotEqualTo(original);

    connection.rollback();
    assertThat(readMetadata(connection, "t")).isEqualTo(original);
  }

  @ParameterizedTest
  @CsvSource({"a_b, a😀b", "a\\_b, a_b", "a%c, abbc", "a b, a b", "Ab, Ab", "k_pkey, k"})
  void findsNewRelationThatMatches(String pattern, String table) throws SQLException {
    assertThat(readMetadata(connection, pattern).getFirst()).isEmpty();

    execute("CREATE TABLE \"%s\" (id int PRIMARY KEY)".formatted(table));

    assertThat(readMetadata(connection, pattern).getFirst()).hasSize(1);
  }

  @Test
  void followsTheTableOfAView() throws SQLException {
    executeInEngine("CREATE VIEW v AS SELECT id FROM t");
    List<List<String>> original = readMetadata(connection, "v");

    executeInEngine("CREATE OR REPLACE TABLE t (id BIGINT)");

    assertThat(readMetadata(connection, "v")).isNotEqualTo(original);
  }

  @ParameterizedTest
  @ValueSource(strings = {"(SELECT n FROM v)", "current_timestamp"})
  void repeatsNoResultWithOtherInputs(String value) throws SQLException {
    String sql = "SELECT " + value + " FROM pg_class c WHERE c.relname = 't'";
    execute("CREATE VIEW v AS SELECT 1 AS n");
    List<String> original = query(sql);

    execute("CREATE OR REPLACE VIEW v AS SELECT 2 AS n");

    assertThat(query(sql)).isNotEqualTo(original);
  }

  @Test
  void sharesNoResultWithOtherGrants() throws SQLException {
    assertThat(readMetadata(connection, "t")).noneMatch(List::isEmpty);
    var token =
        endpoint
            .node()
            .getServices()
            .tokens()
            .createToken(
                new Principal("admin", Grants.ADMIN),
                "test",
                new Grants(false, Set.of("other"), Set.of()));

    try (Connection other = endpoint.connect(token.token(), "currentSchema=" + dataset)) {
      assertThat(readMetadata(other, "t")).allMatch(List::isEmpty);
    }
  }

  private List<List<String>> readMetadata(Connection source, String table) throws SQLException {
    DatabaseMetaData metadata = source.getMetaData();
    return List.of(
        readRows(metadata.getTables(null, dataset, table, null)),
        readRows(metadata.getPrimaryKeys(null, dataset, table)),
        readRows(metadata.getColumns(null, dataset, table, null)));
  }
}
