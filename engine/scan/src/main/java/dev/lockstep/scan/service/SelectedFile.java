package dev.lockstep.scan.service;

import dev.lockstep.format.table.FileLocation;

/**
 * A data file that a scan may read.
 *
 * @param rowCount its rows, or 0 if it also has keys that the scan does not select. The scan then
 *     reads an unknown, and usually small, part of it.
 */
public record SelectedFile(long entryId, FileLocation location, long rowCount) {}
