package dev.lockstep.query;

import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.scan.vector.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A result of the Java executor. A reader takes either its batches or its rows. */
public interface ColumnarResult extends QueryResult {
  List<ValueType> getTypes();

  /** Like {@link #readRow}, for at least one row. The batch is valid until the next call. */
  @Nullable Batch readBatch();
}
