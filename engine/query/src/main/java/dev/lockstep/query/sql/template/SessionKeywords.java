package dev.lockstep.query.sql.template;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The keywords of a statement, such as {@code current_date}, that denote a {@link SessionValue}
 * unless a column has their name.
 *
 * @param names the keywords that the statement uses without quotes
 * @param aliased those of {@code names} that the statement also gives to another expression
 */
public record SessionKeywords(Set<String> names, Set<String> aliased) {
  static SessionKeywords find(JsonNode query) {
    Set<String> names = new HashSet<>();
    Set<String> aliased = new HashSet<>();
    for (JsonNode node : Ast.listNodes(query)) {
      if (SessionValue.find(node).isPresent()) {
        Ast.getTexts(node.path("column_names"))
            .forEach(name -> names.add(Identifiers.normalize(name)));
      } else {
        List<String> aliases = new ArrayList<>(List.of(Ast.getText(node, "alias")));
        aliases.addAll(Ast.getTexts(node.path("column_name_alias")));
        aliases.addAll(Ast.getTexts(node.path("aliases")));
        aliases.forEach(alias -> aliased.add(Identifiers.normalize(alias)));
      }
    }
    aliased.retainAll(names);
    return new SessionKeywords(Set.copyOf(names), Set.copyOf(aliased));
  }

  /** Returns {@code sql} with {@code keywords} in quotes, which leaves their meaning to DuckDB. */
  public static String quoteAll(String sql, Set<String> keywords) {
    StringBuilder quoted = new StringBuilder();
    int position = 0;
    for (Token token : Lexer.tokenize(sql)) {
      if (token.kind() == Token.Kind.WORD
          && keywords.contains(Identifiers.normalize(token.text()))) {
        quoted.append(sql, position, token.offset()).append('"').append(token.text()).append('"');
        position = token.getEndOffset();
      }
    }
    return quoted.append(sql, position, sql.length()).toString();
  }
}
