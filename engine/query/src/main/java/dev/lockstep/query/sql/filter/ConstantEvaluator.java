package dev.lockstep.query.sql.filter;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Ascii;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.duckdb.RowBatch;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.query.rewrite.Rewrites;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Evaluates constant SQL: common literals in Java, everything else in DuckDB. Thread-safe. */
public final class ConstantEvaluator {
  private static final int MAX_CACHED_CHARACTERS = 1 << 20;
  private static final Pattern NUMBER = Pattern.compile("-?\\d{1,19}(\\.\\d{1,18})?");
  private static final Pattern NUMBER_CAST =
      Pattern.compile(
          "CAST\\(('?)(?<number>-?\\d{1,38}(?:\\.\\d{1,38})?)\\1 AS"
              + " (?<type>SMALLINT|INTEGER|BIGINT|DECIMAL\\((?<precision>\\d\\d?),(?<scale>\\d\\d?)\\))\\)");
  private static final Pattern UUID_CAST =
      Pattern.compile(
          "CAST\\('(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12})' AS UUID\\)",
          Pattern.CASE_INSENSITIVE);
  private static final Pattern BLOB_LITERAL = Pattern.compile("unhex\\('(\\p{XDigit}*)'\\)");
  private static final Pattern TEMPORAL_CAST =
      Pattern.compile(
          "CAST\\('(?<date>[1-9]\\d{3}-\\d\\d-\\d\\d)(?:[ T](?<time>\\d\\d:\\d\\d(?::\\d\\d(?:\\.\\d{1,6})?)?)"
              + "(?<offset>(?<=:\\d\\d:\\d\\d|\\.\\d{1,6})(?:Z|[+-]\\d\\d(?::\\d\\d)?))?)?'"
              + " AS \"?(?<type>(?i:DATE|TIMESTAMP|TIMESTAMPTZ|TIMESTAMP WITH TIME ZONE))\"?\\)");

  private final Cache<String, Constant> computed =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_CHARACTERS)
          .weigher((String sql, Constant _) -> sql.length())
          .build();

  /**
   * Whether a rewrite changes a constant, by its text without dates and times, which none reads.
   */
  private final Cache<String, Boolean> rewrittenShapes =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_CHARACTERS)
          .weigher((String sql, Boolean _) -> sql.length())
          .build();

  /** Returns the value of {@code sql} if that needs no DuckDB call. */
  Optional<Constant> findValue(String sql) {
    return parseLiteral(sql).or(() -> Optional.ofNullable(computed.getIfPresent(sql)));
  }

  /** Returns the value of {@code sql}, which may be untrusted, if it is a common, valid literal. */
  static Optional<Constant> parseLiteral(String sql) {
    if (Ascii.equalsIgnoreCase(sql, "TRUE") || Ascii.equalsIgnoreCase(sql, "FALSE")) {
      return Optional.of(Constant.of(TypeKind.BOOLEAN, Boolean.parseBoolean(sql)));
    }
    if (NUMBER.matcher(sql).matches()) {
      return Optional.of(new Constant.Exact(new BigDecimal(sql)));
    }
    if (sql.startsWith("'")) {
      List<Token> tokens = Lexer.tokenize(sql);
      if (tokens.size() == 1) {
        return Optional.of(new Constant.Untyped(sql, tokens.getFirst().getUnquotedText()));
      }
    }
    Matcher uuid = UUID_CAST.matcher(sql);
    if (uuid.matches()) {
      return Optional.of(
          Constant.of(TypeKind.UUID, UUID.fromString(requireNonNull(uuid.group(1)))));
    }
    Matcher blob = BLOB_LITERAL.matcher(sql);
    if (blob.matches() && requireNonNull(blob.group(1)).length() % 2 == 0) {
      return Optional.of(Constant.of(TypeKind.BLOB, HexFormat.of().parseHex(blob.group(1))));
    }
    return parseNumberCast(sql).or(() -> parseTemporal(sql));
  }

  /** Leaves a cast that rounds or overflows to DuckDB. */
  private static Optional<Constant> parseNumberCast(String sql) {
    Matcher matcher = NUMBER_CAST.matcher(sql);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    BigDecimal number = new BigDecimal(requireNonNull(matcher.group("number")));
    int bitCount = number.scale() == 0 ? number.unscaledValue().bitLength() : Integer.MAX_VALUE;
    boolean fits =
        switch (requireNonNull(matcher.group("type"))) {
          case "SMALLINT" -> bitCount < Short.SIZE;
          case "INTEGER" -> bitCount < Integer.SIZE;
          case "BIGINT" -> bitCount < Long.SIZE;
          default -> {
            int precision = Integer.parseInt(requireNonNull(matcher.group("precision")));
            int scale = Integer.parseInt(requireNonNull(matcher.group("scale")));
            yield precision <= ColumnType.MAX_DECIMAL_PRECISION
                && number.scale() <= scale
                && Math.max(0, number.precision() - number.scale()) <= precision - scale;
          }
        };
    return fits ? Optional.of(new Constant.Exact(number)) : Optional.empty();
  }

  private static Optional<Constant> parseTemporal(String sql) {
    Matcher matcher = TEMPORAL_CAST.matcher(sql);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    try {
      String type = Ascii.toUpperCase(requireNonNull(matcher.group("type")));
      String time = matcher.group("time");
      ZoneOffset offset = ZoneOffset.of(requireNonNullElse(matcher.group("offset"), "Z"));
      if ((time != null && type.equals("DATE"))
          || (offset.getTotalSeconds() != 0 && type.equals("TIMESTAMP"))) {
        return Optional.empty();
      }
      return Optional.of(
          Constant.of(
              TypeKind.TIMESTAMPTZ,
              LocalDate.parse(requireNonNull(matcher.group("date")))
                  .atTime(time == null ? LocalTime.MIDNIGHT : LocalTime.parse(time))
                  .toInstant(offset)));
    } catch (DateTimeException _) {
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
      if (type.isPresent() && value != null && !isRewritten(execution, sql)) {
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

  private boolean isRewritten(Execution execution, String sql) {
    String shape = TEMPORAL_CAST.matcher(sql).replaceAll("CAST(? AS ${type})");
    Boolean isRewritten = rewrittenShapes.getIfPresent(shape);
    if (isRewritten == null) {
      isRewritten = Rewrites.changeResult(execution, "SELECT " + sql);
      rewrittenShapes.put(shape, isRewritten);
    }
    return isRewritten;
  }
}
