/**
 * Keeps the recent rows of tables that are both queried and written outside the heap.
 *
 * <p>A {@link dev.lockstep.scan.resident.ResidentTable} is loaded by one scan, and then applies
 * only users' commits, so compaction does not affect it. It is a cache: whatever it does not cover
 * is read from the files. See journal/resident-tables.md.
 */
@NullMarked
package dev.lockstep.scan.resident;

import org.jspecify.annotations.NullMarked;
