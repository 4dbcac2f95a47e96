package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryContext;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HexLiteralTest extends WarehouseTestBase {
  private static final String TEXT = "\\xdeadbeef";

  @BeforeEach
  void createTable() {
    warehouse.execute("CREATE TABLE fleet.digests (b BLOB, s VARCHAR)");
    execute("INSERT INTO fleet.digests VALUES (#, #)");
  }

  @Test
  void storesBytesInABlobAndTextInAString() {
    execute("INSERT INTO fleet.digests SELECT #, #");
    execute("INSERT INTO fleet.digests VALUES (NULL, NULL)");
    execute("UPDATE fleet.digests SET b = #, s = # WHERE b IS NULL");
    warehouse.commit(
        BaseVersion.LATEST,
        Operation.Sql.of("INSERT INTO fleet.digests VALUES ($1, $1)", List.of(TEXT)));

    assertThat(warehouse.query("SELECT hex(b), s, count(*) FROM fleet.digests GROUP BY ALL"))
        .containsExactly("DEADBEEF|" + TEXT + "|4");
  }

  @Test
  void castsAndComparesAsBytes() {
    execute("CREATE VIEW fleet.matches AS FROM fleet.digests WHERE b IN (#, 'a')");
    assertThat(
            warehouse.query(
                insertLiteral("SELECT #, hex(#::BYTEA) FROM fleet.matches WHERE b = # AND s = #")))
        .containsExactly(TEXT + "|DEADBEEF");

    execute("DELETE FROM fleet.digests WHERE b = #");
    assertThat(warehouse.query("FROM fleet.digests")).isEmpty();
  }

  @Test
  void findsTheTypeOfAParameterAmongAllItsUses() {
    QueryContext context =
        QueryContext.of(
            warehouse.getSnapshot(warehouse.getLatestVersion()), AccessPolicy.ALLOW_ALL);
    Function<String, List<?>> select =
        condition ->
            warehouse
                .getEngine()
                .execute(context, "SELECT s FROM fleet.digests WHERE " + condition, List.of(TEXT))
                .readAllRows();

    assertThat(select.apply("$1 IS NULL OR b = $1")).hasSize(1);
    assertThat(select.apply("$1 IS NULL OR s = $1")).hasSize(1);
    assertThat(select.apply("b = $1 AND hex($1) = 'DEADBEEF'")).hasSize(1);
    warehouse
        .assertRefused(ErrorCode.INVALID_SQL, () -> select.apply("b = $1 AND s = $1"))
        .contains("two parameters");
  }

  private void execute(String template) {
    warehouse.execute(insertLiteral(template));
  }

  private static String insertLiteral(String template) {
    return template.replace("#", "'" + TEXT + "'");
  }
}
