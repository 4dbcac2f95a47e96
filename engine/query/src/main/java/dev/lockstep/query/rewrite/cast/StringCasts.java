package dev.lockstep.query.rewrite.cast;

import static dev.lockstep.query.rewrite.SerializedPlans.getType;
import static java.util.stream.Collectors.toCollection;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.query.rewrite.SerializedPlans;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** The {@link NumericStrings} that the implicit casts of one plan round. */
final class StringCasts {
  /** A plan has only one of several equal aggregates or list elements, so each can take a pass. */
  private static final int MAX_PASS_COUNT = 16;

  /** Each takes a plan of the statement. */
  private static final int MAX_OPERAND_PROBE_COUNT = 32;

  private final String sql;
  private final Function<String, JsonNode> planner;
  private final Multiset<String> uses = HashMultiset.create();
  private final Multiset<String> roundedUses = HashMultiset.create();
  private final List<Token> roundedOperands = new ArrayList<>();

  /** The smallest scale to which each string is rounded. */
  private final Map<String, Integer> scales = new HashMap<>();

  private StringCasts(String sql, JsonNode plans, Function<String, JsonNode> planner) {
    this.sql = sql;
    this.planner = planner;
    collectStrings(plans);
  }

  /**
   * Inspects {@code sql}, which has {@code plans}.
   *
   * @param planner returns no plans for a statement that does not bind
   */
  static StringCasts findStrings(String sql, JsonNode plans, Function<String, JsonNode> planner) {
    StringCasts strings = new StringCasts(sql, plans, planner);
    List<Token> tokens = Lexer.tokenize(sql);
    Multiset<String> written =
        tokens.stream()
            .filter(token -> NumericStrings.getScale(token) > 0)
            .map(Token::getUnquotedText)
            .collect(toCollection(HashMultiset::create));
    NumericStrings.listOperands(tokens).stream()
        .filter(
            token ->
                written.count(token.getUnquotedText())
                    != strings.uses.count(token.getUnquotedText()))
        .limit(MAX_OPERAND_PROBE_COUNT)
        .forEach(strings::probeOperand);
    return strings;
  }

  boolean isEmpty() {
    return scales.isEmpty();
  }

  /**
   * The binder folds the constant in {@code x * coalesce('0.25', 1.0)}. It cannot fold a parameter,
   * which gets the same type as the string.
   */
  private void probeOperand(Token string) {
    // The plan of the Java executor has slots, which are numbered from 1.
    String number =
        Long.toString(
            1
                + Lexer.tokenize(sql).stream()
                    .filter(token -> token.kind() == Token.Kind.PARAMETER)
                    .map(Token::text)
                    .distinct()
                    .count());
    String probe =
        sql.substring(0, string.offset()) + "$" + number + sql.substring(string.getEndOffset());
    for (JsonNode parameter : planner.apply(probe).findParents("identifier")) {
      if (parameter.path("identifier").asText().equals(number)
          && addIfRounded(string.getUnquotedText(), getType(parameter))) {
        roundedOperands.add(string);
      }
    }
  }

  private boolean addIfRounded(String text, JsonNode type) {
    int scale = type.at("/type_info/scale").asInt();
    boolean isRounded =
        SerializedPlans.isExactNumber(type)
            && NumericStrings.parseFraction(text).orElseThrow().scale() > scale;
    if (isRounded) {
      scales.merge(text, scale, Math::min);
    }
    return isRounded;
  }

  private void collectStrings(JsonNode node) {
    findString(node).ifPresent(uses::add);
    if (SerializedPlans.isImplicitCast(node)) {
      findString(node.path("children").path(0))
          .filter(text -> addIfRounded(text, getType(node)))
          .ifPresent(roundedUses::add);
    }
    node.forEach(this::collectStrings);
  }

  private static Optional<String> findString(JsonNode node) {
    JsonNode value = node.path("value");
    return Optional.ofNullable(value.path("value").textValue())
        .filter(_ -> value.path("type").path("id").asText().equals("VARCHAR"))
        .filter(text -> NumericStrings.parseFraction(text).isPresent());
  }

  /** Returns the statement with numeric literals for its rounded strings, or refuses it. */
  String convertStrings(Execution execution) {
    StringCasts remaining = this;
    for (int pass = 0; !remaining.isEmpty(); pass++) {
      List<Token> strings =
          Stream.concat(remaining.findTokens().stream(), remaining.roundedOperands.stream())
              .filter(token -> NumericStrings.renderLiteral(parseNumber(token)).isPresent())
              .distinct()
              .sorted(Comparator.comparingInt(Token::offset))
              .toList();
      if (strings.isEmpty() || pass == MAX_PASS_COUNT) {
        throw remaining.createError();
      }
      String converted = NumericStrings.convertStrings(execution, remaining.sql, strings);
      JsonNode plans = planner.apply(converted);
      if (plans.isEmpty()) {
        throw remaining.createError();
      }
      remaining = findStrings(converted, plans, planner);
    }
    return remaining.sql;
  }

  /** Equal strings can have different uses, so a probe appends the offset of each to its digits. */
  private List<Token> findTokens() {
    List<Token> candidates =
        Lexer.tokenize(sql).stream()
            .filter(token -> token.kind() == Token.Kind.STRING)
            .filter(token -> roundedUses.contains(token.getUnquotedText()))
            .filter(token -> NumericStrings.renderLiteral(parseNumber(token)).isPresent())
            .toList();
    Function<Token, String> marker =
        token -> "%s%09d1".formatted(parseNumber(token).toPlainString(), token.offset());
    JsonNode plans = planner.apply(NumericStrings.replaceContents(sql, candidates, marker));
    Map<String, Integer> scalesByMarker = new StringCasts(sql, plans, planner).scales;
    // The probe does not bind if GROUP BY repeats an expression. Equal strings then change
    // together.
    return candidates.stream()
        .filter(
            token ->
                plans.isEmpty()
                    ? uses.count(token.getUnquotedText())
                        == roundedUses.count(token.getUnquotedText())
                    : NumericStrings.getScale(token)
                        > scalesByMarker.getOrDefault(marker.apply(token), Integer.MAX_VALUE))
        .toList();
  }

  private static BigDecimal parseNumber(Token string) {
    return NumericStrings.parseFraction(string.getUnquotedText()).orElseThrow();
  }

  LockstepException createError() {
    String text = scales.keySet().iterator().next();
    return new LockstepException(
        ErrorCode.INVALID_SQL,
        "the statement would round the string %s to %d decimals; cast it to a numeric type"
            .formatted(SqlLiterals.quote(text), scales.get(text)));
  }
}
