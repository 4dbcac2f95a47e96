package dev.lockstep.staging;

import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.MaxFuture;
import dev.lockstep.format.schema.TableSchema;
import java.time.Instant;
import java.util.Optional;

/**
 * What the MAX FUTURE of a table means for one write.
 *
 * @param maxValue the greatest value of the LATEST BY {@code column}, as the class of its type
 */
public record FutureLimit(Column column, Object maxValue) {
  public static Optional<FutureLimit> find(TableSchema schema, Instant now) {
    MaxFuture maxFuture = schema.properties().maxFuture();
    if (maxFuture == null) {
      return Optional.empty();
    }
    Column column = schema.findLatestByColumn().orElseThrow();
    return Optional.of(new FutureLimit(column, maxFuture.computeLimit(now, column.type())));
  }

  Value encodeMaxValue() {
    return Value.of(column.type(), maxValue);
  }

  /** Returns false only if {@code bounds} prove that no row exceeds this limit. */
  public boolean mayBeExceeded(Bounds bounds) {
    ColumnBounds values = bounds.findColumn(column.id());
    Value max = values == null ? null : values.max();
    return max == null || max.compareTo(encodeMaxValue()) > 0;
  }
}
