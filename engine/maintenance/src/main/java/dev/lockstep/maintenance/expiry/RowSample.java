package dev.lockstep.maintenance.expiry;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import dev.lockstep.scan.vector.CanonicalValues;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The count of some rows, and evenly spaced rows of them by which they can be divided. */
final class RowSample {
  private static final int MAX_SIZE = 4_096;

  private final List<Column> columns;
  private List<List<Optional<Value>>> rows = new ArrayList<>();
  private long stride = 1;
  private long rowCount;

  /** Reads all of {@code source}, which has {@code columns}. */
  RowSample(BatchSource source, List<Column> columns) {
    this.columns = columns;
    for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
      for (long row = Math.floorMod(-rowCount, stride); row < batch.rowCount(); row += stride) {
        rows.add(readRow(batch, (int) row));
      }
      rowCount += batch.rowCount();
      while (rows.size() > MAX_SIZE) {
        List<List<Optional<Value>>> all = rows;
        rows =
            new ArrayList<>(
                IntStream.range(0, all.size() / 2).mapToObj(index -> all.get(2 * index)).toList());
        stride *= 2;
      }
    }
  }

  private List<Optional<Value>> readRow(Batch batch, int row) {
    List<Optional<Value>> values = new ArrayList<>(columns.size());
    for (Column column : columns) {
      values.add(
          Optional.ofNullable(
                  CanonicalValues.readValue(batch.getVector(values.size()), row, column.type()))
              .map(value -> Value.of(column.type(), value)));
    }
    return values;
  }

  long getRowCount() {
    return rowCount;
  }

  /**
   * Returns filters on the first column that has several values, of which every row satisfies
   * exactly one. Each selects fewer rows than all. It returns none if no column has several.
   */
  List<Filter> divideRows(int maxPartCount) {
    for (int index = 0; index < columns.size(); index++) {
      List<Filter> parts = divideByColumn(index, maxPartCount);
      if (!parts.isEmpty()) {
        return parts;
      }
    }
    return List.of();
  }

  private List<Filter> divideByColumn(int index, int maxPartCount) {
    List<Value> values =
        rows.stream()
            .flatMap(row -> row.get(index).stream())
            .sorted(Comparator.naturalOrder())
            .toList();
    if (values.isEmpty() || values.getFirst().equals(values.getLast())) {
      return List.of();
    }
    List<Value> starts =
        IntStream.range(1, maxPartCount)
            .mapToObj(part -> values.get((int) ((long) part * values.size() / maxPartCount)))
            .filter(start -> !start.equals(values.getFirst()))
            .distinct()
            .toList();
    int columnId = columns.get(index).id();
    List<Filter> parts = new ArrayList<>(List.of(new Filter.IsNull(columnId)));
    Value lower = null;
    for (Value start : starts.isEmpty() ? List.of(values.getLast()) : starts) {
      parts.add(new Filter.Range(columnId, lower, true, start, false));
      lower = start;
    }
    parts.add(new Filter.Range(columnId, lower, true, null, false));
    return parts;
  }
}
