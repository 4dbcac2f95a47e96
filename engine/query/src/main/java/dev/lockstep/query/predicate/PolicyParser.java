package dev.lockstep.query.predicate;

import static dev.lockstep.query.predicate.NotStorableException.checkStorable;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.query.predicate.PolicyCondition.Comparison;
import dev.lockstep.query.predicate.PolicyCondition.Junction;
import dev.lockstep.query.predicate.PolicyCondition.NullTest;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.util.List;

/**
 * Parses the conditions of row policies. As in {@link PredicateCompiler}, each method returns the
 * rows on which its tokens have the value {@code truthValue}. Thread-safe.
 */
final class PolicyParser {
  private static final long MAX_CACHED_CHARACTERS = 1 << 20;

  private static final Cache<String, PolicyCondition> CONDITIONS =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHED_CHARACTERS)
          .weigher((String sql, PolicyCondition _) -> sql.length())
          .build();

  private PolicyParser() {}

  static PolicyCondition parseCondition(String sql) {
    try {
      return CONDITIONS.get(
          sql, text -> parseJunction(new TokenRange(Lexer.tokenize(text)), true, 0));
    } catch (NotStorableException e) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "a policy can only compare columns with literals or lockstep_claim('name'), by =, <>, <, <=, >, >=, IN or IS NULL, and combine that by AND, OR and NOT; a claim or string takes the type of its column, without a cast",
          e);
    }
  }

  private static PolicyCondition parseJunction(
      TokenRange condition, boolean truthValue, int depth) {
    checkStorable(depth < TokenRange.MAX_NESTING_DEPTH);
    TokenRange range = condition.removeParentheses();
    for (String connective : List.of("OR", "AND")) {
      List<TokenRange> parts = range.split(connective);
      if (parts.size() > 1) {
        return new Junction(
            connective.equals("AND") == truthValue,
            parts.stream().map(part -> parseJunction(part, truthValue, depth + 1)).toList());
      }
    }
    if (range.startsWith("NOT")) {
      return parseJunction(range.skip(1), !truthValue, depth + 1);
    }
    if (isBoolean(range)) {
      return new Junction(range.matches("TRUE") == truthValue, List.of());
    }
    int index = range.findIndex(PredicateCompiler::startsTest);
    return index < 0
        ? new Comparison(
            parseColumn(range), Operator.EQUAL, Boolean.toString(truthValue), /* isClaim= */ false)
        : parseTest(range.slice(0, index).removeParentheses(), range.skip(index), truthValue);
  }

  private static PolicyCondition parseTest(TokenRange left, TokenRange test, boolean truthValue) {
    Operator written = Operator.findByToken(test.tokens().getFirst()).orElse(null);
    if (written != null) {
      Operator operator = truthValue ? written : written.negate();
      TokenRange right = test.skip(1).removeParentheses();
      return isColumn(left)
          ? parseComparison(left, operator, right)
          : parseComparison(right, operator.swapOperands(), left);
    }
    if (test.matches("IS", "NULL") || test.matches("IS", "NOT", "NULL")) {
      return new NullTest(parseColumn(left), test.matches("IS", "NULL") == truthValue);
    }
    boolean isNegated = test.startsWith("NOT");
    TokenRange list = test.skip(isNegated ? 1 : 0);
    checkStorable(list.isCallOf("IN"));
    boolean excludesList = isNegated == truthValue;
    Operator operator = excludesList ? Operator.NOT_EQUAL : Operator.EQUAL;
    return new Junction(
        excludesList,
        list.skip(1).getContent().split(",").stream()
            .map(element -> parseComparison(left, operator, element))
            .toList());
  }

  private static PolicyCondition parseComparison(
      TokenRange column, Operator operator, TokenRange value) {
    boolean isClaim = value.isCallOf("lockstep_claim");
    TokenRange literal = isClaim ? value.skip(1).getContent() : value;
    String sign = literal.startsWith("-") ? "-" : "";
    checkStorable(
        hasKind(literal, Token.Kind.STRING)
            || (!isClaim
                && (isBoolean(literal)
                    || hasKind(literal.skip(sign.length()), Token.Kind.NUMBER))));
    return new Comparison(
        parseColumn(column),
        operator,
        sign + literal.tokens().getLast().getUnquotedText(),
        isClaim);
  }

  private static String parseColumn(TokenRange range) {
    checkStorable(isColumn(range));
    return range.tokens().getFirst().getUnquotedText();
  }

  private static boolean isColumn(TokenRange range) {
    return range.size() == 1 && OperandParser.isName(range.tokens().getFirst());
  }

  private static boolean isBoolean(TokenRange range) {
    return range.matches("TRUE") || range.matches("FALSE");
  }

  private static boolean hasKind(TokenRange range, Token.Kind kind) {
    return range.size() == 1 && range.tokens().getFirst().kind() == kind;
  }
}
