package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.LocalDate;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

class TableOptionsPortTest extends EndpointTestBase {
  @Test
  void keepsTheLatestRowAndListsTheOptions() throws SQLException, IOException {
    execute("CREATE SCHEMA tracking");
    execute(
        "CREATE TABLE tracking.positions (id int PRIMARY KEY, seen date NOT NULL, ttl int) LATEST BY (Seen)");
    execute("INSERT INTO tracking.positions VALUES (1, '2027-01-05'), (2, '2027-01-05')");

    int rowCount =
        execute(
            "INSERT INTO tracking.positions VALUES (1, '2027-01-04'), (2, '2027-01-06') ON CONFLICT (id) DO UPDATE SET seen = excluded.seen");
    CopyManager copy = connection.unwrap(PGConnection.class).getCopyAPI();
    copy.copyIn(
        "COPY tracking.positions (id, seen) FROM STDIN (FORMAT csv, UPSERT)",
        new StringReader("1,2027-01-01\n3,2027-01-03\n3,2027-01-02\n"));

    assertThat(rowCount).isEqualTo(1);
    assertSqlState(
        "23505",
        () ->
            copy.copyIn(
                "COPY tracking.positions (id, seen) FROM STDIN (FORMAT csv)",
                new StringReader("1,2027-01-01\n")));
    assertThat(query("SELECT seen FROM tracking.positions ORDER BY id"))
        .containsExactly("2027-01-05", "2027-01-06", "2027-01-03");

    String listOptions =
        "SELECT option_name || '=' || option_value FROM information_schema.table_options WHERE table_schema = 'tracking' ORDER BY 1";
    execute("ALTER TABLE tracking.positions SET TTL seen + INTERVAL 900 YEAR");
    execute("ALTER TABLE tracking.positions SET TTL seen + interval '800 years'");
    assertThat(query(listOptions))
        .containsExactly("latest_by=seen", "ttl=\"seen\" + INTERVAL 800 YEAR");
    execute("CREATE VIEW tracking.all_positions AS SELECT * FROM tracking.positions");
    execute("ALTER TABLE tracking.positions DROP TTL");
    assertThat(query(listOptions)).containsExactly("latest_by=seen");
  }

  @Test
  void skipsOrRefusesRowsBeyondMaxFuture() throws SQLException, IOException {
    execute("CREATE SCHEMA clocks");
    execute("CREATE TABLE clocks.t (id int PRIMARY KEY, seen date NOT NULL) LATEST BY (seen)");
    execute("ALTER TABLE clocks.t SET MAX FUTURE interval '2 days'");
    CopyManager copy = connection.unwrap(PGConnection.class).getCopyAPI();

    try (PreparedStatement upsert =
        connection.prepareStatement(
            "INSERT INTO clocks.t VALUES (1, ?) ON CONFLICT (id) DO UPDATE SET seen = excluded.seen")) {
      for (int year : new int[] {2999, 1990, 2999, 1991, 1989, 2999}) {
        upsert.setObject(1, LocalDate.of(year, 1, 1));
        upsert.addBatch();
      }
      assertThat(upsert.executeBatch()).containsExactly(0, 1, 0, 1, 0, 0);
    }
    copy.copyIn(
        "COPY clocks.t FROM STDIN (FORMAT csv, UPSERT)",
        new StringReader("2,1992-01-01\n2,2999-01-01\n"));
    assertSqlState(
        "22000",
        () ->
            copy.copyIn(
                "COPY clocks.t FROM STDIN (FORMAT csv)", new StringReader("3,2999-01-01\n")));
    execute("ALTER TABLE clocks.t DROP MAX FUTURE");
    execute("INSERT INTO clocks.t VALUES (4, '2999-01-01')");

    assertThat(query("SELECT seen FROM clocks.t ORDER BY id"))
        .containsExactly("1991-01-01", "1992-01-01", "2999-01-01");
  }
}
