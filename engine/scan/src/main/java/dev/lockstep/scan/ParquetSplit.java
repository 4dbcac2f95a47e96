package dev.lockstep.scan;

import java.nio.file.Path;
import java.util.BitSet;
import java.util.Set;

/**
 * A local Parquet file with row groups of one stored file. Neither the scan's filter nor a delete
 * is applied to it.
 *
 * @param columnIds the scan's output and filter columns that the file has, under their physical
 *     names and in their stored types; the others are NULL
 * @param layout equal for splits whose columns have equal ids and Parquet types
 * @param deletedRows the indexes of the rows that are not live
 * @param checksum the CRC-32C of the bytes that were written to {@code path}
 */
public record ParquetSplit(
    Path path,
    Set<Integer> columnIds,
    String layout,
    int rowCount,
    BitSet deletedRows,
    int checksum) {}
