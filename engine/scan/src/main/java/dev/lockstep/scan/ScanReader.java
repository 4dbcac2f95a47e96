package dev.lockstep.scan;

import dev.lockstep.scan.vector.BatchSource;

/** The part of a {@link Scan} that one thread reads. */
public interface ScanReader extends BatchSource {
  /** Returns how many segments the scan had handed out before that of the last returned row. */
  long getSegmentIndex();

  /** Consumes the rows and returns their number, from manifests and footers where they suffice. */
  long countRows();
}
