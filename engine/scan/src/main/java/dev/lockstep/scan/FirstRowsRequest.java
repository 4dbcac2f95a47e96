package dev.lockstep.scan;

import dev.lockstep.format.schema.Column;
import java.util.List;

/**
 * Lets a scan omit a row if it returns {@code count} rows that have the same {@code keyColumns},
 * come strictly earlier in the order, and have a value in all {@code requiredColumns}.
 *
 * @param keyColumns none is floating-point
 * @param orderColumn has 64-bit integers. A row in which it is NULL is never omitted.
 */
public record FirstRowsRequest(
    List<Column> keyColumns,
    Column orderColumn,
    boolean descending,
    int count,
    List<Column> requiredColumns) {}
