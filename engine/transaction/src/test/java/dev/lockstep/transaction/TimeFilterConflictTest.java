package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimeFilterConflictTest extends WarehouseTestBase {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "date_trunc('minute', ts) < TIMESTAMP '2027-01-01'",
        "ts::DATE = DATE '2026-12-31'",
        "date_trunc('month', ts) = '2026-12-01'"
      })
  void conflictsOnlyWithRowsInsideTheFilter(String condition) {
    BaseVersion base =
        BaseVersion.of(
            warehouse.execute(
                "CREATE TABLE fleet.times AS SELECT TIMESTAMP '2026-12-31' AS ts",
                "CREATE TABLE fleet.totals (n BIGINT)"));
    String select = "SELECT count(*) FROM fleet.times WHERE " + condition;
    List<Runnable> commits =
        List.of(
            () -> warehouse.commit(base, Operation.Sql.of("INSERT INTO fleet.totals " + select)),
            () ->
                warehouse.commit(
                    base,
                    List.of(new DeclaredRead.Query(select, List.of(), 0, false)),
                    Operation.Sql.of("INSERT INTO fleet.totals VALUES (1)")));

    warehouse.execute("INSERT INTO fleet.times VALUES ('2027-01-01')");
    commits.forEach(Runnable::run);
    warehouse.execute("INSERT INTO fleet.times VALUES ('2026-12-31 23:59:59.999999')");
    commits.forEach(commit -> warehouse.assertRefused(ErrorCode.CONFLICT, commit::run));

    assertThat(readTable("fleet.totals")).containsExactly("1", "1");
  }
}
