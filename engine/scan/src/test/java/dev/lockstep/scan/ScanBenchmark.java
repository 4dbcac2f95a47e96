package dev.lockstep.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.ByteSource;
import dev.lockstep.parquet.metadata.ChunkLocation;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.parquet.read.ParquetDecoder;
import dev.lockstep.parquet.read.VectorDecoder;
import dev.lockstep.parquet.write.ParquetEncoder;
import dev.lockstep.scan.column.DecodedColumn;
import dev.lockstep.scan.vector.Batch;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.ThrowingSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Prints the figures of journal/one-scan.md. Run it with {@code -Dtest=ScanBenchmark}. */
class ScanBenchmark extends ScanTestBase {
  private static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int TENANT_COUNT = 1000;

  private final Random random = new Random(1);

  private void createTable(int keyCount) {
    history.createTable(
        keyCount,
        List.of(
            BIGINT,
            BIGINT,
            ColumnType.ofDecimal(12, 2),
            ColumnType.of(TypeKind.DOUBLE),
            ColumnType.of(TypeKind.VARCHAR)));
  }

  private Object[] createRow(long tenant, long minute) {
    return new Object[] {
      tenant,
      minute,
      random.nextInt(10) == 0 ? null : BigDecimal.valueOf(random.nextInt(1_000_000), 2),
      random.nextDouble(),
      "type" + random.nextInt(8)
    };
  }

  private List<Object[]> createClusteredRows(int rowsPerTenant) {
    return IntStream.range(0, TENANT_COUNT * rowsPerTenant)
        .mapToObj(index -> createRow(index / rowsPerTenant, index % rowsPerTenant))
        .toList();
  }

  /** One tenant of 500,000 clustered rows, with 32 to 48 small files and 4 to 6 pending deletes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void measureWarmScan(int keyCount) {
    createTable(keyCount);
    history.writeEntries(
        history.stageRows(createClusteredRows(500), ParquetEncoder.MAX_ROW_GROUP_ROW_COUNT));
    for (int commit = 1; commit <= 48; commit++) {
      List<Object[]> rows =
          random
              .longs(0, TENANT_COUNT)
              .distinct()
              .limit(100)
              .mapToObj(tenant -> createRow(tenant, random.nextInt(600)))
              .toList();
      history.writeEntries(history.stageRows(rows, rows.size()));
      if (commit % 8 == 0) {
        history.writeEntries(history.createDelete(Filter.equalTo(2, Value.ofLong(commit))));
      }
      followCommits();
      ScanRequest request = createRequest(Filter.all(), 2, 3, 5);
      String cost =
          measureTask(
              5_000,
              () ->
                  runScan(request, Filter.equalTo(1, Value.ofLong(random.nextInt(TENANT_COUNT)))));
      if (commit >= 32 && commit % 8 == 0) {
        System.out.printf("key_columns=%d small_files=%d: %s per scan%n", keyCount, commit, cost);
      }
    }
  }

  /** Three columns of 500,000 rows, with filters that no block bound decides. */
  @Test
  void measureWideScans() {
    createTable(0);
    history.writeEntries(
        history.stageRows(createClusteredRows(500), ParquetEncoder.MAX_ROW_GROUP_ROW_COUNT));
    ScanRequest request = createRequest(Filter.all(), 2, 3, 5);
    Filter range = new Filter.Range(4, Value.ofDouble(0.9), true, null, false);
    Filter list =
        Filter.or(
            random
                .longs(50, 0, 500)
                .mapToObj(minute -> Filter.equalTo(2, Value.ofLong(minute)))
                .toList());
    for (int round = 0; round < 4; round++) {
      System.out.printf(
          "all rows %s; range %s; list %s%n",
          Stream.of(Filter.all(), range, list)
              .map(filter -> measureTask(100, () -> runScan(request, filter)))
              .toArray());
    }
  }

  private long runScan(ScanRequest request, Filter filter) {
    counters = new ScanCounters();
    long rowCount = 0;
    try (Scan scan =
        scanner.openScan(this, ScanRequest.of(request.table(), request.columns(), filter))) {
      for (Batch batch = scan.readBatch(); batch != null; batch = scan.readBatch()) {
        rowCount += batch.rowCount();
      }
    }
    return rowCount;
  }

  @ParameterizedTest
  @CsvSource({"100, 10000", "120000, 20"})
  void measureDecoders(int rowCount, int repeatCount) {
    createTable(0);
    ParquetEncoder encoder = new ParquetEncoder(history.getColumns());
    encoder.writeRowGroup(createClusteredRows(120).subList(0, rowCount));
    byte[] content = encoder.finish();
    for (int round = 0; round < 4; round++) {
      System.out.printf(
          "rows=%d: boxed rows %s; packed columns %s%n",
          rowCount,
          measureTask(repeatCount, () -> decodeBoxedRows(content)),
          measureTask(repeatCount, () -> decodePackedColumns(content)));
    }
  }

  private static long decodeBoxedRows(byte[] content) throws IOException {
    ParquetFooter footer = ParquetFooter.read(content);
    ParquetDecoder decoder = new ParquetDecoder(content, footer, footer.getColumns());
    long rowCount = 0;
    while (decoder.readRow() != null) {
      rowCount++;
    }
    return rowCount;
  }

  private static long decodePackedColumns(byte[] content) throws IOException {
    ParquetFooter footer = ParquetFooter.read(content);
    long byteCount = 0;
    for (ParquetColumn column : footer.getColumns()) {
      ChunkLocation chunk = ChunkLocation.of(footer.getRowGroups().getFirst(), column);
      byteCount +=
          DecodedColumn.of(
                  VectorDecoder.decodeRows(
                      ByteSource.ofRange(content, 0),
                      column,
                      chunk,
                      column.getScale(),
                      0,
                      new long[(int) footer.getRowCount()]))
              .getByteCount();
    }
    return byteCount;
  }

  private static String measureTask(int repeatCount, ThrowingSupplier<Long> task) {
    long startNanos = THREADS.getCurrentThreadCpuTime();
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    long total = 0;
    for (int i = 0; i < repeatCount; i++) {
      total += assertDoesNotThrow(task);
    }
    double micros = (THREADS.getCurrentThreadCpuTime() - startNanos) / 1e3 / repeatCount;
    long byteCount = (THREADS.getCurrentThreadAllocatedBytes() - startBytes) / repeatCount;
    assertThat(total).isPositive();
    return "%.1f us of CPU, %d bytes allocated".formatted(micros, byteCount);
  }
}
