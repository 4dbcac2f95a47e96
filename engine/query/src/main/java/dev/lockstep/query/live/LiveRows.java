package dev.lockstep.query.live;

import com.google.common.base.Ascii;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The content of each {@link LiveTable} that one caller may see. */
@FunctionalInterface
public interface LiveRows {
  long HEAP_BYTES_PER_ROW = 2048;

  LiveRows UNAVAILABLE =
      (table, _) -> {
        throw new LockstepException(
            ErrorCode.INVALID_SQL,
            "information_schema.%s can be read only by a query, not by a write"
                .formatted(Ascii.toLowerCase(table.name())));
      };

  /**
   * What a statement needs of a table. Only {@link LiveTable#TABLE_STORAGE} applies the filters.
   *
   * @param version the version being read
   * @param datasetFilter false for a dataset whose rows may be omitted
   * @param columnFilter false for a column whose values may be null
   */
  record Selection(long version, Predicate<String> datasetFilter, Predicate<String> columnFilter) {}

  /** Returns the values of the columns of {@code table}. May block. */
  List<List<@Nullable Object>> readRows(LiveTable table, Selection selection);
}
