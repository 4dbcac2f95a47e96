package dev.lockstep.server.query;

import dev.lockstep.format.root.Relation;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.bind.RelationResolver;
import dev.lockstep.sql.ResultColumn;
import java.util.List;

/**
 * What SQL that is generated for a table or view depends on.
 *
 * @param postgresTemplate see {@link Relation.View}; empty for a table
 */
public record RelationSchema(List<ResultColumn> columns, String postgresTemplate) {
  public static RelationSchema describe(QueryEngine engine, QueryContext context, TableName name) {
    return new RelationSchema(engine.describeRelation(context, name), findTemplate(context, name));
  }

  /** Returns the {@link #postgresTemplate} of {@code name}, or "". It checks no rights. */
  public static String findTemplate(QueryContext context, TableName name) {
    return context
        .snapshot()
        .findRelation(name)
        .flatMap(RelationResolver::findView)
        .map(Relation.View::postgresTemplate)
        .orElse("");
  }
}
