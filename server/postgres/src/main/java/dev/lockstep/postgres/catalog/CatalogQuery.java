package dev.lockstep.postgres.catalog;

import static java.util.stream.Collectors.joining;

import dev.lockstep.query.InternalSession;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.sql.lexer.Lexer;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A query that uses system relations or functions.
 *
 * @param objectNames the views and macros of {@code pg_catalog.sql} that it names
 * @param sideEffectCount the number of calls of functions that change a session
 * @param oidParameterTypes the types of the parameters that are cast to OIDs, by number
 */
public record CatalogQuery(
    String sql,
    Set<String> objectNames,
    int sideEffectCount,
    Map<Integer, String> oidParameterTypes) {
  public CatalogQuery {
    objectNames = Set.copyOf(objectNames);
  }

  /** Returns whether the query calls {@code set_config}, and reads nothing of any version. */
  public boolean onlyAssignsSettings() {
    return objectNames.equals(Set.of(Definitions.MACRO_PREFIX + "set_config"))
        && Lexer.tokenize(sql).stream()
            .skip(1)
            .noneMatch(
                token ->
                    Stream.of("select", "from", "table", "lockstep_version")
                        .anyMatch(token::matches));
  }

  /** Returns whether the query only lists or cancels running statements, with bounded work. */
  public boolean onlyAccessesActivity() {
    return ActivityQueries.isBounded(Lexer.tokenize(sql));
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

  /** Returns {@code column} with the label and the array type that it has in PostgreSQL. */
  public static ResultColumn restoreColumn(ResultColumn column) {
    // A driver can decode only these array types before it has looked up the others.
    if (column.type().equals("VARCHAR[]")) {
      column = new ResultColumn(column.name(), "TEXT[]");
    } else if (column.type().equals("INTEGER[]") && column.name().endsWith("oids")) {
      column = new ResultColumn(column.name(), "OID[]");
    }
    return column.name().startsWith(Definitions.MACRO_PREFIX)
            && Definitions.isDefined(column.name())
        ? new ResultColumn(
            column.name().substring(Definitions.MACRO_PREFIX.length()), column.type())
        : column;
  }
}
