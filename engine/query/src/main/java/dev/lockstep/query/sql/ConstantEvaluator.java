package dev.lockstep.query.sql;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Ascii;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.query.duckdb.Execution;
import dev.lockstep.query.duckdb.RowBatch;
import dev.lockstep.query.duckdb.SqlLiterals;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Evaluates constant SQL: common literals in Java, everything else in DuckDB. Thread-safe. */
public final class ConstantEvaluator {
  private static final int MAX_CACHED_CHARACTERS = 1 << 20;
  private static final Pattern NUMBER = Pattern.compile("-?\\d{1,19}(\\.\\d{1,18})?");
  private static final Pattern INTEGER_CAST =
      Pattern.compile("CAST\\('?(-?\\d{1,18})'? AS (SMALLINT|INTEGER|BIGINT)\\)");
  private static final Pattern TEMPORAL_CAST =
      Pattern.compile(
          "CAST\\('(?<date>[1-9]\\d{3}-\\d\\d-\\d\\d)(?:[ T](?<time>\\d\\d:\\d\\d:\\d\\d(?:\\.\\d{1,6})?)(?:Z|\\+00|\\+00:00)?)?'"
              + " AS \"?(?<type>DATE|TIMESTAMP|TIMESTAMPTZ|TIMESTAMP WITH TIME ZONE)\"?\\)",
          Pattern.CASE_INSENSITIVE);

  private final Cache<String, Constant> computed =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_CHARACTERS)
          .weigher((String sql, Constant _) -> sql.length())
          .build();

  /** Returns the value of {@code sql} if that needs no DuckDB call. */
  Optional<Constant> findValue(String sql) {
    if (NUMBER.matcher(sql).matches()) {
      return Optional.of(new Constant.Exact(new BigDecimal(sql)));
    }
    if (sql.startsWith("'")) {
      List<Token> tokens = Lexer.tokenize(sql);
      if (tokens.size() == 1) {
        return Optional.of(new Constant.Untyped(sql, tokens.getFirst().getUnquotedText()));
      }
    }
    Matcher integer = INTEGER_CAST.matcher(sql);
    if (integer.matches()) {
      return Optional.of(new Constant.Exact(new BigDecimal(requireNonNull(integer.group(1)))));
    }
    return parseTemporal(sql).or(() -> Optional.ofNullable(computed.getIfPresent(sql)));
  }

  /** Returns whether {@code text} is an ISO 8601 value of the date or timestamp {@code type}. */
  public static boolean isPlainTemporal(String text, TypeKind type) {
    return findEpochMicros(text, type).isPresent();
  }

  /** Returns the instant that {@code text} denotes in UTC, if {@link #isPlainTemporal}. */
  public static Optional<Long> findEpochMicros(String text, TypeKind type) {
    return parseTemporal(SqlLiterals.cast(SqlLiterals.quote(text), type))
        .map(constant -> ((Constant.Temporal) constant).epochMicros());
  }

  private static Optional<Constant> parseTemporal(String sql) {
    Matcher matcher = TEMPORAL_CAST.matcher(sql);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    try {
      boolean hasTime = matcher.group("time") != null;
      if (hasTime && Ascii.equalsIgnoreCase(requireNonNull(matcher.group("type")), "DATE")) {
        return Optional.empty();
      }
      LocalTime time =
          hasTime ? LocalTime.parse(requireNonNull(matcher.group("time"))) : LocalTime.MIDNIGHT;
      return Optional.of(
          Constant.of(
              TypeKind.TIMESTAMP,
              LocalDate.parse(requireNonNull(matcher.group("date"))).atTime(time)));
    } catch (DateTimeParseException _) {
      return Optional.empty(); // DuckDB accepts more, such as 24:00:00.
    }
  }

  Constant computeValue(Execution execution, String sql) {
    Constant constant = new Constant.Unknown();
    try {
      // The aggregate rejects expressions that yield several rows, such as unnest.
      RowBatch result = execution.queryAll("SELECT first(" + sql + ") AS result");
      Optional<ColumnType> type = result.columns().getFirst().findColumnType();
      Object value = result.getScalar();
      if (type.isPresent() && value != null) {
        constant = Constant.of(type.get().kind(), value);
      }
    } catch (LockstepException e) {
      // The statement itself reports the error, if it evaluates the expression at all.
      if (e.getCode() != ErrorCode.INVALID_SQL) {
        throw e;
      }
    }
    computed.put(sql, constant);
    return constant;
  }
}
