package dev.lockstep.chaos.history;

import dev.lockstep.chaos.model.Digest;
import dev.lockstep.chaos.model.Filter;
import dev.lockstep.chaos.model.Scan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of one statement.
 *
 * @param columns the result's columns; empty if the statement computed the digest in SQL
 * @param executor the executor that ran the statement, if the response names it
 * @param readsView whether the statement read the table's materialized view
 * @param policy the rows that the reader's token may see; null if it has no claims
 */
public record ScanResult(
    Scan scan,
    List<String> columns,
    Digest digest,
    @Nullable String executor,
    boolean readsView,
    @Nullable Filter policy) {}
