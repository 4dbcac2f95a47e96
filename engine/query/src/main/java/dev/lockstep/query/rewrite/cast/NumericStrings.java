package dev.lockstep.query.rewrite.cast;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Sets;
import dev.lockstep.duckdb.ErrorTranslator;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.query.rewrite.ColumnNames;
import dev.lockstep.query.sql.filter.Constant;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.query.sql.syntax.Literal;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.sql.lexer.Token;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Reads a string such as {@code '0.001'} as a numeric literal where it has more decimals than the
 * integer or DECIMAL type of its context. DuckDB would round it to that type.
 */
public final class NumericStrings {
  /** The spellings that DuckDB casts, without their underscores and surrounding spaces. */
  private static final Pattern NUMBER =
      Pattern.compile("[-+]?(\\d++\\.?+\\d*+|\\.\\d++)([eE][-+]?\\d{1,9})?");

  /** What precedes the parenthesis of a cast, of a list of data, or of a row of VALUES. */
  private static final Pattern CAST_OR_LIST =
      Pattern.compile("(?i)(TRY_)?CAST|IN|list_value|VALUES|,");

  /** Longer text is not parsed, which would take quadratic time. */
  private static final int MAX_LENGTH = 2_000;

  /** Random, so that no string of a statement contains it. */
  private static final String MARKER_PREFIX = ErrorTranslator.INTERNAL_PREFIX + UUID.randomUUID();

  private NumericStrings() {}

  /** Returns the number in {@code text}, without trailing zeros, unless it is an integer. */
  public static Optional<BigDecimal> parseFraction(String text) {
    return Optional.of(text)
        .filter(_ -> text.length() <= MAX_LENGTH)
        .map(_ -> text.strip().replace("_", ""))
        .filter(number -> NUMBER.matcher(number).matches())
        .map(number -> new BigDecimal(number).stripTrailingZeros())
        .filter(number -> number.scale() > 0);
  }

  /** Returns the decimals that a string needs, and 0 for any other token. */
  public static int getScale(Token token) {
    return token.kind() == Token.Kind.STRING
        ? parseFraction(token.getUnquotedText()).map(BigDecimal::scale).orElse(0)
        : 0;
  }

  /** Returns the strings with decimals that have no cast, and are not in a list of data. */
  public static List<Token> listOperands(List<Token> tokens) {
    List<Token> strings = new ArrayList<>();
    Deque<String> openCalls = new ArrayDeque<>();
    String previous = "";
    for (Token token : tokens) {
      if (token.getNestingChange() > 0) {
        openCalls.push(previous);
      } else if (token.getNestingChange() < 0) {
        openCalls.poll();
      } else if (getScale(token) > 0
          && !CAST_OR_LIST.matcher(Objects.toString(openCalls.peek(), "")).matches()) {
        strings.add(token);
      }
      previous = token.text();
    }
    return strings;
  }

  /** Returns empty if no DECIMAL holds {@code number}. */
  public static Optional<String> renderLiteral(BigDecimal number) {
    // DuckDB counts the zero before the point.
    return Math.max(number.precision(), number.scale() + 1L) <= ColumnType.MAX_DECIMAL_PRECISION
        ? Optional.of(number.toPlainString())
        : Optional.empty();
  }

  /** Returns SQL for the value of {@code string} beside an operand of {@code type}. */
  public static String renderValue(Constant.Untyped string, ColumnType type) {
    Optional<BigDecimal> fraction =
        switch (type.kind()) {
          case SMALLINT, INTEGER, BIGINT, DECIMAL -> parseFraction(string.text());
          default -> Optional.empty();
        };
    return fraction.isPresent() && fraction.get().scale() > type.scale()
        ? renderLiteral(fraction.get()).orElse("NULL")
        : SqlLiterals.cast(string.sql(), type);
  }

  /** Gives {@code strings}, which are tokens of {@code sql} in order, other contents. */
  public static String replaceContents(
      String sql, List<Token> strings, Function<Token, String> contents) {
    return Literal.replaceAll(
        sql,
        strings.stream().map(token -> new Literal(Literal.Kind.STRING, token)).toList(),
        literal -> SqlLiterals.quote(contents.apply(literal.token())));
  }

  /** Turns {@code strings} of {@code sql} into numeric literals, and keeps its column names. */
  public static String convertStrings(Execution execution, String sql, List<Token> strings) {
    ObjectNode query =
        Ast.parse(
            execution,
            replaceContents(sql, strings, token -> MARKER_PREFIX + token.getUnquotedText()));
    List<ObjectNode> literals =
        Ast.listNodes(query).stream()
            .filter(node -> Ast.getText(node, "text").startsWith(MARKER_PREFIX))
            .toList();
    for (ObjectNode literal : literals) {
      literal.put("text", Ast.getText(literal, "text").substring(MARKER_PREFIX.length()));
    }
    Runnable nameRestorer = ColumnNames.recordNames(execution, query);
    for (ObjectNode literal : literals) {
      BigDecimal number = parseFraction(Ast.getText(literal, "text")).orElseThrow();
      literal.put("kind", "NUMERIC").put("text", number.toPlainString());
    }
    Set<JsonNode> convertedLiterals = Sets.newIdentityHashSet();
    convertedLiterals.addAll(literals);
    for (ObjectNode node : Ast.listNodes(query)) {
      if (Ast.getFunctionName(node).matches("lag|lead")
          && convertedLiterals.contains(node.at("/arguments/2/expression/literal"))) {
        widenShiftedValue(execution, node);
      }
    }
    nameRestorer.run();
    return Ast.formatQuery(execution, query);
  }

  /** lag and lead cast their default to the type of their value, so that gets the common type. */
  private static void widenShiftedValue(Execution execution, ObjectNode call) {
    ObjectNode value =
        Ast.parse(execution, "SELECT CASE WHEN false THEN 0 END").withObject("/select_list/0");
    value
        .withObject("/case_checks/0")
        .set("then_expr", call.at("/arguments/2/expression").deepCopy());
    value.set("else_expr", call.at("/arguments/0/expression"));
    call.withObject("/arguments/0").set("expression", value);
  }
}
