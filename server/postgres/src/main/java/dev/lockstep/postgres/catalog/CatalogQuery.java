package dev.lockstep.postgres.catalog;

import static java.util.stream.Collectors.joining;

import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryResult;
import dev.lockstep.query.ResultColumn;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A query in the engine's dialect that uses system relations or functions.
 *
 * @param objectNames the views and macros of {@code pg_catalog.sql} that it names
 */
public record CatalogQuery(String sql, Set<String> objectNames) {
  private static final Pattern MACRO_CALL =
      Pattern.compile("(?s)^(?:CAST\\()*" + Definitions.MACRO_PREFIX + "(\\w+)\\(.*");

  public CatalogQuery {
    objectNames = Set.copyOf(objectNames);
  }

  /**
   * Creates the objects that the query needs in {@code session}, and runs it. The query is as
   * untrusted as any other, and can reach those objects only by the names exposed here.
   */
  public QueryResult execute(
      InternalSession session, CatalogEnvironment environment, List<@Nullable Object> parameters) {
    CatalogTables tables = new CatalogTables(environment);
    String script =
        Definitions.listRequired(objectNames).stream()
            .map(tables::renderDefinition)
            .collect(joining(";"));
    if (!script.isEmpty()) {
      session.execute(script);
    }
    objectNames.forEach(session::exposeRelation);
    return session.query(session.bindSelect(sql, parameters));
  }

  /** Labels an unaliased call of a macro with the name of its function, as PostgreSQL does. */
  public static ResultColumn restoreLabel(ResultColumn column) {
    return new ResultColumn(MACRO_CALL.matcher(column.name()).replaceFirst("$1"), column.type());
  }
}
