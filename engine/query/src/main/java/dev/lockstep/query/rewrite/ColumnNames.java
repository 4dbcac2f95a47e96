package dev.lockstep.query.rewrite;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.query.sql.template.TemplateCompiler;
import java.util.IdentityHashMap;
import java.util.stream.Stream;

/** DuckDB names a column after its expression, which must not show a rewrite. */
public final class ColumnNames {

  private ColumnNames() {}

  /** Returns an action that gives each column of {@code query} the name that it has now. */
  public static Runnable recordNames(Execution execution, JsonNode query) {
    IdentityHashMap<ObjectNode, JsonNode> unnamedItems = new IdentityHashMap<>();
    Ast.listNodes(query).stream()
        .flatMap(ColumnNames::streamNamedItems)
        .filter(TemplateCompiler::isNamedByExpression)
        .forEach(item -> unnamedItems.put((ObjectNode) item, item.deepCopy()));
    return () -> {
      unnamedItems.entrySet().removeIf(entry -> entry.getKey().equals(entry.getValue()));
      unnamedItems.forEach(
          (item, originalItem) -> item.put("alias", Ast.formatExpression(execution, originalItem)));
    };
  }

  /** The aggregate of a PIVOT is part of a column's name only if there are several. */
  private static Stream<JsonNode> streamNamedItems(JsonNode node) {
    return node.path(node.path("aggregates").size() > 1 ? "aggregates" : "select_list")
        .valueStream();
  }
}
