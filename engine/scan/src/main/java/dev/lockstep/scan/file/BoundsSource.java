package dev.lockstep.scan.file;

import dev.lockstep.format.filter.ColumnBounds;
import org.jspecify.annotations.Nullable;

/** A set of rows whose bounds are known without reading them. */
@FunctionalInterface
public interface BoundsSource {
  /** Returns null if nothing is known about the column. */
  @Nullable ColumnBounds findBounds(int columnId);
}
