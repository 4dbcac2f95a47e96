package dev.lockstep.differential.engine;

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
