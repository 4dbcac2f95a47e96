package dev.lockstep.server.query;

import dev.lockstep.query.QueryResult;
import dev.lockstep.query.QueryStats;
import dev.lockstep.sql.ResultColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of a statement that ran on this node or on another. See {@link QueryResult}. */
public interface RowCursor {
  List<ResultColumn> getColumns();

  /** Returns the next row, or null after the last one. */
  @Nullable List<@Nullable Object> readRow();

  /** Returns the statistics, which are final after the last row. */
  QueryStats getStats();

  static RowCursor wrapResult(QueryResult result) {
    return new RowCursor() {
      @Override
      public List<ResultColumn> getColumns() {
        return result.getColumns();
      }

      @Override
      public @Nullable List<@Nullable Object> readRow() {
        return result.readRow();
      }

      @Override
      public QueryStats getStats() {
        return result.getStats();
      }
    };
  }
}
