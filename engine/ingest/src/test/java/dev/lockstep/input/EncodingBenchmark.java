package dev.lockstep.input;

import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.parquet.ParquetEncoder;
import dev.lockstep.staging.RowReader;
import dev.lockstep.staging.RowSource;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Prints the CPU time and size of small files, step by step. See journal/parquet-encoding.md. */
final class EncodingBenchmark {
  static final TableSchema SCHEMA =
      TestInput.createSchema(
          "event_id BIGINT",
          "vehicle_id BIGINT",
          "customer_id INTEGER",
          "event_time TIMESTAMP",
          "kind VARCHAR",
          "latitude DOUBLE",
          "longitude DOUBLE",
          "distance_m INTEGER",
          "cost DECIMAL",
          "driver VARCHAR");

  /** Enough different files that branch predictors and caches cannot learn one. */
  private static final int FILE_COUNT = 64;

  private EncodingBenchmark() {}

  public static void main(String[] arguments) {
    for (int rowCount : new int[] {25, 100, 500}) {
      Random random = new Random(rowCount);
      List<String> texts =
          Stream.generate(() -> generateJson(rowCount, random)).limit(FILE_COUNT).toList();
      List<RowSource> sources = texts.stream().map(JsonRows::parse).toList();
      List<List<Object[]>> files = sources.stream().map(EncodingBenchmark::convertRows).toList();
      System.out.printf(
          "rows=%d parse=%s fingerprint=%s convert=%s encode=%s bytes=%d%n",
          rowCount,
          measureMicros(texts, JsonRows::parse),
          measureMicros(sources, TestInput::computeFingerprint),
          measureMicros(sources, EncodingBenchmark::convertRows),
          measureMicros(files, EncodingBenchmark::encodeRows),
          encodeRows(files.getFirst()).length);
    }
  }

  static String generateJson(int rowCount, Random random) {
    return IntStream.range(0, rowCount)
        .mapToObj(
            index ->
                String.format(
                    Locale.ROOT,
                    """
        {"event_id":%d,"vehicle_id":%d,"customer_id":%d,"event_time":"%s","kind":"%s","latitude":%.6f,\
        "longitude":%.6f,"distance_m":%d,"cost":"%.2f","driver":"driver-%d"}\
        """,
                    7_000_000_000L + index,
                    random.nextInt(5_000),
                    random.nextInt(50),
                    Instant.ofEpochMilli(1_800_000_000_000L + random.nextInt(2_000)),
                    List.of("move", "stop", "idle", "refuel").get(random.nextInt(4)),
                    random.nextDouble(50, 55),
                    random.nextDouble(-3, 1),
                    random.nextInt(900),
                    random.nextDouble(40),
                    random.nextInt(3_000)))
        .collect(Collectors.joining(",", "[", "]"));
  }

  static List<Object[]> convertRows(RowSource source) {
    List<Object[]> rows = new ArrayList<>();
    try (RowReader reader = source.openReader(SCHEMA)) {
      for (Object[] row = reader.readRow(); row != null; row = reader.readRow()) {
        rows.add(row);
      }
    }
    return rows;
  }

  static byte[] encodeRows(List<Object[]> rows) {
    ParquetEncoder encoder = new ParquetEncoder(SCHEMA.columns());
    encoder.writeRowGroup(rows);
    return encoder.finish();
  }

  /** Returns the thread's CPU microseconds per input in three runs, after two runs of warm-up. */
  static <T> List<Long> measureMicros(List<T> inputs, Function<T, ?> step) {
    List<Long> micros = new ArrayList<>();
    Object[] results = new Object[inputs.size()];
    for (int run = 0; run < 5; run++) {
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      long elapsedNanos = 0;
      long count = 0;
      while (elapsedNanos < 600_000_000) {
        Arrays.setAll(results, index -> step.apply(inputs.get(index)));
        count += results.length;
        elapsedNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
      }
      micros.add(elapsedNanos / count / 1_000);
    }
    return micros.subList(2, micros.size());
  }
}
