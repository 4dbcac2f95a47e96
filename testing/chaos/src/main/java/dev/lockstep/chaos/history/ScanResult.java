package dev.lockstep.chaos.history;

import dev.lockstep.chaos.model.Digest;
import dev.lockstep.chaos.model.Scan;
import java.util.List;

/**
 * The result of one statement.
 *
 * @param columns the result's columns; empty if the statement computed the digest in SQL
 */
public record ScanResult(Scan scan, List<String> columns, Digest digest) {}
