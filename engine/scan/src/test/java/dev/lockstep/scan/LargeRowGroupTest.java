package dev.lockstep.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.scan.vector.Batch;
import java.nio.charset.StandardCharsets;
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

  private void checkRows(IntFunction<String> values) {
    history.createTable(0, List.of(BIGINT, ColumnType.of(TypeKind.VARCHAR)));
    List<Object[]> rows =
        new AbstractList<>() {
          @Override
          public Object[] get(int row) {
            return new Object[] {(long) row, values.apply(row)};
          }

          @Override
          public int size() {
            return ROW_COUNT;
          }
        };
    history.writeEntries(history.stageRows(rows, ROW_COUNT));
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
