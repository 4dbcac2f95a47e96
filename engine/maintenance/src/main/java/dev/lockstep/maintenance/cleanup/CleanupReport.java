package dev.lockstep.maintenance.cleanup;

import java.util.List;
import java.util.stream.Stream;

/**
 * What cleanup removed or, in a dry run, would remove.
 *
 * @param objectCount objects that only expired versions used
 * @param orphanCount objects that no commit references: leftovers of refused or discarded attempts
 * @param uploadCount abandoned multipart uploads
 * @param sampleKeys some of the objects' keys
 */
public record CleanupReport(
    long objectCount, long orphanCount, long uploadCount, List<String> sampleKeys) {
  static final CleanupReport EMPTY = new CleanupReport(0, 0, 0, List.of());

  private static final int MAX_SAMPLE_KEYS = 100;

  public CleanupReport {
    sampleKeys = sampleKeys.stream().limit(MAX_SAMPLE_KEYS).toList();
  }

  public CleanupReport merge(CleanupReport other) {
    return new CleanupReport(
        objectCount + other.objectCount,
        orphanCount + other.orphanCount,
        uploadCount + other.uploadCount,
        Stream.concat(sampleKeys.stream(), other.sampleKeys.stream()).toList());
  }
}
