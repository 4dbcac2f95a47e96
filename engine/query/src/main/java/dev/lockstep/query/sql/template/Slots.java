package dev.lockstep.query.sql.template;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import dev.lockstep.duckdb.ErrorTranslator;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.query.sql.syntax.Literal;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** The tokens that stand for the variable parts of one statement while DuckDB formats it. */
public final class Slots {
  private static final int FIRST_NUMBER_PLACEHOLDER = 731_000_000;
  private static final String IDENTIFIER_PREFIX = ErrorTranslator.INTERNAL_PREFIX + "slot_";

  private final Map<String, Fragment.Part> partsByToken = new HashMap<>();

  /** Returns a unique literal of the given kind that stands for the literal at {@code index}. */
  String addLiteral(Literal.Kind kind, int index) {
    String placeholder =
        switch (kind) {
          case STRING -> "'" + ErrorTranslator.INTERNAL_PREFIX + "literal_" + index + "'";
          case DECIMAL -> (FIRST_NUMBER_PLACEHOLDER + index) + ".5";
          case INTEGER -> Integer.toString(FIRST_NUMBER_PLACEHOLDER + index);
        };
    partsByToken.put(placeholder, new Variable(Variable.Source.LITERAL, index));
    return placeholder;
  }

  /** Returns a unique identifier that stands for {@code part}. */
  public String addIdentifier(Fragment.Part part) {
    String placeholder = IDENTIFIER_PREFIX + partsByToken.size();
    partsByToken.put(placeholder, part);
    return placeholder;
  }

  /** Makes all results of {@link #addIdentifier} in {@code text} equal. */
  public static String removeNumbers(String text) {
    return text.replaceAll(IDENTIFIER_PREFIX + "\\d+", IDENTIFIER_PREFIX);
  }

  /**
   * Returns an identifier for {@code dataset.table}, which is {@code alias} in the default dataset.
   */
  public String addQualifier(String dataset, String table, String alias) {
    // As a variable, the default dataset becomes part of the key of a cached plan.
    var _ = addIdentifier(SessionValue.SCHEMA.toVariable());
    return addIdentifier(
        (arguments, _) ->
            isDefaultDataset(dataset, arguments)
                ? Identifiers.quote(alias)
                : Identifiers.quote(dataset) + "." + Identifiers.quote(table));
  }

  /** Makes the rendering of {@code placeholder} fail if {@code table} is in the default dataset. */
  public void refuseInDefaultDataset(String placeholder, TableName table) {
    // As a variable, the default dataset becomes part of the key of a cached plan.
    var _ = addIdentifier(SessionValue.SCHEMA.toVariable());
    Fragment.Part part = Objects.requireNonNull(partsByToken.get(placeholder));
    partsByToken.put(
        placeholder,
        (arguments, relations) -> {
          if (isDefaultDataset(table.dataset(), arguments)) {
            throw Ast.createError(
                "table %s is named both with and without its dataset, so its columns are ambiguous; give each use an alias"
                    .formatted(table));
          }
          return part.render(arguments, relations);
        });
  }

  private static boolean isDefaultDataset(String dataset, Arguments arguments) {
    return Ascii.equalsIgnoreCase(dataset, Objects.toString(arguments.defaultDataset(), ""));
  }

  void addParameter(int number) {
    partsByToken.put("$" + number, new Variable(Variable.Source.PARAMETER, number - 1));
  }

  /** Returns the variable for which {@code node} of a syntax tree stands, if any. */
  Optional<Variable> findVariable(JsonNode node) {
    String text = Ast.getText(node.path("literal"), "text");
    String token =
        switch (Ast.getText(node, "class")) {
          case "PARAMETER" -> "$" + Ast.getText(node, "identifier");
          case "COLUMN_REF" -> node.path("column_names").path(0).asText();
          case "CONSTANT" ->
              Ast.getText(node.path("literal"), "kind").equals("STRING")
                  ? "'" + text + "'"
                  : text.replace("-", "");
          default -> "";
        };
    return partsByToken.get(token) instanceof Variable variable
        ? Optional.of(variable)
        : Optional.empty();
  }

  List<Variable> listVariables() {
    return partsByToken.values().stream()
        .filter(Variable.class::isInstance)
        .map(Variable.class::cast)
        .toList();
  }

  /** Splits generated SQL at its placeholders. */
  public Fragment split(String sql) {
    return split(sql, true);
  }

  /** Like {@link #split(String)}, but a parameter stays {@code $1}, as in DuckDB's column names. */
  Fragment splitColumnName(String sql) {
    return split(sql, false);
  }

  private Fragment split(String sql, boolean substituteParameters) {
    List<Fragment.Part> parts = new ArrayList<>();
    int position = 0;
    for (Token token : Lexer.tokenize(sql)) {
      Fragment.Part slot = partsByToken.get(token.text());
      if (slot != null && (substituteParameters || token.kind() != Token.Kind.PARAMETER)) {
        parts.add(createText(sql.substring(position, token.offset())));
        parts.add(slot);
        position = token.getEndOffset();
      }
    }
    parts.add(createText(sql.substring(position)));
    return new Fragment(List.copyOf(parts));
  }

  private static Fragment.Part createText(String text) {
    return (_, _) -> text;
  }
}
