package dev.lockstep.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The operations of one commit, which apply in the order of the calls. Not thread-safe.
 *
 * <p>A row is a map, a record or anything else that Jackson writes as an object. Rows are encoded
 * when the commit is sent. A value that its column would store as another one is refused.
 */
public final class Changes {
  private final ObjectNode body = Json.createObject().put("base_version", "latest");
  private final ArrayNode operations = body.putArray("operations");

  /** Makes changes of the same rows after {@code version} a conflict. By default none is. */
  @CanIgnoreReturnValue
  public Changes setBaseVersion(long version) {
    body.put("base_version", version);
    return this;
  }

  /** Commits to {@code branch}. */
  @CanIgnoreReturnValue
  public Changes setBranch(String branch) {
    body.put("branch", branch);
    return this;
  }

  @Nullable String getBranch() {
    return body.path("branch").textValue();
  }

  @CanIgnoreReturnValue
  public Changes setMessage(String message) {
    body.put("message", message);
    return this;
  }

  @CanIgnoreReturnValue
  public Changes appendRows(String table, List<?> rows) {
    addOperation("append").put("table", table).putPOJO("rows", List.copyOf(rows));
    return this;
  }

  @CanIgnoreReturnValue
  public Changes upsertRows(String table, List<?> rows) {
    addOperation("upsert").put("table", table).putPOJO("rows", List.copyOf(rows));
    return this;
  }

  @CanIgnoreReturnValue
  public Changes deleteRows(String table, String where) {
    addOperation("delete").put("table", table).put("where", where);
    return this;
  }

  @CanIgnoreReturnValue
  public Changes executeSql(String sql, @Nullable Object... parameters) {
    addOperation("sql")
        .put("sql", sql)
        .set("parameters", JsonValues.encodeParameter(Arrays.asList(parameters)));
    return this;
  }

  /**
   * Moves a stream position. The commit is a {@code CONFLICT} unless the stream is at {@code
   * expected}, which is null for a new stream.
   */
  @CanIgnoreReturnValue
  public Changes advancePosition(
      String dataset, String stream, @Nullable Long expected, long next) {
    addOperation("advance")
        .put("dataset", dataset)
        .put("stream", stream)
        .put("expected", expected)
        .put("next", next);
    return this;
  }

  /** Refuses the commit with {@code INVALID_REQUEST} unless the table is still {@code expected}. */
  @CanIgnoreReturnValue
  public Changes checkSchema(String table, TableDescription expected) {
    addOperation("check_schema")
        .put("table", table)
        .put("table_id", expected.tableId())
        .put("schema_id", expected.schemaId());
    return this;
  }

  /** Deletes a stream position. The commit is a {@code CONFLICT} unless it is {@code expected}. */
  @CanIgnoreReturnValue
  public Changes deletePosition(String dataset, String stream, long expected) {
    addOperation("delete_position")
        .put("dataset", dataset)
        .put("stream", stream)
        .put("expected", expected);
    return this;
  }

  /** Returns the request, in which {@code encoder} has replaced the caller's rows. */
  ObjectNode encodeBody(RowEncoder encoder) {
    ObjectNode encoded = body.deepCopy();
    boolean followsSql = false;
    for (JsonNode operation : encoded.required("operations")) {
      followsSql |= operation.has("sql");
      if (operation.get("rows") instanceof POJONode rows) {
        encoder.encodeRows((ObjectNode) operation, rows.getPojo(), followsSql);
      }
    }
    return encoder.finishRequest(encoded);
  }

  private ObjectNode addOperation(String name) {
    return operations.addObject().put("op", name);
  }
}
