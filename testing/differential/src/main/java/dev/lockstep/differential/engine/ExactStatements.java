package dev.lockstep.differential.engine;

import static java.util.Objects.requireNonNull;

import dev.lockstep.differential.engine.ReferencePlan.DecimalType;
import dev.lockstep.differential.history.DecimalOperands;
import dev.lockstep.differential.history.DecimalOperands.Wrapper;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.regex.Pattern;

/** Adds to a generated statement the casts with which plain DuckDB rounds no decimal. */
final class ExactStatements {
  private static final int MAX_PRECISION = 38;

  /** The generators write every other numeric string with a cast. */
  private static final Pattern UNCAST_STRING = Pattern.compile("'(-?\\d+\\.\\d+)'(?!::)");

  private ExactStatements() {}

  static String addCasts(Connection connection, String sql) throws SQLException {
    String withExactText = sql.replace(DecimalOperands.TEXT_MARK, "::DECIMAL(38,1)");
    return castOperands(connection, unquoteStrings(connection, withExactText));
  }

  /** Turns each string that has more decimals than its bound type into a numeric literal. */
  private static String unquoteStrings(Connection connection, String sql) throws SQLException {
    if (!UNCAST_STRING.matcher(sql).find()) {
      return sql;
    }
    // Trailing spaces identify an occurrence.
    Map<String, DecimalType> types =
        ReferencePlan.readPlan(connection, replaceStrings(sql, (_, padded) -> "'" + padded + "'"))
            .getStringTypes();
    return replaceStrings(
        sql,
        (text, padded) -> {
          DecimalType type = types.get(padded);
          return type != null && new BigDecimal(text).stripTrailingZeros().scale() > type.scale()
              ? text
              : "'" + text + "'";
        });
  }

  private static String replaceStrings(String sql, BiFunction<String, String, String> replacer) {
    AtomicInteger count = new AtomicInteger();
    return UNCAST_STRING
        .matcher(sql)
        .replaceAll(
            match -> {
              String text = requireNonNull(match.group(1));
              return replacer.apply(text, text + " ".repeat(count.incrementAndGet()));
            });
  }

  /** A cast changes the operands of outer groups, so the passes repeat until no type changes. */
  private static String castOperands(Connection connection, String sql) throws SQLException {
    Map<Integer, Integer> scales = new HashMap<>();
    while (!sql.equals(DecimalOperands.removeMarks(sql))) {
      Map<Integer, Integer> probedScales = new HashMap<>();
      ReferencePlan.readPlan(connection, renderCasts(sql, scales, /* isProbe= */ true))
          .getOperandTypes()
          .forEach(
              (groupId, types) -> {
                int scale = types.stream().mapToInt(DecimalType::scale).max().orElseThrow();
                if (overflows(types, scale)) {
                  probedScales.put(groupId, scale);
                }
              });
      if (probedScales.equals(scales)) {
        break;
      }
      scales = probedScales;
    }
    return renderCasts(sql, scales, /* isProbe= */ false);
  }

  private static boolean overflows(List<DecimalType> types, int scale) {
    return types.stream().anyMatch(type -> type.precision() - type.scale() + scale > MAX_PRECISION);
  }

  private static String renderCasts(String sql, Map<Integer, Integer> scales, boolean isProbe) {
    return DecimalOperands.wrapOperands(
        sql,
        groupId -> {
          Wrapper probe = isProbe ? ReferencePlan.createProbe(groupId) : Wrapper.NONE;
          return scales.containsKey(groupId)
              ? new Wrapper(
                  "CAST(" + probe.prefix(),
                  "%s AS DECIMAL(%d,%d))"
                      .formatted(probe.suffix(), MAX_PRECISION, scales.get(groupId)))
              : probe;
        });
  }
}
