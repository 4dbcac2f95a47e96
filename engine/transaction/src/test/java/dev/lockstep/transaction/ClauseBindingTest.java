package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The clauses of MERGE and ON CONFLICT, which are bound on temporary relations. */
class ClauseBindingTest extends WarehouseTestBase {
  private static final String MERGE =
      "MERGE INTO fleet.t USING (VALUES (1), (2)) s(id) ON s.id = t.id ";

  @BeforeEach
  void createTable() {
    warehouse.execute(
        "CREATE TABLE fleet.t (id INT PRIMARY KEY, b BLOB, note VARCHAR, \"localtime\" VARCHAR)",
        "INSERT INTO fleet.t VALUES (1, '\\xdead', NULL, 'noon')");
  }

  @Test
  void decodesHexadecimalLiteralsOfAMerge() {
    warehouse.execute(
        MERGE
            + "WHEN MATCHED AND b = '\\xdead' AND t.id IN (SELECT 1) THEN UPDATE SET b = '\\xbeef', note = '\\xbeef'"
            + " WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT (id, b) VALUES (s.id, '\\xcafe')");

    assertThat(warehouse.query("SELECT hex(b), note FROM fleet.t ORDER BY id"))
        .containsExactly("BEEF|\\xbeef", "CAFE|null");
  }

  @Test
  void decodesHexadecimalLiteralsOfAnUpsert() {
    warehouse.execute(
        "INSERT INTO fleet.t (id) VALUES (1) ON CONFLICT DO UPDATE SET b = '\\xbeef' WHERE t.b = '\\xdead'");

    assertThat(warehouse.query("SELECT hex(b) FROM fleet.t")).containsExactly("BEEF");
  }

  @Test
  void readsAColumnThatIsNamedLikeASessionKeyword() {
    warehouse.execute(MERGE + "WHEN MATCHED THEN UPDATE SET note = localtime");

    assertThat(warehouse.query("SELECT note FROM fleet.t")).containsExactly("noon");
  }
}
