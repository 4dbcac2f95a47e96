package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StatementSyntaxTest extends WarehouseTestBase {
  @Test
  void createsATableFromACteNamedData() {
    String query = "WITH data AS (SELECT 7 AS id) SELECT * FROM data";

    warehouse.execute("CREATE TABLE fleet.filled AS " + query);
    warehouse.execute("CREATE TABLE fleet.unfilled AS " + query + " WITH NO DATA");

    assertThat(readTable("fleet.filled")).containsExactly("7");
    assertThat(readTable("fleet.unfilled")).isEmpty();
  }
}
