package dev.lockstep.differential.engine;

import static dev.lockstep.differential.history.DecimalOperands.markOperand;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReferenceDatabaseTest {
  @Test
  void listsOnlyConstantsThatOverflowTheirBoundType() throws SQLException {
    try (ReferenceDatabase reference = new ReferenceDatabase()) {
      reference.runTransaction(List.of("CREATE TABLE t (m DECIMAL(4,2), n DECIMAL(9,2), v TEXT)"));

      assertThat(reference.listConstantErrors("FROM t WHERE m <> '-999.99'"))
          .containsExactly(
              "Conversion Error: Could not convert string \"-999.99\" to DECIMAL(4,2)");
      assertThat(reference.listConstantErrors("FROM t WHERE m = '9.5' OR n = '999' OR v = '999'"))
          .isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT max(j) FROM t | true | false
          DELETE FROM t WHERE j < j | true | false
          CREATE VIEW v AS SELECT a.m FROM t a JOIN t b ON a.j < b.j | true | false
          SELECT j.a FROM t ORDER BY 1 | true | false
          SELECT j, max(m) FROM t WHERE j = j GROUP BY 1 ORDER BY 1 | false | false
          SELECT coalesce(sum(m), 0.001) FROM t | false | true
          SELECT coalesce(m, 0.001) FROM t | false | false
          """)
  void findsOnlyTheConstructsThatAStatementHas(
      String sql, boolean ordersJson, boolean roundsDecimal) throws SQLException {
    try (ReferenceDatabase reference = new ReferenceDatabase()) {
      reference.runTransaction(List.of("CREATE TABLE t (m DECIMAL(4,2), j JSON)"));

      assertThat(reference.readPlan(sql))
          .returns(ordersJson, ReferencePlan::ordersJson)
          .returns(roundsDecimal, ReferencePlan::roundsDecimal);
    }
  }

  @Test
  void addsTheCastsThatKeepEveryDecimal() throws SQLException {
    String inner =
        "coalesce(%s, %s)".formatted(markOperand(1, "wide", ""), markOperand(1, "0.001", ""));
    String sql =
        "SELECT %s AS x FROM t WHERE m < '0.001' UNION SELECT %s FROM t ORDER BY 1"
            .formatted(markOperand(0, inner, ""), markOperand(0, "m * 1::DECIMAL(36,0)", "m"));
    try (ReferenceDatabase reference = new ReferenceDatabase()) {
      reference.runTransaction(
          List.of("CREATE TABLE t AS SELECT NULL::DECIMAL(38,2) AS wide, 0::DECIMAL(4,2) AS m"));

      assertThat(reference.runQuery(reference.addExactCasts(sql)))
          .isEqualTo(
              reference.runQuery("FROM (VALUES (0::DECIMAL(38,3)), (0.001)) AS expected(x)"));
    }
  }

  @ParameterizedTest
  @CsvSource({"2, true", "1, false"})
  void removesAConstantOfAWriteOnlyIfNoRowNeedsIt(int id, boolean isRemoved) throws SQLException {
    try (ReferenceDatabase reference = new ReferenceDatabase()) {
      reference.runTransaction(
          List.of("CREATE TABLE t AS SELECT 1 AS id, 1::DECIMAL(4,2) AS m, 0 AS n"));
      List<String> write = List.of("UPDATE t SET n = 1 WHERE m < '999' AND id = " + id);
      Outcome.Failure failure = (Outcome.Failure) reference.runQuery("SELECT '999'::DECIMAL(4,2)");

      assertThat(reference.removeUnneededConstant(write, failure).isPresent()).isEqualTo(isRemoved);
    }
  }
}
