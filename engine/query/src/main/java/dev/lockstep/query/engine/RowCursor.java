package dev.lockstep.query.engine;

import dev.lockstep.duckdb.RowBatch;
import dev.lockstep.duckdb.RowReader;
import java.sql.Connection;
import java.sql.SQLException;

/** A started query. Its methods run on worker threads. */
final class RowCursor {
  private static final long BATCH_BYTES = 1 << 20;

  private final RowReader reader;
  private final RowBatch firstBatch;

  private RowCursor(RowReader reader) throws SQLException {
    this.reader = reader;
    this.firstBatch = readBatch();
  }

  static RowCursor open(Connection connection, String sql) throws SQLException {
    return new RowCursor(new RowReader(connection, sql));
  }

  RowBatch getFirstBatch() {
    return firstBatch;
  }

  RowBatch readBatch() throws SQLException {
    return reader.readBatch(BATCH_BYTES);
  }
}
