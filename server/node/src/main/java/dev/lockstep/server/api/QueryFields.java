package dev.lockstep.server.api;

import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.json.JsonReader;
import dev.lockstep.server.json.JsonValues;
import dev.lockstep.server.proto.ResultFormat;
import dev.lockstep.server.query.ExpectedSchemas;
import dev.lockstep.server.query.QueryRequest;
import dev.lockstep.server.query.ReadSource;
import dev.lockstep.server.query.SelectorComments;
import dev.lockstep.server.query.SqlStatement;
import dev.lockstep.server.service.Limits;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The JSON of a query request. */
final class QueryFields {
  private final SelectorFields selector = new SelectorFields();
  private final StatementFields shorthand = new StatementFields();
  private List<SqlStatement> statements = List.of();
  private @Nullable String dataset;
  private @Nullable String branch;
  private @Nullable Duration timeout;
  private @Nullable Duration maxStaleness;
  private @Nullable CommitFields pending;

  private QueryFields() {}

  static QueryFields readQuery(JsonReader reader) throws IOException {
    QueryFields fields = new QueryFields();
    reader.readObject(name -> fields.readField(name, reader));
    if (fields.statements.isEmpty()) {
      fields.statements = List.of(fields.shorthand.toStatement(reader));
    } else if (fields.shorthand.sql != null || !fields.shorthand.parameters.isEmpty()) {
      throw reader.createError("has \"statements\", so \"sql\" and \"parameters\" belong in there");
    }
    if (fields.pending != null && fields.selector.isPresent()) {
      throw reader.createError("has \"pending\", whose base_version replaces a version selector");
    }
    return fields;
  }

  /** Returns the selector of the fields and the comments together. */
  VersionSelector getSelector() {
    VersionSelector merged = selector.getSelector();
    for (SqlStatement statement : statements) {
      merged =
          SelectorComments.mergeSelectors(merged, SelectorComments.parseSelector(statement.sql()));
    }
    if (pending != null && !(merged instanceof VersionSelector.Latest)) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "a lockstep comment cannot select a version in a request with \"pending\", which reads its base_version");
    }
    return merged;
  }

  /** Pending writes are applied to the version that they name, so such a read is never stale. */
  Principal applyMaxStaleness(Principal principal) {
    return principal.requestStaleness(pending == null ? maxStaleness : Duration.ZERO);
  }

  QueryRequest toRequest(ReadSource source, ResultFormat format) {
    return new QueryRequest(
        statements, source, format, dataset, timeout, ExpectedSchemas.NONE, /* now= */ null);
  }

  Optional<String> findBranch() {
    return Optional.ofNullable(branch);
  }

  Optional<CommitFields> findPending() {
    return Optional.ofNullable(pending);
  }

  private void readField(String name, JsonReader reader) throws IOException {
    switch (name) {
      case "statements" ->
          statements = reader.readList(Limits.MAX_STATEMENTS, QueryFields::readStatement);
      case "sql", "parameters" -> shorthand.readField(name, reader);
      case "branch" -> branch = reader.readString();
      case "dataset" -> dataset = reader.readString();
      case "timeout_ms" -> timeout = Duration.ofMillis(reader.readNonNegativeLong());
      case "max_staleness_ms" -> maxStaleness = Duration.ofMillis(reader.readNonNegativeLong());
      case "pending" -> pending = CommitFields.readPending(reader);
      default -> selector.readField(name, reader);
    }
  }

  private static SqlStatement readStatement(JsonReader reader) throws IOException {
    StatementFields fields = new StatementFields();
    reader.readObject(name -> fields.readField(name, reader));
    return fields.toStatement(reader);
  }

  private static final class StatementFields {
    private @Nullable String sql;
    private List<@Nullable Object> parameters = List.of();

    void readField(String name, JsonReader reader) throws IOException {
      switch (name) {
        case "sql" -> sql = reader.readString();
        case "parameters" -> parameters = JsonValues.readParameters(reader);
        default -> throw reader.createUnknownFieldError();
      }
    }

    SqlStatement toStatement(JsonReader reader) {
      return SqlStatement.of(reader.requireField(sql, "sql"), parameters);
    }
  }
}
