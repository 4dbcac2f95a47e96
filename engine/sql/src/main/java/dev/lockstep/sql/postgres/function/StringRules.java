package dev.lockstep.sql.postgres.function;

import static dev.lockstep.sql.postgres.Expression.ofString;
import static dev.lockstep.sql.postgres.SqlType.BIGINT;
import static dev.lockstep.sql.postgres.SqlType.BYTEA;
import static dev.lockstep.sql.postgres.SqlType.INTEGER;
import static dev.lockstep.sql.postgres.SqlType.TEXT;
import static dev.lockstep.sql.postgres.function.Templates.castArgument;
import static dev.lockstep.sql.postgres.function.Templates.castResult;
import static dev.lockstep.sql.postgres.function.Templates.concatenateParts;
import static dev.lockstep.sql.postgres.function.Templates.expandTemplate;
import static dev.lockstep.sql.postgres.function.Templates.failIf;
import static dev.lockstep.sql.postgres.function.Templates.resolveArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import dev.lockstep.sql.postgres.Call;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Functions of text and bytea. */
final class StringRules {
  private static final Pattern FORMAT_TOKEN =
      Pattern.compile(
          "[^%]+|%%|%(?:(?<index>[1-9]\\d{0,5})\\$)?(?<flag>-)?(?<width>[1-9]\\d{0,5})?(?<type>.?)");

  /** The keywords that PostgreSQL quotes in an identifier. */
  private static final String KEYWORDS =
      """
      all analyse analyze and any array as asc asymmetric authorization between bigint binary \
      bit boolean both case cast char character check coalesce collate collation column \
      concurrently constraint create cross current_catalog current_date current_role \
      current_schema current_time current_timestamp current_user dec decimal default \
      deferrable desc distinct do else end except exists extract false fetch float for foreign \
      freeze from full grant greatest group grouping having ilike in initially inner inout int \
      integer intersect interval into is isnull join lateral leading least left like limit \
      localtime localtimestamp national natural nchar none normalize not notnull null nullif \
      numeric offset on only or order out outer overlaps overlay placing position precision \
      primary real references returning right row select session_user setof similar smallint \
      some substring symmetric table tablesample then time timestamp to trailing treat trim \
      true union unique user using values varchar variadic verbose when where window with \
      xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi \
      xmlroot xmlserialize xmltable""";

  private StringRules() {}

  static void addRules(RuleTable rules) {
    rules.addEquivalent("ascii lower md5 replace starts_with translate", TEXT, TEXT, TEXT);
    rules.addEquivalent("left repeat", TEXT, INTEGER);
    // PostgreSQL's negation of the minimum integer overflows, so it removes no character.
    rules.addTemplate(
        "right", TEXT, "right(%1$s, if(%2$s = -2147483648, 2147483647, %2$s))", TEXT, INTEGER);
    rules.addRule("btrim ltrim rtrim", StringRules::translateTrim);
    rules.addRule(
        "strpos position",
        call ->
            castResult(
                call.render("strpos", Templates.resolveArguments(call, TEXT, TEXT)), INTEGER));
    // DuckDB maps U+00DF to U+1E9E, and reverses grapheme clusters instead of code points.
    rules.addTemplate(
        "upper",
        TEXT,
        "CASE WHEN contains(%1$s, 'ß') THEN "
            + failIf(
                "contains(%1$s, 'ẞ')",
                "0A000: upper of text with both forms of sharp s is not supported; replace one first",
                "replace(upper(%1$s), 'ẞ', 'ß')")
            + " ELSE upper(%1$s) END",
        TEXT);
    rules.addTemplate(
        "reverse", TEXT, "array_to_string(list_reverse(string_split(%s, '')), '')", TEXT);
    rules.addTemplate(
        "initcap",
        TEXT,
        "array_to_string(list_transform(regexp_extract_all(%s, '[\\pL\\p{Nd}]+|[^\\pL\\p{Nd}]+'), lambda text_part: if(text_part[1] = 'ß', 'ß', upper(text_part[1])) || lower(text_part[2:])), '')",
        TEXT);
    rules.addTemplate(
        "chr",
        TEXT,
        failIf("%1$s = 0", "54000: null character not permitted", "chr(%1$s)"),
        INTEGER);
    rules.addRule("length char_length character_length", call -> measureLength(call, "length"));
    rules.addRule("octet_length", call -> measureLength(call, "strlen"));
    rules.addRule(
        "bit_length", call -> expandTemplate(INTEGER, "(%s * 8)", measureLength(call, "strlen")));
    rules.addRule("lpad rpad", StringRules::translatePad);
    rules.addRule("substr substring", StringRules::translateSubstring);
    rules.addRule("overlay", StringRules::translateOverlay);
    rules.addTemplate(
        "split_part",
        TEXT,
        failIf(
            "%3$s = 0 AND %1$s || %2$s IS NOT NULL",
            "22023: field position must not be zero",
            "CASE WHEN %2$s = '' THEN left(%1$s, length(%1$s) * CAST(%3$s IN (1, -1) AS INTEGER)) ELSE split_part(%1$s, %2$s, %3$s) END"),
        TEXT,
        TEXT,
        INTEGER);
    rules.addRule(
        "concat concat_ws",
        call ->
            call.render(
                    call.name(),
                    call.arguments().stream().map(value -> formatOutput(call, value)).toList())
                .withType(TEXT));
    rules.addRule("format", StringRules::translateFormat);
    rules.addRule("quote_ident", call -> quoteIdentifier(castArgument(call, 0, TEXT)));
    rules.addRule("quote_literal", call -> quoteLiteral(castArgument(call, 0, TEXT)));
    rules.addRule("quote_nullable", call -> quoteNullable(castArgument(call, 0, TEXT)));
    addBinaryRules(rules);
  }

  private static void addBinaryRules(RuleTable rules) {
    rules.addRule(
        "to_hex",
        call ->
            expandTemplate(
                TEXT,
                call.getArgument(0).getKind() == Kind.BIGINT
                    ? "lower(to_hex(%s))"
                    : "lower(to_hex(%s & 4294967295))",
                resolveArgument(call, 0, INTEGER)));
    rules.addRule(
        "sha256",
        call ->
            call.getArgument(0).getKind() == Kind.TEXT
                ? call.render()
                : expandTemplate(BYTEA, "unhex(sha256(%s))", resolveArgument(call, 0, BYTEA)));
    rules.addRule("encode decode", StringRules::translateEncoding);
    rules.addRule(
        "bit_count",
        call ->
            call.getArgument(0).getKind() == Kind.BYTEA
                ? expandTemplate(
                    BIGINT, "bit_count(CAST(unhex('00') || %s AS BIT))", call.getArgument(0))
                : call.render());
    rules.addRefusal("get_bit set_bit", "use the operators &, | and >> on an integer");
    rules.addRefusal("like_escape", "use LIKE ... ESCAPE");
  }

  private static Expression measureLength(Call call, String textFunction) {
    Expression value = resolveArgument(call, 0, TEXT);
    return castResult(
        call.render(
            value.getKind() == Kind.BYTEA ? "octet_length" : textFunction,
            Templates.resolveArguments(call, TEXT)),
        INTEGER);
  }

  /** Returns the output text of {@code value}, which for a boolean is not its cast to text. */
  private static Expression formatOutput(Call call, Expression value) {
    Expression text = call.context().cast(value, TEXT);
    return value.getKind() == Kind.BOOLEAN ? expandTemplate(TEXT, "left(%s, 1)", text) : text;
  }

  /** By default DuckDB removes every Unicode space. */
  private static Expression translateTrim(Call call) {
    return call.render(
        call.name().equals("btrim") ? "trim" : call.name(),
        resolveArgument(call, 0, TEXT),
        call.arguments().size() == 1 ? ofString(" ") : resolveArgument(call, 1, TEXT));
  }

  private static Expression translatePad(Call call) {
    Expression fill = call.arguments().size() == 2 ? ofString(" ") : resolveArgument(call, 2, TEXT);
    String template = call.name() + "(%1$s, %2$s, %3$s)";
    return expandTemplate(
        TEXT,
        fill.findConstant().filter(text -> !text.isEmpty()).isPresent()
            ? template
            : "CASE WHEN %3$s = '' AND %2$s > 0 THEN left(%1$s, %2$s) ELSE " + template + " END",
        resolveArgument(call, 0, TEXT),
        castArgument(call, 1, INTEGER),
        fill);
  }

  private static Expression translateSubstring(Call call) {
    Expression second = call.getArgument(1);
    if (call.name().equals("substring")
        && call.arguments().stream()
            .skip(1)
            .allMatch(
                argument ->
                    argument.getKind() == Kind.TEXT || argument.getKind() == Kind.UNKNOWN)) {
      return RegexRules.extractSubstring(call);
    }
    Expression text = resolveArgument(call, 0, TEXT);
    Expression start = call.context().resolveUnknown(second, INTEGER);
    // DuckDB counts a negative start from the end, and a negative length backwards.
    boolean isStartPositive = start.findNumber().filter(value -> value.signum() > 0).isPresent();
    if (call.arguments().size() == 2) {
      return expandTemplate(
          TEXT,
          isStartPositive ? "substr(%s, %s)" : "substr(%1$s, if(%2$s < 1, 1, %2$s))",
          text,
          start);
    }
    Expression length = resolveArgument(call, 2, INTEGER);
    return expandTemplate(
        TEXT,
        isStartPositive && length.findNumber().filter(value -> value.signum() >= 0).isPresent()
            ? "substr(%s, %s, %s)"
            : failIf(
                "%3$s < 0 AND %1$s IS NOT NULL AND %2$s IS NOT NULL",
                "22011: negative substring length not allowed",
                "CASE WHEN %2$s < 1 AND %3$s >= 0 THEN left(%1$s, greatest(CAST(%2$s AS BIGINT) + %3$s - 1, 0)) ELSE substr(%1$s, %2$s, %3$s) END"),
        text,
        start,
        length);
  }

  private static Expression translateOverlay(Call call) {
    Expression replacement = resolveArgument(call, 1, TEXT);
    return expandTemplate(
        TEXT,
        failIf(
            "%3$s < 1 AND %1$s || %2$s || %4$s IS NOT NULL",
            "22011: negative substring length not allowed",
            "left(%1$s, %3$s - 1) || %2$s || substr(%1$s, if(%3$s + %4$s < 1, 1, %3$s + %4$s))"),
        resolveArgument(call, 0, TEXT),
        replacement,
        resolveArgument(call, 2, INTEGER),
        call.arguments().size() == 3
            ? castResult(call.render("length", replacement), INTEGER)
            : resolveArgument(call, 3, INTEGER));
  }

  private static Expression translateFormat(Call call) {
    if (call.getArgument(0).isNull()) {
      return Templates.createNullResult(call, TEXT);
    }
    List<Expression> parts = new ArrayList<>(List.of(ofString("")));
    Matcher token =
        FORMAT_TOKEN.matcher(call.requireConstant(0, "%s".repeat(call.arguments().size() - 1)));
    int argumentIndex = 0;
    while (token.find()) {
      String type = token.group("type");
      if (type == null) {
        parts.add(ofString(requireNonNull(token.group()).replace("%%", "%")));
        continue;
      }
      argumentIndex =
          token.group("index") == null ? argumentIndex + 1 : Integer.parseInt(token.group("index"));
      if (argumentIndex >= call.arguments().size()) {
        throw new DialectException("22023", "too few arguments for format()");
      }
      Expression part = formatArgument(type, formatOutput(call, call.getArgument(argumentIndex)));
      String width = token.group("width");
      parts.add(
          width == null
              ? part
              : expandTemplate(
                  TEXT,
                  (token.group("flag") == null ? "lpad" : "rpad")
                      + "(%1$s, CAST(greatest(length(%1$s), "
                      + width
                      + ") AS INTEGER), ' ')",
                  part));
    }
    return concatenateParts(parts);
  }

  private static Expression formatArgument(String type, Expression text) {
    return switch (type) {
      case "s" -> expandTemplate(TEXT, "coalesce(%s, '')", text);
      case "L" -> quoteNullable(text);
      case "I" ->
          expandTemplate(
              TEXT,
              failIf(
                  "%s IS NULL",
                  "22004: null values cannot be formatted as an SQL identifier", "%s"),
              text,
              quoteIdentifier(text));
      case "*" ->
          throw DialectException.createUnsupported(
              "a width from an argument of format", "use lpad or rpad");
      default ->
          throw new DialectException(
              "22023", "unrecognized format() type specifier \"" + type + "\"");
    };
  }

  private static Expression quoteIdentifier(Expression text) {
    return expandTemplate(
        TEXT,
        "if(regexp_full_match(%1$s, '[a-z_][a-z0-9_]*') AND NOT regexp_full_match(%1$s, %2$s), %1$s, '\"' || replace(%1$s, '\"', '\"\"') || '\"')",
        text,
        ofString(KEYWORDS.replace(' ', '|')));
  }

  private static Expression quoteLiteral(Expression text) {
    return expandTemplate(
        TEXT,
        "(if(contains(%1$s, '\\'), 'E''', '''') || replace(replace(%1$s, '\\', '\\\\'), '''', '''''') || '''')",
        text);
  }

  private static Expression quoteNullable(Expression text) {
    return expandTemplate(TEXT, "coalesce(%s, 'NULL')", quoteLiteral(text));
  }

  private static Expression translateEncoding(Call call) {
    boolean isEncoding = call.name().equals("encode");
    if (call.arguments().size() != 2
        || (!isEncoding && call.getArgument(0).getKind() == Kind.BYTEA)) {
      return call.render();
    }
    String encoding = Ascii.toLowerCase(call.requireConstant(1, "hex"));
    String template =
        switch (encoding) {
          case "hex" ->
              isEncoding
                  ? "lower(hex(%s))"
                  : failIf(
                      "length(%1$s) %% 2 = 1",
                      "22023: invalid hexadecimal data: odd number of digits", "unhex(%1$s)");
          case "base64" ->
              isEncoding
                  ? "regexp_replace(base64(%s), '.{76}', '\\0' || chr(10), 'g')"
                  : "from_base64(regexp_replace(%s, '\\s', '', 'g'))";
          default ->
              throw DialectException.createUnsupported(
                  "the encoding " + encoding, "use hex or base64");
        };
    return expandTemplate(
        isEncoding ? TEXT : BYTEA, template, resolveArgument(call, 0, isEncoding ? BYTEA : TEXT));
  }
}
