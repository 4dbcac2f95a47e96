package dev.lockstep.query.heap;

/** Leaves a scan to DuckDB. It never escapes this package, so it has no stack trace. */
final class UnsupportedScanException extends RuntimeException {
  UnsupportedScanException() {
    super("the scan cannot run on the heap", null, false, false);
  }
}
