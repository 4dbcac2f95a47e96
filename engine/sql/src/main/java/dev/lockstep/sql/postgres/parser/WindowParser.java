package dev.lockstep.sql.postgres.parser;

import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.sql.postgres.Call;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.IntervalValue;
import dev.lockstep.sql.postgres.SortKey;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.cast.Coercions;
import dev.lockstep.sql.postgres.cast.Numerics;
import dev.lockstep.sql.postgres.operator.Comparisons;
import dev.lockstep.sql.postgres.operator.Operators;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Translates one window definition. */
final class WindowParser {
  private static final Set<String> FRAME_UNITS = Set.of("rows", "range", "groups");
  private static final Set<String> FRAME_KEYWORDS =
      Set.of(
          "between",
          "and",
          "unbounded",
          "preceding",
          "following",
          "current",
          "row",
          "exclude",
          "group",
          "ties",
          "no",
          "others");

  private final Cursor cursor;
  private final Context context;
  private final ExpressionParser expressions;
  private final List<Expression> partitionKeys = new ArrayList<>();
  private final List<SortKey> sortKeys = new ArrayList<>();
  private boolean hasLocalOffset;
  private boolean hasFixedOffset;

  WindowParser(Cursor cursor, Context context, ExpressionParser expressions) {
    this.cursor = cursor;
    this.context = context;
    this.expressions = expressions;
  }

  /** Reads from after the opening parenthesis. */
  String readDefinition() {
    List<String> parts = new ArrayList<>();
    if (cursor.isAtName() && !cursor.isAt("partition", "by") && !cursor.isAtAny(FRAME_UNITS)) {
      parts.add(Cursor.quoteName(cursor.readName()));
    }
    if (cursor.accept("partition", "by")) {
      partitionKeys.addAll(cursor.readList(expressions::readExpression));
      partitionKeys.forEach(Comparisons::checkGroupable);
    }
    List<SortKey> originalKeys = expressions.readOptionalOrder();
    sortKeys.addAll(originalKeys);
    boolean isRange = cursor.isAt("range");
    List<String> frame = new ArrayList<>();
    while (!cursor.accept(")")) {
      if (cursor.isAtAny(FRAME_UNITS) || cursor.isAtAny(FRAME_KEYWORDS)) {
        frame.add(cursor.readToken().text());
      } else {
        Expression offset = Numerics.replaceKeys(context, expressions.readOperand());
        frame.add(
            (isRange
                    ? convertRangeOffset(originalKeys, offset)
                    : context.resolveUnknown(offset, SqlType.BIGINT))
                .getSql());
      }
    }
    if (!partitionKeys.isEmpty()) {
      parts.add("PARTITION BY " + Expression.joinSql(partitionKeys));
    }
    if (!sortKeys.isEmpty()) {
      parts.add(Call.renderOrder(sortKeys));
    }
    parts.addAll(frame);
    return "(" + replaceErrorCalls(String.join(" ", parts)) + ")";
  }

  /** DuckDB refuses its volatile {@code error} in a key, so a failing cast raises the message. */
  private static String replaceErrorCalls(String sql) {
    List<Token> tokens = Lexer.tokenize(sql);
    StringBuilder result = new StringBuilder();
    int copiedLength = 0;
    for (int index = 0; index + 3 < tokens.size(); index++) {
      Token message = tokens.get(index + 2);
      if (tokens.get(index).matches("error")
          && tokens.get(index + 1).matches("(")
          && message.kind() == Token.Kind.STRING
          && tokens.get(index + 3).matches(")")) {
        result
            .append(sql, copiedLength, tokens.get(index).offset())
            .append("CASE WHEN CAST('SQLSTATE ' || ")
            .append(message.text())
            .append(" AS INTEGER) = 0 THEN NULL END");
        copiedLength = tokens.get(index + 3).getEndOffset();
      }
    }
    return result.append(sql, copiedLength, sql.length()).toString();
  }

  /** Also converts the sort key to the type in which PostgreSQL applies the offset. */
  private Expression convertRangeOffset(List<SortKey> originalKeys, Expression value) {
    if (originalKeys.isEmpty() || originalKeys.getFirst().expression().getType().isUnscaled()) {
      throw DialectException.createUnsupported(
          "a RANGE offset on a quotient or on the order of another window",
          "write ORDER BY here, and cast a quotient to numeric(p,s)");
    }
    SortKey key = originalKeys.getFirst();
    Expression converted =
        key.expression().getKind() == SqlType.Kind.REAL
            ? context.cast(key.expression(), SqlType.DOUBLE)
            : key.expression();
    SqlType type = converted.getType();
    Expression offset =
        Coercions.resolveUnknown(context, value, type.isNumber() ? type : SqlType.INTERVAL);
    if (type.isDecimal() && offset.getType().isDecimal()) {
      // The key keeps the scale that the other bound has given it.
      converted = context.unifyTypes(List.of(sortKeys.getFirst().expression(), offset)).getFirst();
    }
    if (type.equals(SqlType.TIMESTAMPTZ)
        && !context.getTimeZone().getRules().isFixedOffset()
        && !offset.isUnboundParameter()) {
      converted =
          convertInstant(
              converted, cursor.isAt("preceding") == key.isDescending() ? "+" : "-", offset);
    }
    sortKeys.set(0, new SortKey(converted, key.isDescending(), key.hasNullsFirst()));
    return offset;
  }

  /** Days and months are local. An order by local time expresses that, except at a clock change. */
  private Expression convertInstant(Expression instant, String operator, Expression offset) {
    Optional<IntervalValue> interval = context.findInterval(offset);
    boolean isFixed = interval.filter(IntervalValue::hasFixedLength).isPresent();
    hasLocalOffset |= !isFixed;
    hasFixedOffset |= interval.filter(value -> value.microseconds() == 0).isEmpty();
    if (hasLocalOffset && hasFixedOffset) {
      throw DialectException.createUnsupported(
          "a RANGE outside UTC that is computed, or has both days and hours,",
          "write constants such as '7 days' or '36 hours'");
    }
    ZoneId zone = context.getTimeZone();
    Expression local = context.toLocal(instant, zone);
    if (!isFixed) {
      Expression bound = Operators.renderOperator(context, operator, local, offset);
      // DuckDB allows no call of error in a window, so a cast fails instead.
      partitionKeys.add(
          context.format(
              SqlType.INTEGER,
              "CAST(CASE WHEN %s <> %s OR %s <> %s THEN '0A000: a RANGE of days is not supported in the hour of a clock change; use hours, or order by a date' END AS INTEGER)",
              context.toInstant(local, zone),
              instant,
              context.toLocal(context.toInstant(bound, zone), zone),
              bound));
    }
    return hasLocalOffset ? local : instant;
  }
}
