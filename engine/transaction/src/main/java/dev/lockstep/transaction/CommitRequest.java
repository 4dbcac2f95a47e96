package dev.lockstep.transaction;

import dev.lockstep.transaction.workspace.DatasetRights;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A complete commit. Its fingerprint is computed from its content.
 *
 * @param key the idempotency key
 * @param clientAttemptId the attempt under which the client staged files, if it opened one
 */
public record CommitRequest(
    String key,
    BaseVersion base,
    String message,
    List<Operation> operations,
    List<DeclaredRead> reads,
    DatasetRights rights,
    @Nullable String clientAttemptId) {
  public CommitRequest {
    operations = List.copyOf(operations);
    reads = List.copyOf(reads);
  }
}
