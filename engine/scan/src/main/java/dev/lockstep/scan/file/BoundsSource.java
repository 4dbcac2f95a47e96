package dev.lockstep.scan.file;

import dev.lockstep.format.filter.ColumnBounds;
import org.jspecify.annotations.Nullable;

/** A set of rows whose bounds are known without reading them. */
@FunctionalInterface
public interface BoundsSource {
  /** Returns null if nothing is known about the column. */
  @Nullable ColumnBounds findBounds(int columnId);

  /** Returns a view for one thread, for many tests that mostly fail on the same column. */
  default BoundsSource cacheLastColumn() {
    BoundsSource source = this;
    return new BoundsSource() {
      private int cachedColumnId = -1;
      private @Nullable ColumnBounds cachedBounds;

      @Override
      public @Nullable ColumnBounds findBounds(int columnId) {
        if (columnId != cachedColumnId) {
          cachedColumnId = columnId;
          cachedBounds = source.findBounds(columnId);
        }
        return cachedBounds;
      }
    };
  }
}
