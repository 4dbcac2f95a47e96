package dev.lockstep.parquet.write;

import dev.lockstep.format.data.ParquetTail;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.StoredKeyIndex;
import dev.lockstep.parquet.codec.ByteSink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the {@link StoredKeyIndex} of one file. The first row group decides on the column: the
 * first of the key whose values are nearly distinct, and which bounds cannot locate.
 */
final class KeyIndexWriter {
  /** A time is looked up with other columns, or by range. */
  private static final Set<TypeKind> INDEXED_KINDS =
      Set.of(TypeKind.INTEGER, TypeKind.BIGINT, TypeKind.VARCHAR, TypeKind.BLOB, TypeKind.UUID);

  private static final double MIN_DISTINCT_SHARE = 0.9;

  /** Bounds locate integers that fill at least this share of their range. */
  private static final double MAX_DENSITY = 0.25;

  private final List<Integer> keyIndexes;
  private final List<long[]> hashesByRowGroup = new ArrayList<>();
  private @Nullable Column column;
  private int columnIndex;
  private boolean hasRows;

  /** {@code keyIndexes} locates the columns of the primary key, which hold no NULL. */
  KeyIndexWriter(List<Integer> keyIndexes) {
    this.keyIndexes = keyIndexes;
  }

  void addRowGroup(List<ColumnBuffer> buffers, int[] rows, int start, int end) {
    if (column != null) {
      hashesByRowGroup.add(hashRows(buffers.get(columnIndex), rows, start, end));
    } else if (!hasRows) {
      chooseColumn(buffers, rows, start, end);
    }
    hasRows = true;
  }

  private void chooseColumn(List<ColumnBuffer> buffers, int[] rows, int start, int end) {
    for (int index : keyIndexes) {
      ColumnBuffer values = buffers.get(index);
      if (INDEXED_KINDS.contains(values.getColumn().type().kind())
          && !isDense(values, rows, start, end)) {
        long[] hashes = hashRows(values, rows, start, end);
        if (countDistinct(hashes) >= MIN_DISTINCT_SHARE * hashes.length) {
          column = values.getColumn();
          columnIndex = index;
          hashesByRowGroup.add(hashes);
          return;
        }
      }
    }
  }

  private static boolean isDense(ColumnBuffer values, int[] rows, int start, int end) {
    if (values.isBinary()) {
      return false;
    }
    LongSummaryStatistics numbers =
        Arrays.stream(rows, start, end).mapToLong(values::getNumber).summaryStatistics();
    return end - start >= MAX_DENSITY * ((double) numbers.getMax() - numbers.getMin());
  }

  private static long[] hashRows(ColumnBuffer values, int[] rows, int start, int end) {
    long[] hashes = new long[end - start];
    // A loop of its own lets the cache misses of these loads overlap.
    ColumnBuffer ordered = new ColumnBuffer(values.getColumn(), end - start);
    ordered.addRows(values, rows, start, end);
    Arrays.setAll(hashes, index -> StoredKeyIndex.hashValue(ordered.getValue(index)));
    return hashes;
  }

  private static long countDistinct(long[] hashes) {
    Arrays.sort(hashes);
    return IntStream.range(0, hashes.length)
        .filter(index -> index == 0 || hashes[index] != hashes[index - 1])
        .count();
  }

  /** Appends the pages, which start at {@code offset} of the file, unless no index is useful. */
  Optional<StoredKeyIndex> writePages(ByteSink output, long offset) {
    // A smaller file is read whole.
    if (column == null
        || offset <= ParquetTail.MAX_WHOLE_FILE_BYTES
        || hashesByRowGroup.size() > StoredKeyIndex.MAX_ROW_GROUP_COUNT) {
      return Optional.empty();
    }
    StoredKeyIndex index = StoredKeyIndex.create(column.id(), offset, hashesByRowGroup);
    output.write(index.encodePages(hashesByRowGroup));
    return Optional.of(index);
  }
}
