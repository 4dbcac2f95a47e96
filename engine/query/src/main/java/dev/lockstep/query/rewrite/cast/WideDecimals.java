package dev.lockstep.query.rewrite.cast;

import static dev.lockstep.query.rewrite.SerializedPlans.getScale;
import static dev.lockstep.query.rewrite.SerializedPlans.getType;
import static dev.lockstep.query.rewrite.SerializedPlans.listElementTypes;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Streams;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.query.rewrite.RecursionKeys;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.rewrite.SerializedPlans;
import dev.lockstep.query.rewrite.StatementDraft;
import dev.lockstep.query.rewrite.cast.CommonTypeOperands.Rule;
import dev.lockstep.sql.lexer.Token;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;

/**
 * Keeps the decimals of values whose common type would need more than 38 digits. DuckDB gives up
 * the scale there, so that 0.001 beside a sum of cents becomes 0.00. With the largest scale, a
 * value is either exact or an overflow error.
 */
public final class WideDecimals implements Rewrite {
  private static final int MAX_PRECISION = 38;

  /** See {@link #isExactConstant}. */
  @Override
  public String classifyValue(String sql, Token literal) {
    return literal.kind() == Token.Kind.NUMBER && literal.text().contains(".")
        ? Integer.toString(CharMatcher.is('0').trimTrailingFrom(literal.text()).length())
        : "";
  }

  @Override
  public boolean isNeededByJava() {
    return true;
  }

  @Override
  public void rewriteStatement(StatementDraft statement) {
    checkRecursionKeys(statement);
    Optional<String> loss = findLoss(statement.getPlans());
    if (loss.isPresent()) {

      statement.setSql(
          OperandCaster.castOperands(statement, Rule.WIDEST, WideDecimals::chooseType)
              .filter(widened -> findLoss(statement.getContext().readPlans(widened)).isEmpty())
              .orElseThrow(() -> createError(loss.get())));
    }
  }

  /** The plan lacks the aggregates of USING KEY, and so the casts that they need. */
  private static void checkRecursionKeys(StatementDraft statement) {
    List<Token> tokens =
        statement.getSql().contains("USING KEY") ? statement.listTokens() : List.of();
    if (RecursionKeys.removeKeys(tokens).mayChangeTypes()
        && hasDecimalSyntax(tokens)
        && !SerializedPlans.hasParameter(tokens)) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "beside a DECIMAL, USING KEY supports only aggregates that return their argument, such as min and max; aggregate in the recursive term instead");
    }
  }

  private static LockstepException createError(String loss) {
    return new LockstepException(
        ErrorCode.INVALID_SQL,
        "the statement would round %s, its common type with another value; cast both to one DECIMAL type"
            .formatted(loss));
  }

  public static boolean hasDecimalSyntax(List<Token> tokens) {
    return tokens.stream().anyMatch(WideDecimals::isDecimalSyntax);
  }

  private static boolean isDecimalSyntax(Token token) {
    return (token.kind() == Token.Kind.NUMBER && token.text().contains("."))
        || NumericStrings.getScale(token) > 0
        || token.text().matches("(?i)\"?(dec|decimal|numeric)\"?");
  }

  /** Describes the first implicit cast below {@code node} that can round a value. */
  private static Optional<String> findLoss(JsonNode node) {
    JsonNode operand = node.path("children").path(0);
    Optional<String> loss =
        SerializedPlans.isImplicitCast(node) && !isExactConstant(operand, getType(node))
            ? findLoss(getType(operand), getType(node))
            : Optional.empty();
    for (JsonNode child : node) {
      if (loss.isEmpty() && child.isContainerNode()) {
        loss = findLoss(child);
      }
    }
    return loss;
  }

  private static Optional<String> findLoss(JsonNode source, JsonNode target) {
    if (isDecimal(source) && isDecimal(target)) {
      return getPrecision(target) == MAX_PRECISION && getScale(target) < getScale(source)
          ? Optional.of("a %s to a %s".formatted(formatType(source), formatType(target)))
          : Optional.empty();
    }
    return Streams.zip(
            listElementTypes(source).stream(),
            listElementTypes(target).stream(),
            WideDecimals::findLoss)
        .flatMap(Optional::stream)
        .findFirst();
  }

  /** A constant such as the 0.0 in {@code coalesce(sum(x), 0.0)} loses only zeros. */
  private static boolean isExactConstant(JsonNode operand, JsonNode target) {
    JsonNode digits = operand.at("/value/value");
    int lostDigitCount = Math.max(0, getScale(getType(operand)) - getScale(target));
    return digits.isIntegralNumber()
        && digits.bigIntegerValue().mod(BigInteger.TEN.pow(lostDigitCount)).signum() == 0;
  }

  /** Returns "" if DuckDB's own common type of {@code types} keeps every decimal. */
  private static String chooseType(List<JsonNode> types) {
    List<JsonNode> decimals = types.stream().filter(WideDecimals::isDecimal).toList();
    int scale = decimals.stream().mapToInt(SerializedPlans::getScale).max().orElse(0);
    boolean isExact =
        types.stream()
            .allMatch(type -> type.path("id").asText().matches("DECIMAL|NULL|.*INT|U?INTEGER"));
    return isExact
            && decimals.stream()
                .anyMatch(type -> getPrecision(type) - getScale(type) + scale > MAX_PRECISION)
        ? "DECIMAL(%d,%d)".formatted(MAX_PRECISION, scale)
        : "";
  }

  static boolean isDecimal(JsonNode type) {
    return type.path("id").asText().equals("DECIMAL");
  }

  private static int getPrecision(JsonNode type) {
    return type.at("/type_info/width").asInt();
  }

  private static String formatType(JsonNode type) {
    return "DECIMAL(%d,%d)".formatted(getPrecision(type), getScale(type));
  }
}
