package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatementSyntaxTest extends WarehouseTestBase {
  @Test
  void createsATableFromACteNamedData() {
    String query = "WITH data AS (SELECT 7 AS id) SELECT * FROM data";

    warehouse.execute("CREATE TABLE fleet.filled AS " + query);
    warehouse.execute("CREATE TABLE fleet.unfilled AS " + query + " WITH NO DATA");

    assertThat(readTable("fleet.filled")).containsExactly("7");
    assertThat(readTable("fleet.unfilled")).isEmpty();
  }

  @Test
  void mergesOnAColumnThatIsQualifiedWithItsDataset() {
    warehouse.execute(
        "MERGE INTO fleet.vehicles USING (SELECT 1 AS id) s ON fleet.vehicles.id = s.id"
            + " WHEN MATCHED THEN UPDATE SET trips = 11");

    assertThat(readTable(VEHICLES)).contains("1|North|11");
  }

  @Test
  void updatesOnConflictFromAColumnThatIsQualifiedWithItsDataset() {
    warehouse.execute(
        "INSERT INTO fleet.vehicles (id, trips) VALUES (1, 1)"
            + " ON CONFLICT DO UPDATE SET trips = fleet.vehicles.trips + excluded.trips");

    assertThat(readTable(VEHICLES)).contains("1|North|11");
  }

  @Test
  void refusesAnAggregateInTheInsertOfAMerge() {
    assertThatThrownBy(
            () ->
                warehouse.execute(
                    "MERGE INTO fleet.events e USING (SELECT 9 AS id) s ON e.id = s.id"
                        + " WHEN NOT MATCHED THEN INSERT (id) VALUES (max(s.id))"))
        .isInstanceOf(LockstepException.class)
        .hasMessageContaining("cannot be aggregates");
  }

  @Test
  void acceptsAnAggregateInASubqueryOfAMerge() {
    warehouse.execute(
        "MERGE INTO fleet.vehicles v USING (SELECT 99 AS id) s ON v.id = s.id WHEN NOT MATCHED"
            + " THEN INSERT (id, trips) VALUES (s.id, (SELECT max(range) FROM range(5)))");

    assertThat(warehouse.query("SELECT trips FROM fleet.vehicles WHERE id = 99"))
        .containsExactly("4");
  }

  @Test
  void refusesUnnestAndWindowFunctionsInTheValuesOfAMerge() {
    String merge = "MERGE INTO fleet.vehicles v USING (SELECT 99 AS id) s ON v.id = s.id";
    for (String statement :
        List.of(
            merge + " WHEN NOT MATCHED THEN INSERT (id) VALUES (%s)",
            merge + " WHEN MATCHED THEN UPDATE SET trips = %s")) {
      for (String value : List.of("unnest([98, 99])", "(97 + row_number() OVER ())")) {
        String sql = statement.formatted(value);
        assertThatThrownBy(() -> warehouse.execute(sql), sql)
            .hasMessageContaining("only in a subquery");
      }
    }
  }

  @Test
  void acceptsUnnestAndWindowFunctionsInASubqueryOfAMerge() {
    warehouse.execute(
        "MERGE INTO fleet.vehicles v USING (SELECT unnest([99]) AS id) s ON v.id = s.id"
            + " WHEN NOT MATCHED THEN INSERT (id, trips)"
            + " VALUES (s.id, (SELECT row_number() OVER ()) + (FROM unnest([3])))");

    assertThat(warehouse.query("SELECT trips FROM fleet.vehicles WHERE id = 99"))
        .containsExactly("4");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE fleet.t SET tags = unnest(string_split(tags, ','))",
        "UPDATE fleet.t SET tags = upper(regexp_split_to_table(tags, ',')) WHERE id < 3",
        "UPDATE fleet.t SET tags = unlist([]) WHERE id % 2 = 1",
        "UPDATE fleet.vehicles SET trips = generate_subscripts([], 1)",
        "INSERT INTO fleet.vehicles (id) VALUES (1) ON CONFLICT DO UPDATE SET trips = unnest([])"
      })
  void refusesUnnestInAnAssignment(String sql) {
    warehouse.execute(
        "CREATE TABLE fleet.t (id INTEGER, tags TEXT)",
        "INSERT INTO fleet.t VALUES (1, NULL), (2, 'a,b'), (3, 'c')");

    warehouse
        .assertRefused(ErrorCode.INVALID_SQL, () -> warehouse.execute(sql))
        .contains("only in a subquery");
  }

  @Test
  void refusesUnnestAfterAColumnNamedValues() {
    warehouse.execute("CREATE TABLE fleet.t (\"values\" TEXT, tags TEXT)");
    String sql = "UPDATE fleet.t SET tags = concat(values, unnest(string_split(tags, ',')))";

    warehouse
        .assertRefused(ErrorCode.INVALID_SQL, () -> warehouse.execute(sql))
        .contains("only in a subquery");
  }

  @Test
  void acceptsAWindowFunctionAndUnnestInASubqueryOfAnAssignment() {
    warehouse.execute(
        "CREATE TABLE fleet.t (id INTEGER, tags TEXT)",
        "INSERT INTO fleet.t VALUES (10, 'a,b'), (20, 'c')",
        "UPDATE fleet.t SET id = row_number() OVER (ORDER BY id),"
            + " tags = (SELECT max(tag) FROM unnest(string_split(tags, ',')) u(tag))");

    assertThat(readTable("fleet.t")).containsExactly("1|b", "2|c");
  }

  @Test
  void mergesOnASourceColumnThatIsNamedLikeAKeyword() {
    warehouse.execute(
        "CREATE TABLE fleet.t (day DATE, total INTEGER)",
        "INSERT INTO fleet.t VALUES ('1999-01-01', 1)");

    warehouse.execute(
        """
        MERGE INTO fleet.t USING (SELECT DATE '1999-01-01' AS "Current_Date") s
        ON t.day = current_date
        WHEN MATCHED THEN UPDATE SET total = 6 WHEN NOT MATCHED THEN INSERT (total) VALUES (5)""");

    assertThat(readTable("fleet.t")).containsExactly("1999-01-01|6");
  }
}
