package dev.lockstep.transaction;

import dev.lockstep.commit.outcome.Fingerprint;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.data.LocalFile;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.transaction.sql.SqlFragment;
import dev.lockstep.transaction.sql.SqlStatements;
import dev.lockstep.transaction.sql.StatementKind;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A complete commit. Its fingerprint is computed from its content.
 *
 * @param key the idempotency key
 * @param clientAttemptId the attempt under which the client staged files, if it opened one
 * @param uploads the local files that {@code operations} read
 * @param writesFingerprint replaces the fingerprint of the whole request, for a transaction whose
 *     retry has another base version or other staged files
 * @param branch the branch that gets the commit, or null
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
    @Nullable Fingerprint writesFingerprint,
    @Nullable String branch) {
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
    this(key, base, message, operations, reads, rights, clientAttemptId, List.of(), null, null);
  }

  /** Returns the first dataset that an operation names outside of SQL text. */
  Optional<String> findMainDataset() {
    return operations.stream()
        .flatMap(
            operation ->
                switch (operation) {
                  case Operation.OnTable onTable -> Stream.of(onTable.table().dataset());
                  case Operation.Restore restore ->
                      restore.tables().stream().map(TableName::dataset);
                  case Operation.Procedure procedure -> Stream.of(procedure.dataset());
                  case Operation.CheckSchema check -> Stream.of(check.table().dataset());
                  case Operation.MovePosition(var change) -> Stream.of(change.dataset());
                  case Operation.Sql sql -> Stream.ofNullable(sql.options().defaultDataset());
                })
        .findFirst();
  }

  public CommitRequest withUploads(List<LocalFile> files) {
    return new CommitRequest(
        key,
        base,
        message,
        operations,
        reads,
        rights,
        clientAttemptId,
        files,
        writesFingerprint,
        branch);
  }

  public CommitRequest withWritesFingerprint(Fingerprint fingerprint) {
    return new CommitRequest(
        key,
        base,
        message,
        operations,
        reads,
        rights,
        clientAttemptId,
        uploads,
        fingerprint,
        branch);
  }

  /**
   * Returns whether the request only publishes a branch. Its base version then applies to the
   * branch, and not to the tables, whose later rows the publication checks by itself.
   */
  boolean isPublication() {
    return reads.isEmpty() && hasOnlyStatements(StatementKind.PUBLISH_BRANCH::equals);
  }

  private boolean hasOnlyStatements(Predicate<StatementKind> test) {
    return !operations.isEmpty()
        && operations.stream()
            .allMatch(
                operation ->
                    operation instanceof Operation.Sql sql
                        && test.test(SqlStatements.classify(sql.sql())));
  }

  /** Ignores {@code branchName} if all operations create, drop or publish a branch. */
  public CommitRequest withBranch(@Nullable String branchName) {
    boolean hasBranch = branchName != null && !hasOnlyStatements(StatementKind::managesBranch);
    return new CommitRequest(
        key,
        base,
        message,
        operations,
        reads,
        rights,
        clientAttemptId,
        uploads,
        writesFingerprint,
        hasBranch ? branchName : null);
  }

  /**
   * Throws {@code INVALID_REQUEST} if a query of this request's pending writes could show other
   * rows than its commit writes, because no {@link PendingResults} would link the two.
   */
  public void checkPreview() {
    if ((clientAttemptId == null || !(base instanceof BaseVersion.Numbered))
        && operations.stream().anyMatch(CommitRequest::mayBeVolatile)) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "\"pending\" has a SQL statement, or a condition with a subquery or a volatile function, so it needs an \"attempt\" and a numeric \"base_version\"; POST /v1/intents opens an attempt");
    }
  }

  private static boolean mayBeVolatile(Operation operation) {
    return switch (operation) {
      case Operation.Sql _, Operation.Procedure _ -> true;
      case Operation.Overwrite(_, String where, _) -> SqlFragment.parse(where).mayBeVolatile();
      case Operation.Delete(_, String where) -> SqlFragment.parse(where).mayBeVolatile();
      case Operation.Append _,
          Operation.Upsert _,
          Operation.Import _,
          Operation.Restore _,
          Operation.CheckSchema _,
          Operation.MovePosition _ ->
          false;
    };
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
