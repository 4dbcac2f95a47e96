package dev.lockstep.executor.expression;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lockstep.executor.expression.Expression.Call;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** String functions. Positions and lengths count code points. */
final class TextFunctions {
  /** Names {@code string_split(text, separator)[position]}, the expansion of {@code split_part}. */
  static final String SPLIT_ELEMENT = "string_split[]";

  /** Longer results are built by DuckDB, whose process has a memory limit. */
  private static final int MAX_RESULT_LENGTH = 8_192;

  /** Below this code point, case mappings are the same in all recent versions of Unicode. */
  private static final int FIRST_UNSTABLE_CASE = 0x180;

  private TextFunctions() {}

  static void register(Functions functions) {
    addFunction(functions, "lower lcase", 1, (text, _) -> toLowerCase(text));
    addFunction(functions, "upper ucase", 1, (text, _) -> mapCase(text, Character::toUpperCase));
    addFunction(
        functions,
        "length len char_length character_length",
        1,
        (text, _) -> (long) countCodePoints(text));
    addFunction(functions, "strlen", 1, (text, _) -> (long) text.getBytes(UTF_8).length);
    addFunction(functions, "||", 2, (text, values) -> checkLength(text + values[1]));
    addFunction(
        functions, "contains", 2, (text, values) -> text.contains((String) values[1]) ? 1L : 0L);
    addFunction(
        functions,
        "starts_with prefix ^@",
        2,
        (text, values) -> text.startsWith((String) values[1]) ? 1L : 0L);
    addFunction(
        functions,
        "ends_with suffix",
        2,
        (text, values) -> text.endsWith((String) values[1]) ? 1L : 0L);
    addFunction(
        functions,
        "position strpos instr",
        2,
        (text, values) -> findPosition(text, (String) values[1]));
    addFunction(
        functions,
        "replace",
        3,
        (text, values) -> replaceText(text, (String) values[1], (String) values[2]));
    addFunction(functions, "substr substring", 3, TextFunctions::getSubstring);
    addFunction(
        functions,
        "left",
        2,
        (text, values) ->
            sliceText(
                text, 0, getInt(values[1]) + (getInt(values[1]) < 0 ? countCodePoints(text) : 0)));
    addFunction(
        functions,
        "right",
        2,
        (text, values) ->
            sliceText(
                text,
                (getInt(values[1]) < 0 ? 0 : countCodePoints(text)) - getInt(values[1]),
                text.length()));
    addFunction(functions, "trim", 2, (text, values) -> getTrimmed(text, values).trimFrom(text));
    addFunction(
        functions, "ltrim", 2, (text, values) -> getTrimmed(text, values).trimLeadingFrom(text));
    addFunction(
        functions, "rtrim", 2, (text, values) -> getTrimmed(text, values).trimTrailingFrom(text));
    addFunction(
        functions,
        "lpad",
        3,
        (text, values) -> createPadding(text, values) + sliceText(text, 0, getInt(values[1])));
    addFunction(
        functions,
        "rpad",
        3,
        (text, values) -> sliceText(text, 0, getInt(values[1])) + createPadding(text, values));
    addFunction(functions, "md5", 1, (text, _) -> computeMd5(text));
    addFunction(functions, "repeat", 2, (text, values) -> repeatText(text, getInt(values[1])));
    addFunction(functions, "reverse", 1, (text, _) -> reverseText(text));
    functions.add(SPLIT_ELEMENT, TextFunctions::createSplitElement);
    functions.add("printf", TextFunctions::createPrintf);
    functions.add("concat", call -> createConcatenation(call, 0));
    functions.add("concat_ws", call -> createConcatenation(call, 1));
  }

  /** Defines a function whose first argument is a string. */
  static void addFunction(
      Functions functions,
      String names,
      int maxArgumentCount,
      BiFunction<String, Object[], @Nullable Object> function) {
    functions.add(
        names,
        call -> {
          call.checkSignature(
              call.getArgumentType(0).isText() && call.arguments().size() <= maxArgumentCount);
          return MemoizingKernel.create(call, values -> function.apply((String) values[0], values));
        });
  }

  static String toLowerCase(String text) {
    return mapCase(text, Character::toLowerCase);
  }

  @CanIgnoreReturnValue
  static <T extends CharSequence> T checkLength(T text) {
    checkSupported(text.length() <= MAX_RESULT_LENGTH, "long string");
    return text;
  }

  private static String mapCase(String text, IntUnaryOperator mapping) {
    StringBuilder mapped = new StringBuilder(text.length());
    text.codePoints()
        .forEach(
            codePoint -> {
              int category = Character.getType(codePoint);
              boolean isStable =
                  codePoint < FIRST_UNSTABLE_CASE
                      || (codePoint >= 'Α' && codePoint <= 'џ')
                      || category == Character.OTHER_LETTER
                      || category == Character.DASH_PUNCTUATION;
              checkSupported(isStable && codePoint != 'İ', "case of a rare character");
              int result = mapping.applyAsInt(codePoint);
              mapped.appendCodePoint(
                  codePoint == 'ß' && mapping.applyAsInt('a') == 'A' ? 'ẞ' : result);
            });
    return mapped.toString();
  }

  @SuppressWarnings("deprecation") // SQL names this algorithm.
  private static String computeMd5(String text) {
    return Hashing.md5().hashString(text, UTF_8).toString();
  }

  private static String repeatText(String text, long count) {
    checkSupported(count * text.length() <= MAX_RESULT_LENGTH, "long string");
    return text.repeat((int) Math.max(0, count));
  }

  /** DuckDB reverses other text by grapheme clusters. */
  private static String reverseText(String text) {
    checkSupported(CharMatcher.ascii().matchesAllOf(text), "reverse of text that is not ASCII");
    return new StringBuilder(text).reverse().toString();
  }

  private static int countCodePoints(String text) {
    return text.codePointCount(0, text.length());
  }

  private static long getInt(Object value) {
    return Math.toIntExact((Long) value);
  }

  private static long findPosition(String text, String part) {
    int index = text.indexOf(part);
    return index < 0 ? 0 : text.codePointCount(0, index) + 1;
  }

  private static String replaceText(String text, String target, String replacement) {
    checkSupported(
        (long) text.length() * replacement.length()
            <= (long) MAX_RESULT_LENGTH * Math.max(1, target.length()),
        "long string");
    return target.isEmpty() ? text : text.replace(target, replacement);
  }

  private static String getSubstring(String text, Object[] values) {
    long position = getInt(values[1]);
    long length = values.length > 2 ? getInt(values[2]) : Integer.MAX_VALUE;
    long start = position < 0 ? countCodePoints(text) + position : position - 1;
    checkSupported(length >= 0 && (start >= 0 || position == 0), "substring before the start");
    return sliceText(text, start, start + length);
  }

  /** Returns the code points from {@code start} to {@code end} that exist. */
  private static String sliceText(String text, long start, long end) {
    int count = countCodePoints(text);
    int first = Math.clamp(start, 0, count);
    return text.substring(
        text.offsetByCodePoints(0, first),
        text.offsetByCodePoints(0, Math.clamp(end, first, count)));
  }

  private static CharMatcher getTrimmed(String text, Object[] values) {
    if (values.length == 1) {
      return CharMatcher.forPredicate(
          character -> Character.getType(character) == Character.SPACE_SEPARATOR);
    }
    String characters = (String) values[1];
    checkSupported(
        countCodePoints(characters) == characters.length()
            || countCodePoints(text) == text.length(),
        "trim of a supplementary character");
    return CharMatcher.anyOf(characters);
  }

  private static String createPadding(String text, Object[] values) {
    String filler = (String) values[2];
    long count = Math.max(0, getInt(values[1]) - countCodePoints(text));
    checkSupported(!filler.isEmpty() && count * filler.length() <= MAX_RESULT_LENGTH, "padding");
    return sliceText(filler.repeat((int) count), 0, count);
  }

  private static Kernel createSplitElement(Call call) {
    String separator = call.getConstant(1, String.class);
    checkSupported(!separator.isEmpty(), "empty separator");
    Splitter splitter = Splitter.on(separator);
    return MemoizingKernel.create(
        call,
        values -> {
          Iterable<String> parts = splitter.split((String) values[0]);
          long position = getInt(values[2]);
          long index = position < 0 ? Iterables.size(parts) + position : position - 1;
          return index >= 0 ? Iterables.get(parts, (int) index, null) : null;
        });
  }

  /** Supports the formats of the PostgreSQL dialect, for quotients and for to_char. */
  private static Kernel createPrintf(Call call) {
    call.checkSignature(call.arguments().size() == 2);
    String format = call.getConstant(0, String.class);
    ValueType.Kind kind = call.getArgumentType(1).kind();
    if (kind == ValueType.Kind.BIGINT && format.matches("%(0[1-9])?d")) {
      int width = format.equals("%d") ? 1 : format.charAt(2) - '0';
      return Kernel.mapRows(values -> formatInteger((Long) values[1], width));
    }
    checkSupported(
        kind == ValueType.Kind.DOUBLE && format.matches("%\\.(15g|\\df)"), "printf format");
    return Kernel.mapRows(
        format.endsWith("g")
            ? values -> formatSignificantDigits((Double) values[1])
            : values -> formatFixedPoint((Double) values[1], format.charAt(2) - '0'));
  }

  private static String formatInteger(long value, int width) {
    String text = Long.toString(value);
    return value < 0
        ? "-" + Strings.padStart(text.substring(1), width - 1, '0')
        : Strings.padStart(text, width, '0');
  }

  private static String formatFixedPoint(double value, int scale) {
    checkSupported(Math.abs(value) < Math.pow(10, 15 - scale), "printf of more than 15 digits");
    return (Math.copySign(1, value) < 0 ? "-" : "")
        + new BigDecimal(Math.abs(value)).setScale(scale, RoundingMode.HALF_EVEN).toPlainString();
  }

  private static String formatSignificantDigits(double value) {
    checkSupported(
        Double.compare(value, 0) == 0 || (Math.abs(value) >= 1e-4 && Math.abs(value) < 1e14),
        "printf with an exponent");
    return new BigDecimal(value)
        .round(new MathContext(15, RoundingMode.HALF_EVEN))
        .stripTrailingZeros()
        .toPlainString();
  }

  /** Skips NULL values. The argument before {@code firstIndex}, if any, is the separator. */
  private static Kernel createConcatenation(Call call, int firstIndex) {
    call.checkSignature(call.arguments().stream().allMatch(argument -> argument.type().isText()));
    return (inputs, result, rowCount) -> {
      TextBudget budget = new TextBudget();
      for (int i = 0; i < rowCount; i++) {
        if ((firstIndex == 0 ? "" : inputs[0].getValue(i)) instanceof String separator) {
          List<String> parts = new ArrayList<>();
          long length = 0;
          for (int j = firstIndex; j < inputs.length; j++) {
            if (inputs[j].getValue(i) instanceof String part) {
              parts.add(part);
              length += part.length() + separator.length();
            }
          }
          checkSupported(length <= MAX_RESULT_LENGTH, "long string");
          String joined = String.join(separator, parts);
          budget.addResult(joined);
          result.setValue(i, joined);
        }
      }
    };
  }
}
