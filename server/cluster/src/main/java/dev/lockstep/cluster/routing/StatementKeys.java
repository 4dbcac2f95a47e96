package dev.lockstep.cluster.routing;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.shard.ShardKey;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Guesses the shard key that a statement reads, without parsing it. An entry node of a large
 * cluster sees too few statements to learn their shapes. A wrong guess costs time, never a row.
 */
public final class StatementKeys {
  /** Bounds the search on each side of a column name, which keeps the total time linear. */
  private static final int MAX_COMPARISON_LENGTH = 256;

  private static final String DEFAULT_CLAIM = "tenant";
  private static final String OPERAND = "(\\$\\d++|-?\\d++|'(?:[^']|'')*+')";
  private static final String CAST = "(?:\\s|\\)|::\\s*+\\w++|AS\\s++\\w++)*+";
  private static final Pattern FOLLOWING_OPERAND =
      Pattern.compile(
          "\"?" + CAST + "(?:=|\\bIN\\b)(?:\\s|\\(|\\[|CAST|UUID|ANY)*+" + OPERAND,
          Pattern.CASE_INSENSITIVE);
  private static final Pattern PRECEDING_OPERAND =
      Pattern.compile(
          "(?<![\\w$])" + OPERAND + CAST + "=\\s*+(?:\"?\\w++\"?\\.)*+\"?\\z",
          Pattern.CASE_INSENSITIVE);

  private StatementKeys() {}

  /** Returns the first constant or parameter that {@code sql} compares with the key's column. */
  public static Optional<Value> guessFromSql(
      ShardKey key, String sql, List<@Nullable Object> parameters) {
    String name = key.columnName();
    for (int start = 0, end = name.length(); end <= sql.length(); start++, end++) {
      if (sql.regionMatches(true, start, name, 0, name.length())
          && !isWordCharacter(sql, start - 1)
          && !isWordCharacter(sql, end)) {
        Optional<Value> value =
            findOperand(sql, start, end)
                .flatMap(operand -> resolveOperand(operand, parameters))
                .flatMap(key::parseValue);
        if (value.isPresent()) {
          return value;
        }
      }
    }
    return Optional.empty();
  }

  /** Returns the key in a token. Until {@code claim} is known, it is the usual or the only one. */
  public static Optional<Value> guessFromClaims(
      ShardKey key, String claim, Map<String, String> claims) {
    String text = claims.get(claim);
    if (text == null && claim.isEmpty()) {
      text =
          claims.size() == 1
              ? Iterables.getOnlyElement(claims.values())
              : claims.get(DEFAULT_CLAIM);
    }
    return Optional.ofNullable(text).flatMap(key::parseValue);
  }

  private static boolean isWordCharacter(String sql, int index) {
    return index >= 0
        && index < sql.length()
        && (sql.charAt(index) == '_' || Character.isLetterOrDigit(sql.charAt(index)));
  }

  private static Optional<String> findOperand(String sql, int nameStart, int nameEnd) {
    Matcher matcher =
        FOLLOWING_OPERAND
            .matcher(sql)
            .region(nameEnd, Math.min(sql.length(), nameEnd + MAX_COMPARISON_LENGTH));
    boolean isFound =
        matcher.lookingAt()
            || matcher
                .usePattern(PRECEDING_OPERAND)
                .region(Math.max(0, nameStart - MAX_COMPARISON_LENGTH / 4), nameStart)
                .find();
    return isFound ? Optional.ofNullable(matcher.group(1)) : Optional.empty();
  }

  private static Optional<String> resolveOperand(
      String operand, List<@Nullable Object> parameters) {
    if (operand.startsWith("'")) {
      return Optional.of(operand.substring(1, operand.length() - 1).replace("''", "'"));
    }
    if (!operand.startsWith("$")) {
      return Optional.of(operand);
    }
    Integer number = Ints.tryParse(operand.substring(1));
    Object value =
        number == null || number < 1 || number > parameters.size()
            ? null
            : parameters.get(number - 1);
    Object first = value instanceof List<?> values && !values.isEmpty() ? values.getFirst() : value;
    return Optional.ofNullable(first).map(Object::toString);
  }
}
