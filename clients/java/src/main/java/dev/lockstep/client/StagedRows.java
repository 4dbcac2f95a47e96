package dev.lockstep.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.staging.StagedFile;
import java.io.Serializable;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** References to uploaded rows, small enough to send to the process that commits them. */
public final class StagedRows implements Serializable {
  private static final long serialVersionUID = 3;

  private final String attemptId;
  private final String table;
  private final long tableId;
  private final long rowCount;
  private final long skippedRowCount;
  private final String contentDigest;
  private final List<EncodedFile> files;

  private record EncodedFile(String file, @Nullable String keyHashes) implements Serializable {}

  StagedRows(
      String attemptId,
      String table,
      long tableId,
      List<StagedFile> files,
      String contentDigest,
      long skippedRowCount) {
    this.contentDigest = contentDigest;
    this.skippedRowCount = skippedRowCount;
    this.attemptId = attemptId;
    this.table = table;
    this.tableId = tableId;
    this.rowCount = countRows(files);
    this.files = files.stream().map(StagedRows::encodeFile).toList();
  }

  static long countRows(List<StagedFile> files) {
    return files.stream().mapToLong(staged -> staged.file().rowCount()).sum();
  }

  private static EncodedFile encodeFile(StagedFile staged) {
    Base64.Encoder base64 = Base64.getEncoder();
    return new EncodedFile(
        base64.encodeToString(staged.file().toBytes()),
        staged
            .keyHashes()
            .map(hashes -> base64.encodeToString(hashes.toBytes().toByteArray()))
            .orElse(null));
  }

  public long getRowCount() {
    return rowCount;
  }

  /** Returns the number of rows that the MAX FUTURE of the table has excluded. */
  public long getSkippedRowCount() {
    return skippedRowCount;
  }

  /** Identifies the rows independently of the attempt and of their files. */
  String getContentDigest() {
    return contentDigest;
  }

  /** Returns the operation {@code name} that writes all of {@code parts}, in order. */
  static ObjectNode createOperation(String name, String attemptId, List<StagedRows> parts) {
    checkArgument(
        !parts.isEmpty(),
        "parts is empty, so it names no table; stage one part, even without rows");
    StagedRows first = parts.getFirst();
    ObjectNode operation =
        Json.createObject()
            .put("op", name)
            .put("table", first.table)
            .put("table_id", first.tableId);
    ArrayNode files = operation.putArray("files");
    ArrayNode keyHashes = operation.arrayNode();
    for (StagedRows part : parts) {
      checkArgument(
          part.attemptId.equals(attemptId),
          "rows of table %s were staged for another transaction",
          part.table);
      checkArgument(
          part.tableId == first.tableId,
          "parts belong to tables %s and %s",
          first.table,
          part.table);
      for (EncodedFile file : part.files) {
        files.add(file.file());
        keyHashes.add(file.keyHashes());
      }
    }
    if (keyHashes.valueStream().anyMatch(JsonNode::isTextual)) {
      operation.set("key_hashes", keyHashes);
    }
    return operation;
  }
}
