/**
 * Merges small files on the Java heap, where DuckDB's fixed cost for each file and operator would
 * exceed the work. See journal/heap-scans.md.
 */
@NullMarked
package dev.lockstep.query.heap;

import org.jspecify.annotations.NullMarked;
