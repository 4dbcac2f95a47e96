package dev.lockstep.maintenance.verification;

import java.util.List;

/**
 * The progress or result of a verification.
 *
 * @param remainingPackCount the metadata objects that are known to be still unchecked
 * @param problems some of the {@code problemCount} missing or corrupt references
 * @param cursor a {@link VerificationCursor}, from which a verification of the warehouse can resume
 */
public record VerificationReport(
    long versionCount,
    long metadataObjectCount,
    long fileCount,
    long byteCount,
    long remainingPackCount,
    long problemCount,
    List<String> problems,
    String cursor) {
  public VerificationReport {
    problems = List.copyOf(problems);
  }
}
