package dev.lockstep.query.sql.name;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.query.sql.syntax.Ast;
import java.util.List;
import java.util.stream.Stream;

/**
 * Overestimates the columns that a statement's text defines. Beside a struct or JSON column {@code
 * t}, {@code t.id} can be a field, which is no implied join key.
 */
final class ColumnShadowing {
  private ColumnShadowing() {}

  static boolean mayDefineColumn(JsonNode query, String name) {
    List<String> aliases =
        Ast.listNodes(query).stream()
            .filter(Ast::isRelation)
            .map(item -> Identifiers.normalize(Ast.getText(item, "alias")))
            .toList();
    return Ast.containsNode(
        query,
        node ->
            generatesColumnNames(node, aliases)
                || streamColumnNames(node).map(Identifiers::normalize).anyMatch(name::equals));
  }

  /** Returns whether {@code node} can define columns whose names are not in the text. */
  private static boolean generatesColumnNames(JsonNode node, List<String> aliases) {
    String starSource = Identifiers.normalize(Ast.getText(node, "relation_name"));
    return Ast.hasType(node, "PIVOT")
        || (Ast.hasClass(node, "STAR") && node.path("columns").asBoolean())
        || (!starSource.isEmpty() && !aliases.contains(starSource))
        || Ast.getText(node, "alias").contains("\\")
        || List.of("unnest", "unlist").contains(Ast.getFunctionName(node));
  }

  /**
   * A named argument may be the field of an unnested struct; key and value are a star's options.
   */
  private static Stream<String> streamColumnNames(JsonNode node) {
    JsonNode path = node.path("column_names");
    return Stream.of(
            Stream.of(
                node.has("class") ? Ast.getText(node, "alias") : "",
                path.path(path.size() - 1).asText(),
                Ast.getText(node, "name"),
                Ast.getText(node, "key"),
                Ast.getText(node, "value")),
            Ast.getTexts(node.path("column_name_alias")).stream(),
            Ast.getTexts(node.path("aliases")).stream(),
            Ast.getTexts(node.path("unpivot_names")).stream())
        .flatMap(names -> names);
  }
}
