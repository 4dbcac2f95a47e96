package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;

/** A lone binary COPY, during whose transfer another session replaces the table. */
class ConcurrentCopyTest extends EndpointTestBase {
  @Test
  void failsIfTheTypeOfAColumnChanges() throws SQLException {
    assertSqlState("40001", () -> copyDuring("CREATE OR REPLACE TABLE t (amount bigint)"));

    assertThat(query("TABLE t")).isEmpty();
  }

  @Test
  void succeedsIfOnlyOtherColumnsChange() throws Exception {
    copyDuring("CREATE OR REPLACE TABLE t (note text, amount float8)");

    assertThat(query("TABLE t")).containsExactly("null|1500");
  }

  private void copyDuring(String ddl) throws Exception {
    execute("CREATE TABLE t (amount float8)");
    CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
    ByteArrayOutputStream data = new ByteArrayOutputStream();
    copies.copyOut("COPY (SELECT 1500::float8) TO STDOUT (FORMAT binary)", data);
    CopyIn copy = copies.copyIn("COPY t FROM STDIN (FORMAT binary)");
    try (Connection other = connect("")) {
      execute(other, ddl);
    }
    copy.writeToCopy(data.toByteArray(), 0, data.size());
    copy.endCopy();
  }
}
