package dev.lockstep.transaction;

import dev.lockstep.commit.outcome.Fingerprint;
import dev.lockstep.format.data.LocalFile;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A complete commit. Its fingerprint is computed from its content.
 *
 * @param key the idempotency key
 * @param clientAttemptId the attempt under which the client staged files, if it opened one
 * @param uploads the local files that {@code operations} read
 * @param writesFingerprint replaces the fingerprint of the whole request, for a transaction whose
 *     retry has another base version or other staged files
 */
public record CommitRequest(
    String key,
    BaseVersion base,
    String message,
    List<Operation> operations,
    List<DeclaredRead> reads,
    DatasetRights rights,
    @Nullable String clientAttemptId,
    List<LocalFile> uploads,
    @Nullable Fingerprint writesFingerprint) {
  public CommitRequest {
    operations = List.copyOf(operations);
    reads = List.copyOf(reads);
    uploads = List.copyOf(uploads);
  }

  /** Creates a request without uploads. */
  public CommitRequest(
      String key,
      BaseVersion base,
      String message,
      List<Operation> operations,
      List<DeclaredRead> reads,
      DatasetRights rights,
      @Nullable String clientAttemptId) {
    this(key, base, message, operations, reads, rights, clientAttemptId, List.of(), null);
  }

  public CommitRequest withUploads(List<LocalFile> files) {
    return new CommitRequest(
        key, base, message, operations, reads, rights, clientAttemptId, files, writesFingerprint);
  }

  public CommitRequest withWritesFingerprint(Fingerprint fingerprint) {
    return new CommitRequest(
        key, base, message, operations, reads, rights, clientAttemptId, uploads, fingerprint);
  }

  /** Throws {@code UNAVAILABLE} if the local disk has damaged an upload. */
  void verifyUploads() {
    try {
      for (LocalFile upload : uploads) {
        upload.verifyContent();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
