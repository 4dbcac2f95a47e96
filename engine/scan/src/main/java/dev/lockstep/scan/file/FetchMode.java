package dev.lockstep.scan.file;

/**
 * How ranges are fetched and cached.
 *
 * @param isBulk whether the requests yield to those of short statements
 * @param readsFromDisk whether the scan that fetches a chunk will read it from the disk cache
 */
record FetchMode(boolean isBulk, boolean writesToDisk, boolean readsFromDisk) {
  static FetchMode throughDisk(boolean isBulk) {
    return new FetchMode(isBulk, /* writesToDisk= */ true, /* readsFromDisk= */ true);
  }
}
