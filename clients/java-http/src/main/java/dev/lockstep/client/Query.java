package dev.lockstep.client;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** One or more statements that read one version, by default the latest. Immutable. */
public final class Query {
  private final ObjectNode body;

  private Query(ObjectNode body) {
    this.body = body;
  }

  /** Returns a query of one statement, whose {@code $1}, {@code $2}, ... are {@code parameters}. */
  public static Query of(String sql, @Nullable Object... parameters) {
    return new Query(Json.createObject()).withStatement(sql, parameters);
  }

  /** Returns this query with one more statement. */
  public Query withStatement(String sql, @Nullable Object... parameters) {
    ObjectNode copy = body.deepCopy();
    ArrayNode array =
        copy.withArrayProperty("statements").addObject().put("sql", sql).putArray("parameters");
    for (Object parameter : parameters) {
      array.add(JsonValues.encodeParameter(parameter));
    }
    return new Query(copy);
  }

  public Query atVersion(long version) {
    return new Query(copyWithoutSelector().put("version", version));
  }

  /** Reads {@code version} or a later one, which is cheaper than reading the latest. */
  public Query atMinVersion(long version) {
    return new Query(copyWithoutSelector().put("min_version", version));
  }

  public Query atTag(String tag) {
    return new Query(copyWithoutSelector().put("tag", tag));
  }

  public Query atPin(String pin) {
    return new Query(copyWithoutSelector().put("pin", pin));
  }

  public Query atTimestamp(Instant timestamp) {
    return new Query(copyWithoutSelector().put("timestamp", timestamp.toString()));
  }

  /**
   * Accepts a version that was the latest within {@code maxStaleness}, if the cluster cannot
   * confirm the latest one. A tenant's token can only lower its own limit. A transaction ignores
   * it.
   */
  public Query withMaxStaleness(Duration maxStaleness) {
    return new Query(body.deepCopy().put("max_staleness_ms", maxStaleness.toMillis()));
  }

  /** Reads the base of {@code branch} with its changes. A transaction ignores it. */
  public Query onBranch(String branch) {
    return new Query(body.deepCopy().put("branch", branch));
  }

  private ObjectNode copyWithoutSelector() {
    return body.deepCopy().retain("statements", "max_staleness_ms", "branch");
  }

  /** Returns a request body with the statements and no version selector. */
  ObjectNode copyStatements() {
    return body.deepCopy().retain("statements");
  }

  Request toRequest() {
    return new Request("POST", "/v1/query", null, body);
  }

  @Override
  public String toString() {
    return body.toString();
  }
}
