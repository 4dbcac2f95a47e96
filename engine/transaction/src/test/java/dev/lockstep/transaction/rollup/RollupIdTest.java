package dev.lockstep.transaction.rollup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.transaction.WarehouseTestBase;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The id selects stored partial aggregates. See journal/bugs/view-keeps-earlier-rounding.md. */
class RollupIdTest extends WarehouseTestBase {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT round(x, 2) AS k, count(*) AS n FROM fleet.t GROUP BY 1 | false
          SELECT sum(round(x, 2)) AS total FROM fleet.t | false
          SELECT count(*) AS n FROM fleet.t WHERE round(x, 2) > 1 | false
          SELECT floor(x) AS k, round(sum(x), 2) AS total FROM fleet.t GROUP BY 1 | true
          """)
  void keepsTheIdOfFormat3UnlessItRoundsRows(String query, boolean keepsId) {
    long version =
        warehouse.execute(
            "CREATE TABLE fleet.t (x DOUBLE)", "CREATE MATERIALIZED VIEW fleet.v AS " + query);
    Rollup rollup =
        warehouse
            .getSnapshot(version)
            .getTable(TableName.parse("fleet.t"))
            .getSchema()
            .rollups()
            .getFirst();

    long earlierId = Hashing.sha256().hashBytes(rollup.definition().toByteArray()).asLong() >>> 1;

    assertThat(rollup.id() == earlierId).isEqualTo(keepsId);
  }
}
