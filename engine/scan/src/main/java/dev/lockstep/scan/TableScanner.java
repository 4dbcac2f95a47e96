package dev.lockstep.scan;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.scan.vector.BatchSource;
import java.util.Collection;
import java.util.List;

/** Opens scans. Thread-safe. */
public interface TableScanner {
  /** Reads no data file: a scan fetches and decodes only what its caller pulls. */
  Scan openScan(ScanContext context, ScanRequest request);

  /**
   * Returns {@code columns}, and then the sequence of its entry, for every row in the files of
   * {@code entries}, equality deletes included. No delete is applied.
   */
  BatchSource openFiles(ScanContext context, List<Column> columns, Collection<FileEntry> entries);
}
