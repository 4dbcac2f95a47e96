/**
 * Reads the live rows of a table. Every statement and every maintenance task reads through it.
 *
 * <p>Scans without a limit fetch and decode ahead on several cores, together in at most 1/12 of the
 * heap. One that exceeds a cache bypasses it, and a long one slows down while short queries arrive.
 * In a table that exceeds the memory cache, a selective filter caches only the part of each row
 * group that has its rows. The checksum of a cache file is verified on every read.
 */
@NullMarked
package dev.lockstep.scan;

import org.jspecify.annotations.NullMarked;
