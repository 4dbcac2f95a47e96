package dev.lockstep.postgres.catalog;

import static java.util.stream.Collectors.joining;

import dev.lockstep.query.InternalSession;
import dev.lockstep.sql.ResultColumn;
import java.util.Set;

/**
 * A query that uses system relations or functions.
 *
 * @param objectNames the views and macros of {@code pg_catalog.sql} that it names
 */
public record CatalogQuery(String sql, Set<String> objectNames) {
  public CatalogQuery {
    objectNames = Set.copyOf(objectNames);
  }

  /** Creates the objects that the query needs in {@code session}, and exposes their names. */
  public void createObjects(InternalSession session, CatalogEnvironment environment) {
    CatalogTables tables = new CatalogTables(environment);
    String script =
        Definitions.listRequired(objectNames).stream()
            .map(tables::renderDefinition)
            .collect(joining(";"));
    if (!script.isEmpty()) {
      session.execute(script);
    }
    objectNames.forEach(session::exposeRelation);
  }

  /** Labels an unaliased call of a macro with the name of its function, as PostgreSQL does. */
  public static ResultColumn restoreLabel(ResultColumn column) {
    return column.name().startsWith(Definitions.MACRO_PREFIX)
            && Definitions.isDefined(column.name())
        ? new ResultColumn(
            column.name().substring(Definitions.MACRO_PREFIX.length()), column.type())
        : column;
  }
}
