package dev.lockstep.query.sql.template;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.query.sql.name.Scan;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.sql.SqlLiterals;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A function of the request, such as {@code now()}. Each becomes a literal, so that pruning and
 * execution see the same value.
 */
public enum SessionValue {
  TIMESTAMP("current_timestamp", Set.of("now", "get_current_timestamp", "transaction_timestamp")),
  LOCAL_TIMESTAMP("localtimestamp", Set.of("current_localtimestamp")),
  DATE("current_date", Set.of("current_date", "today")),
  TIME("current_time", Set.of("get_current_time")),
  LOCAL_TIME("localtime", Set.of("current_localtime")),
  SCHEMA("current_schema", Set.of("current_schema")),
  CATALOG("current_catalog", Set.of("current_catalog", "current_database")),
  VERSION(null, Set.of("lockstep_version"));

  static final List<SessionValue> ALL = List.of(values());

  private final @Nullable String keyword;

  @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
  private final Set<String> functionNames;

  SessionValue(@Nullable String keyword, Set<String> functionNames) {
    this.keyword = keyword;
    this.functionNames = functionNames;
  }

  public static Optional<SessionValue> findByFunction(String name) {
    return Stream.of(values()).filter(value -> value.functionNames.contains(name)).findFirst();
  }

  public static boolean isKeyword(String name) {
    for (SessionValue value : values()) {
      if (name.equals(value.keyword)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the value that {@code node} calls for, if any. */
  public static Optional<SessionValue> find(JsonNode node) {
    if (Ast.hasClass(node, "FUNCTION")) {
      return node.path("arguments").isEmpty()
          ? findByFunction(Ast.getFunctionName(node))
          : Optional.empty();
    }
    // The parser makes the keyword a column reference. A quoted or qualified name is longer.
    String name = Identifiers.normalize(node.path("column_names").path(0).asText(""));
    boolean bare = node.path("query_location_length").asInt() == name.length();
    return Stream.of(values()).filter(value -> bare && name.equals(value.keyword)).findFirst();
  }

  /**
   * Returns whether {@code node} depends only on {@code now()}. That excludes {@code
   * get_current_timestamp()}, which marks the translation of {@code statement_timestamp()}.
   */
  public static boolean isTransactionTime(JsonNode node) {
    return !Ast.getFunctionName(node).equals("get_current_timestamp")
        && find(node)
            .filter(EnumSet.of(TIMESTAMP, LOCAL_TIMESTAMP, DATE, TIME, LOCAL_TIME)::contains)
            .isPresent();
  }

  Variable toVariable() {
    return new Variable(Variable.Source.SESSION_VALUE, ALL.indexOf(this));
  }

  public String render(Arguments arguments) {
    LocalDateTime now = LocalDateTime.ofInstant(arguments.now(), ZoneOffset.UTC);
    return switch (this) {
      case TIMESTAMP -> SqlLiterals.render(arguments.now());
      case LOCAL_TIMESTAMP -> SqlLiterals.render(now);
      case DATE -> SqlLiterals.render(now.toLocalDate());
      case TIME -> SqlLiterals.cast(SqlLiterals.render(arguments.now()), "TIMETZ");
      case LOCAL_TIME -> SqlLiterals.cast(SqlLiterals.render(now), "TIME");
      case SCHEMA -> SqlLiterals.cast(SqlLiterals.render(arguments.defaultDataset()), "VARCHAR");
      case VERSION -> SqlLiterals.cast(Long.toString(arguments.version().getAsLong()), "BIGINT");
      case CATALOG -> SqlLiterals.cast(SqlLiterals.quote(Scan.CATALOG_NAME), "VARCHAR");
    };
  }
}
