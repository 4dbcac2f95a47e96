package dev.lockstep.transaction.history;

import dev.lockstep.format.schema.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows that only one of two versions of a table has, as canonical values of {@code columns}.
 *
 * @param truncated whether either list was cut off at the requested limit
 */
public record RowDiff(
    List<Column> columns,
    List<List<@Nullable Object>> addedRows,
    List<List<@Nullable Object>> removedRows,
    boolean truncated) {}
