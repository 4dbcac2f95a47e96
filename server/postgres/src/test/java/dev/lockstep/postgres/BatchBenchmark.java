package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Measures JDBC batches with a commit after each. Run it with {@code -Dtest=BatchBenchmark}. */
class BatchBenchmark extends EndpointTestBase {
  private static final int BATCH_SIZE = Integer.getInteger("batch.size", 500);
  private static final int KEY_COUNT = 10_000;

  /** The test node does not compact, so it refuses writes after about 2,000 files. */
  private static final int MAX_ROUND_ROW_COUNT = 50_000;

  private static final long ROUND_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final String UPDATE =
      "ON CONFLICT (id) DO UPDATE SET sequence = excluded.sequence";
  private static final String WHOLE_ROW =
      UPDATE + ", ts = excluded.ts, speed = excluded.speed, name = excluded.name";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "whole row|PRIMARY KEY|''|" + WHOLE_ROW,
        "insert without key|''|''|''",
        "DO NOTHING|PRIMARY KEY|''|ON CONFLICT DO NOTHING",
        "partial update|PRIMARY KEY|''|" + UPDATE,
        "counter|PRIMARY KEY|''|" + UPDATE + " + t.sequence",
        "LATEST BY|PRIMARY KEY|LATEST BY (sequence)|" + WHOLE_ROW
      })
  void measureForm(String name, String key, String options, String clause) throws SQLException {
    execute(
        "CREATE TABLE t (id bigint %s, sequence bigint NOT NULL, ts timestamp, speed float8, name text) %s"
            .formatted(key, options));
    connection.setAutoCommit(false);
    long sequence = 0;
    StringBuilder rates = new StringBuilder();
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO t VALUES (?, ?, ?, ?, ?) " + clause)) {
      for (int round = 0; round < 4; round++) {
        long startNanos = System.nanoTime();
        long startSequence = sequence;
        while (System.nanoTime() - startNanos < ROUND_NANOS
            && sequence - startSequence < MAX_ROUND_ROW_COUNT) {
          for (int index = 0; index < BATCH_SIZE; index++, sequence++) {
            insert.setLong(1, sequence * 7_919 % KEY_COUNT);
            insert.setLong(2, sequence);
            insert.setTimestamp(3, new Timestamp(1_800_000_000_000L + sequence));
            insert.setDouble(4, sequence / 7.0);
            insert.setString(5, "name-" + sequence % 50);
            insert.addBatch();
          }
          insert.executeBatch();
          connection.commit();
        }
        rates.append(
            " %.0f".formatted((sequence - startSequence) * 1e9 / (System.nanoTime() - startNanos)));
      }
    }
    IO.println(name + ", rows/s after a first round that warms up:" + rates);
    assertThat(query("SELECT count(*) FROM t"))
        .containsExactly(Long.toString(key.isEmpty() ? sequence : Math.min(sequence, KEY_COUNT)));
  }
}
