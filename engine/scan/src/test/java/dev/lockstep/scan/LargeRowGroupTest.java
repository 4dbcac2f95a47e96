package dev.lockstep.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.data.ParquetTail;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.parquet.write.ParquetEncoder;
import dev.lockstep.scan.vector.Batch;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads row groups that are larger than any that is written now. */
class LargeRowGroupTest extends ScanTestBase {
  private static final int ROW_COUNT = 4_000;

  /** With {@code filler} between the long values, the chunk has a dictionary. */
  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "short")
  void readsPageOfAdjacentLongValues(String filler) {
    checkRows(row -> row >= 1_000 && row < 1_140 ? row + "x".repeat(1 << 20) : filler);
  }

  @Test
  void readsIncompressibleChunkInParts() {
    checkRows(
        row -> {
          byte[] bytes = new byte[36_000];
          new Random(row).nextBytes(bytes);
          return new String(Base64.getEncoder().encode(bytes), StandardCharsets.US_ASCII);
        });
  }

  /** Equal row counts would put all long values, which exceed a decoder's limit, in one segment. */
  @Test
  void readsImportWithAdjacentLongValues() throws IOException {
    history.createTable(0, List.of(BIGINT, ColumnType.of(TypeKind.VARCHAR)));
    IntFunction<String> values = row -> row < 270 ? row + "x".repeat(1 << 20) : null;
    ParquetEncoder encoder = new ParquetEncoder(history.getColumns());
    encoder.writeRowGroup(createRows(values));
    Path file = Files.write(directory.resolve("import.parquet"), encoder.finish());
    FileLocation location = ParquetTail.describeImport(file, "s3://archive/events");
    history.objects.overwriteObject(location.objectKey(), Files.readAllBytes(file));
    history.writeEntries(
        new EntryContent.Rows(
            new DataFile(
                location, ROW_COUNT, 1, List.of(1, 2), List.of("c1", "c2"), Bounds.UNKNOWN)));

    checkScan(values);
  }

  private void checkRows(IntFunction<String> values) {
    history.createTable(0, List.of(BIGINT, ColumnType.of(TypeKind.VARCHAR)));
    history.writeEntries(history.stageRows(createRows(values), ROW_COUNT));
    checkScan(values);
  }

  private static List<Object[]> createRows(IntFunction<String> values) {
    return new AbstractList<>() {
      @Override
      public Object[] get(int row) {
        return new Object[] {(long) row, values.apply(row)};
      }

      @Override
      public int size() {
        return ROW_COUNT;
      }
    };
  }

  private void checkScan(IntFunction<String> values) {
    scanner = openScanner(store, "small", 16 << 20, 1 << 30);

    int rowCount = 0;
    try (Scan scan = scanner.openScan(this, createRequest(Filter.all(), 1, 2))) {
      for (Batch batch = scan.readBatch(); batch != null; batch = scan.readBatch()) {
        for (List<Object> row : listRows(batch)) {
          assertThat(row.getFirst()).isEqualTo((long) rowCount);
          // A failure must not print megabytes.
          assertThat(Objects.equals(row.getLast(), values.apply(rowCount++))).isTrue();
        }
      }
    }
    assertThat(rowCount).isEqualTo(ROW_COUNT);
  }
}
