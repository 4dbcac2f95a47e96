package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The query of CREATE TABLE AS reads the state before its own statement. */
class CatalogCopyTest extends WarehouseTestBase {
  private static final String LISTING =
      "SELECT table_name || '.' || column_name AS path FROM information_schema.columns WHERE table_schema = 'd'";

  @BeforeEach
  void createTable() {
    warehouse.execute("CREATE SCHEMA d", "CREATE TABLE d.t (id INT)");
  }

  @Test
  void omitsTheCreatedTable() {
    warehouse.execute("CREATE TABLE d.paths AS " + LISTING);

    assertThat(warehouse.query("FROM d.paths")).containsExactly("t.id");
  }

  @Test
  void listsOnlyTheReplacedTable() {
    warehouse.execute("CREATE OR REPLACE TABLE d.t AS " + LISTING);

    assertThat(warehouse.query("FROM d.t")).containsExactly("t.id");
  }

  @Test
  void namesTheReplacedTableInAnError() {
    warehouse
        .assertRefused(
            ErrorCode.INVALID_DATA,
            () ->
                warehouse.execute(
                    "CREATE OR REPLACE TABLE d.t PRIMARY KEY (id) AS SELECT 1 AS id FROM range(2)"))
        .startsWith("table d.t: duplicate key");
  }
}
