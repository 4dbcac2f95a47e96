package dev.lockstep.executor.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import dev.lockstep.executor.expression.ValueType.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Generates edge values of every column type, and expressions over two columns of each. */
final class ExpressionGenerator {
  record Domain(String prefix, ValueType type, List<String> values) {}

  private static final String TIMES =
      "1970-01-01;1969-12-31 23:59:59.999999;2000-01-03;2024-02-29 23:59:59.5;2026-03-29 01:00:00;2026-03-29 02:30:00;2026-10-25 00:59:59;2026-10-25 02:30:00;2026-11-01 01:30:00;2026-12-31 12:34:56.789012;2027-01-01 00:00:00.001;2027-01-31 22:00:00;2027-03-31 00:10:00;1582-10-10;0001-01-01;9999-12-31 23:59:59;0044-03-15 (BC);infinity;-infinity";
  private static final String FRACTIONS =
      "0;-0.0;0.5;-0.5;1.5;2.5;-2.5;0.1;1.005;0.15;-0.15;2.675;-8.345;0.49999999999999994;100;1e-7;123456.789;16777217;1e15;1e22;-3e38;1798761600.25;nan;inf;-inf";

  static final List<Domain> DOMAINS =
      List.of(
          createDomain("b", ValueType.BOOLEAN, "true;false"),
          createDomain("h", ValueType.of(Kind.SMALLINT), "0;1;-1;2;3;12;100;32767;-32768"),
          createDomain(
              "i", ValueType.INTEGER, "0;1;-1;2;-2;3;7;-7;60;2027;16777217;2147483647;-2147483648"),
          createDomain(
              "l",
              ValueType.BIGINT,
              "0;1;-1;5;-10;1000;1798761600123;9007199254740993;9223372036854775807;-9223372036854775808"),
          createDomain(
              "c",
              new ValueType(Kind.DECIMAL, 10, 2),
              "0;0.01;-0.01;0.5;-0.5;1.25;-1.25;2.5;19.99;99999999.99;-99999999.99"),
          createDomain(
              "m",
              new ValueType(Kind.DECIMAL, 18, 6),
              "0;0.000001;1.5;-7.123456;12345678901.234567;999999999999.999999"),
          createDomain(
              "w",
              new ValueType(Kind.DECIMAL, 38, 10),
              "0;0.1;-2.5;1234567.0000000001;-1000000000.0000000001;-12345678901234567890.123456789;9999999999999999999999999999.9999999999"),
          createDomain("f", ValueType.of(Kind.FLOAT), FRACTIONS),
          createDomain("d", ValueType.DOUBLE, FRACTIONS + ";1.7976931348623157e308;5e-324"),
          createDomain(
              "s",
              ValueType.VARCHAR,
              "; ;a;A;abc;a_c;a%;a,b,c; pad ;Straße;İıſµÿ;Σίσυφος;Я—я;東京;a😀b;\uFFFD;7;-12;1.55;1e3;true;nan;0x1F;2027-01-08;2027-01-08 10:00:00+02;3 days"),
          createDomain(
              "j",
              ValueType.of(Kind.JSON),
              "null;1;\"a\";[1, 2.50, null];{\"a\": 1, \"a\": 2};{\"a\": null};{\"a\": \"x\\ny\"};{\"a\": 1e3};{\"b\": 0, \"a\": {\"b\": [true, \"é\"]}}"),
          createDomain("o", ValueType.of(Kind.BLOB), ";a;\\x00;\\xFF;ab"),
          createDomain(
              "u",
              ValueType.of(Kind.UUID),
              "00000000-0000-0000-0000-000000000001;80000000-0000-0000-0000-000000000000;00000000-0000-0000-f000-000000000000"),
          createDomain("y", ValueType.of(Kind.DATE), TIMES),
          createDomain("t", ValueType.of(Kind.TIMESTAMP), TIMES),
          createDomain("z", ValueType.of(Kind.TIMESTAMPTZ), TIMES));

  private static final Pattern SYMBOL = Pattern.compile("<(\\w+)>");
  private static final Map<String, List<String>> RULES = readRules();

  private final Random random;

  ExpressionGenerator(long seed) {
    random = new Random(seed);
  }

  String generateValue(Domain domain) {
    if (random.nextInt(8) == 0) {
      return "NULL";
    }
    String text = pickElement(domain.values());
    if (random.nextInt(3) == 0) {
      text =
          switch (domain.type().kind()) {
            case INTEGER, BIGINT -> Integer.toString(random.nextInt(-9, 30));
            case DECIMAL, FLOAT, DOUBLE -> Double.toString(random.nextDouble(-1e4, 1e4));
            case DATE, TIMESTAMP, TIMESTAMPTZ ->
                Instant.ofEpochMilli(random.nextLong(1L << 40, 1L << 41)).toString();
            default -> text;
          };
    }
    return "'" + text + "'";
  }

  String generateExpression(String symbol) {
    return expandSymbol(symbol, random.nextInt(1, 4));
  }

  /** At depth 0, a capitalized symbol takes the rule of its lower-case name, which has leaves. */
  private String expandSymbol(String symbol, int depth) {
    boolean isRecursive = Character.isUpperCase(symbol.charAt(0));
    String rule = pickElement(RULES.get(depth == 0 ? Ascii.toLowerCase(symbol) : symbol));
    return SYMBOL
        .matcher(rule)
        .replaceAll(
            match -> {
              String text =
                  expandSymbol(
                      match.group(1), isRecursive && depth > 0 ? random.nextInt(depth) : depth);
              return Matcher.quoteReplacement(
                  Character.isUpperCase(match.group(1).charAt(0)) ? "(" + text + ")" : text);
            });
  }

  private String pickElement(List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static Domain createDomain(String prefix, ValueType type, String values) {
    return new Domain(prefix, type, Splitter.on(';').splitToList(values));
  }

  private static Map<String, List<String>> readRules() {
    Map<String, List<String>> rules = new HashMap<>();
    try {
      for (String line : Resources.readLines(Resources.getResource("expressions.txt"), UTF_8)) {
        List<String> sides = Splitter.on(": ").limit(2).splitToList(line);
        rules
            .computeIfAbsent(sides.getFirst(), _ -> new ArrayList<>())
            .addAll(Splitter.on("; ").splitToList(sides.getLast()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return rules;
  }
}
