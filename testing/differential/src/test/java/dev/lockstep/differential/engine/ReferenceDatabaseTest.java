package dev.lockstep.differential.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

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
}
