package dev.lockstep.server.api;

import com.fasterxml.jackson.core.JsonToken;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.json.JsonReader;
import dev.lockstep.server.query.SnapshotSource;
import dev.lockstep.server.service.Limits;
import dev.lockstep.transaction.BaseVersion;
import dev.lockstep.transaction.CommitRequest;
import dev.lockstep.transaction.DeclaredRead;
import dev.lockstep.transaction.Operation;
import dev.lockstep.transaction.RequestFingerprints;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The JSON of a commit request. */
final class CommitFields {
  private BaseVersion base = BaseVersion.OMITTED;
  private String message = "";
  private @Nullable String branch;
  private @Nullable String attempt;
  private @Nullable String contentDigest;
  private boolean comparesOnlyOperations;
  private boolean isPending;
  private List<OperationFields> operations = List.of();
  private List<DeclaredRead> reads = List.of();

  private CommitFields() {}

  static CommitFields readCommit(JsonReader reader) throws IOException {
    CommitFields fields = new CommitFields();
    reader.readObject(name -> fields.readField(name, reader));
    return fields;
  }

  /** Reads the request whose uncommitted writes a query reads. */
  static CommitFields readPending(JsonReader reader) throws IOException {
    CommitFields fields = readCommit(reader);
    fields.isPending = true;
    return fields;
  }

  CommitRequest toRequest(
      String key, Principal principal, UploadedParts parts, SnapshotSource snapshots) {
    List<Operation> boundOperations =
        operations.stream().map(fields -> fields.toOperation(parts, snapshots)).toList();
    parts.checkAllOpened();
    CommitRequest request =
        new CommitRequest(
                key, base, message, boundOperations, reads, principal.getDatasetRights(), attempt)
            .withBranch(branch);
    if (isPending) {
      request.checkPreview();
    }
    return request;
  }

  /** Applies {@code "compare"} or {@code content_digest}. The former reads all uploaded rows. */
  CommitRequest addWritesFingerprint(CommitRequest request) {
    if (contentDigest != null) {
      return request.withWritesFingerprint(RequestFingerprints.computeForDigest(contentDigest));
    }
    return comparesOnlyOperations
        ? request.withWritesFingerprint(RequestFingerprints.computeForWrites(request.operations()))
        : request;
  }

  private void readField(String name, JsonReader reader) throws IOException {
    switch (name) {
      case "base_version" -> base = readBaseVersion(reader);
      case "message" -> message = reader.readString();
      case "branch" -> branch = reader.readString();
      case "attempt" -> attempt = reader.readString();
      case "content_digest" -> contentDigest = reader.readString();
      case "compare" -> {
        if (!reader.readString().equals("operations")) {
          throw reader.createError("must be \"operations\" or omitted");
        }
        comparesOnlyOperations = true;
      }
      case "operations" ->
          operations = reader.readList(Limits.MAX_OPERATIONS, OperationFields::readOperation);
      case "reads" -> reads = reader.readList(Limits.MAX_OPERATIONS, ReadFields::readEntry);
      default -> throw reader.createUnknownFieldError();
    }
  }

  private static BaseVersion readBaseVersion(JsonReader reader) throws IOException {
    if (!reader.getParser().hasToken(JsonToken.VALUE_STRING)) {
      return BaseVersion.of(reader.readNonNegativeLong());
    }
    if (!reader.readString().equals("latest")) {
      throw reader.createError("must be a version number or \"latest\"");
    }
    return BaseVersion.LATEST;
  }
}
