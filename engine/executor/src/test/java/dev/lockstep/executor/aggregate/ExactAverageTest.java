package dev.lockstep.executor.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.executor.expression.ValueType.Kind;
import dev.lockstep.scan.vector.Vector;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ExactAverageTest {
  /** An intermediate rounding changes about one average in 2,000. */
  private static final int GROUP_COUNT = 30_000;

  @ParameterizedTest
  @CsvSource({
    "SMALLINT, 0, 0, 4",
    "INTEGER, 0, 0, 9",
    "BIGINT, 0, 0, 19",
    "DECIMAL, 4, 2, 4",
    "DECIMAL, 18, 4, 12",
    "DECIMAL, 18, 13, 14",
    "DECIMAL, 18, 18, 18",
    "DECIMAL, 38, 0, 36",
    "DECIMAL, 38, 9, 22",
    "DECIMAL, 38, 23, 10",
    "DECIMAL, 38, 36, 30",
    "DECIMAL, 38, 37, 36",
    "DECIMAL, 38, 38, 20"
  })
  void equalsDuckDbInEveryBit(Kind kind, int precision, int scale, int digitCount)
      throws SQLException {
    ValueType input = new ValueType(kind, precision, scale);
    String type = kind == Kind.DECIMAL ? "DECIMAL(%d, %d)".formatted(precision, scale) : "" + kind;
    String sql =
        """
        SELECT sum(v)::VARCHAR, count(v), avg(v) FROM (
          SELECT hash(range) %% %1$d AS k,
            lpad(left('8' || reverse(hash(range, 1) || '' || hash(range, 2)), %2$d), 40, '0') AS digits,
            (if(k %% 2 = 0, '', '-') || left(digits, 40 - %3$d) || '.' || right(digits, %3$d))::%4$s AS v
          FROM range(7 * %1$d)) GROUP BY k
        """
            .formatted(GROUP_COUNT, digitCount, scale, type);
    List<String> differences = new ArrayList<>();
    int comparedCount = 0;
    // The engine disables this optimizer too.
    try (Connection connection =
            DriverManager.getConnection(
                "jdbc:duckdb:;autoinstall_known_extensions=false;autoload_known_extensions=false;"
                    + "threads=1;disabled_optimizers=aggregate_function_rewriter");
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      for (; rows.next(); comparedCount++) {
        Object sum = Vector.narrowInteger(new BigDecimal(rows.getString(1)).unscaledValue());
        double average = ExactAverage.forInput(input).divide(sum, input, rows.getLong(2));
        if (average != rows.getDouble(3)) {
          differences.add(rows.getString(1) + " / " + rows.getLong(2));
        }
      }
    }
    assertThat(comparedCount).isGreaterThan(GROUP_COUNT / 2);
    assertThat(differences.stream().limit(3)).as("%d differences", differences.size()).isEmpty();
  }
}
