package dev.lockstep.scan.vector;

import dev.lockstep.format.schema.Column;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects rows of canonical Java values into batches. */
public final class RowBatcher implements BatchSource {
  private final Iterator<List<@Nullable Object>> rows;
  private final List<Layout> layouts;
  private final List<Vector> vectors;

  /** A decimal value must have the scale of its column. */
  public RowBatcher(List<Column> columns, Iterator<List<@Nullable Object>> rows) {
    this.rows = rows;
    this.layouts = columns.stream().map(column -> Layout.of(column.type().kind())).toList();
    this.vectors = layouts.stream().map(Vector::new).toList();
  }

  @Override
  public @Nullable Batch readBatch() {
    for (int i = 0; i < vectors.size(); i++) {
      vectors.get(i).reset(layouts.get(i), 0);
    }
    int rowCount = 0;
    for (; rowCount < Batch.TARGET_ROW_COUNT && rows.hasNext(); rowCount++) {
      List<@Nullable Object> row = rows.next();
      for (int i = 0; i < vectors.size(); i++) {
        vectors.get(i).appendValue(CanonicalValues.toVectorValue(row.get(i)));
      }
    }
    return rowCount == 0 ? null : new Batch(vectors, rowCount);
  }

  @Override
  public void close() {}
}
