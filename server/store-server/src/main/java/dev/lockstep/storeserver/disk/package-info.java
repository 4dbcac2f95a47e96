/**
 * One member's durable state: an ordered index, and a file for each large object.
 *
 * <p>If a write to the index fails for any reason but a full disk, the process exits, so that its
 * supervisor restarts it.
 *
 * <p>Each object has a CRC32C for each block of 64 KiB, or of 1/1,024 of its size if that is more.
 * If no replica has a block intact, a GET gets {@code 500 DataCorrupted}, or beyond its first 16
 * MiB a closed connection. Objects of releases without block checksums are checked against their
 * ETag when they are copied, or served with {@code x-amz-checksum-mode: ENABLED}. An ETag of
 * several parts can confirm a copy, but not prove damage.
 */
@NullMarked
package dev.lockstep.storeserver.disk;

import org.jspecify.annotations.NullMarked;
