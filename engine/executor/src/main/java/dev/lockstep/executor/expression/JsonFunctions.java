package dev.lockstep.executor.expression;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.NumberInput;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.ValueType.Kind;
import dev.lockstep.sql.json.JsonFunction;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Extracts values from JSON by a key, an index, a pointer or a plain path such as {@code $.a[0].b}.
 */
final class JsonFunctions {
  private static final JsonFactory FACTORY = new JsonFactory();
  private static final Pattern KEY = Pattern.compile("[A-Za-z_][\\w -]*");
  private static final Pattern POINTER = Pattern.compile("(?:/" + KEY + ")++");
  private static final Pattern STEP =
      Pattern.compile("\\G(?:\\.(\\w+)|\\.\"([\\w -]+)\"|\\[(\\d{1,9})])");
  private static final CharMatcher ESCAPED =
      CharMatcher.anyOf("\"\\").or(CharMatcher.inRange('\0', '\037'));

  private static final Set<Kind> NUMBER_KINDS =
      Set.of(Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT, Kind.DOUBLE);
  private static final long NO_INTEGER = Long.MIN_VALUE;

  private JsonFunctions() {}

  static void register(Functions functions) {
    for (JsonFunction function : JsonFunction.values()) {
      functions.add(
          function.getSqlName(),
          call ->
              MemoizingKernel.create(
                  call,
                  values ->
                      function.applyToText(
                          Stream.of(values).map(String.class::cast).toArray(String[]::new))));
    }
    functions.add(
        "->> json_extract_string", call -> createExtraction(call, JsonFunctions::readText));
    functions.add("json_extract", call -> createExtraction(call, JsonFunctions::readJson));
    functions.add("json_type", call -> createExtraction(call, JsonFunctions::readType));
  }

  @FunctionalInterface
  private interface ValueReader {
    @Nullable String read(String document, int start, int end);
  }

  /** Returns {@code document} if it is one standard JSON value. */
  static String checkDocument(String document) {
    var _ = new JsonTokens().addDocument(document);
    return document;
  }

  private static Kernel createExtraction(Call call, ValueReader reader) {
    return createExtractor(
        call,
        (document, start, end, result, row) ->
            result.setValue(row, reader.read(document, start, end)));
  }

  private static Kernel createExtractor(Call call, JsonExtractor.ValueWriter writer) {
    call.checkSignature(call.getArgumentType(0).isText());
    return new JsonExtractor(
        call.arguments().size() == 1 ? List.of() : parsePath(call.getConstant(1, Object.class)),
        writer);
  }

  /** Returns whether {@code call} casts extracted text to a type of {@link #createNumberKernel}. */
  static boolean isNumberExtraction(Call call) {
    return (call.name().equals("cast") || call.name().equals("try_cast"))
        && call.arguments().getFirst() instanceof Call inner
        && (inner.name().equals("->>") || inner.name().equals("json_extract_string"))
        && NUMBER_KINDS.contains(call.type().kind());
  }

  /** Returns a kernel on the arguments of the extraction, which creates no text for a number. */
  static Kernel createNumberKernel(Call cast) {
    ValueType type = cast.type();
    boolean isDouble = type.kind() == Kind.DOUBLE;
    Function<String, @Nullable Object> textCast = Casts.createTextCast(cast);
    return createExtractor(
        (Call) cast.arguments().getFirst(),
        (document, start, end, result, row) -> {
          long integer = parsePlainInteger(document, start, end);
          if (isDouble && integer != NO_INTEGER) {
            result.getDoubles()[row] = (double) integer;
          } else if (isDouble && isFraction(document, start, end)) {
            result.getDoubles()[row] =
                TextParsers.checkFinite(
                    NumberInput.parseDouble(
                        document.substring(start, end), /* useFastParser= */ true));
          } else if (integer != NO_INTEGER
              && integer >= type.getMinLong()
              && integer <= type.getMaxLong()) {
            result.getLongs()[row] = integer;
          } else {
            String text = readText(document, start, end);
            result.setValue(row, text == null ? null : textCast.apply(text));
          }
        });
  }

  /** Returns {@link #NO_INTEGER} for any other value, for -0, and for too many digits. */
  private static long parsePlainInteger(String document, int start, int end) {
    boolean isNegative = document.charAt(start) == '-';
    if (end - start > ValueType.MAX_LONG_DIGITS) {
      return NO_INTEGER;
    }
    long value = 0;
    for (int position = isNegative ? start + 1 : start; position < end; position++) {
      int digit = document.charAt(position) - '0';
      if (digit < 0 || digit > 9) {
        return NO_INTEGER;
      }
      value = 10 * value + digit;
    }
    return !isNegative ? value : value == 0 ? NO_INTEGER : -value;
  }

  private static boolean isFraction(String document, int start, int end) {
    char first = document.charAt(start);
    boolean isNumber = first == '-' || (first >= '0' && first <= '9');
    for (int position = start; isNumber && position < end; position++) {
      char character = document.charAt(position);
      if (character == '.' || character == 'e' || character == 'E') {
        return true;
      }
    }
    return false;
  }

  /** Returns a String for each key, and a Long for each index. */
  private static List<Object> parsePath(Object path) {
    if ((path instanceof Long index && index >= 0)
        || (path instanceof String key && KEY.matcher(key).matches())) {
      return List.of(path);
    }
    String text = path.toString();
    if (POINTER.matcher(text).matches()) {
      return List.copyOf(Splitter.on('/').splitToList(text.substring(1)));
    }
    checkSupported(text.startsWith("$"), "JSON path");
    List<Object> steps = new ArrayList<>();
    Matcher step = STEP.matcher(text.substring(1));
    int length = 1;
    while (step.find()) {
      String index = step.group(3);
      steps.add(
          index == null
              ? requireNonNull(step.group(step.group(1) == null ? 2 : 1))
              : Long.valueOf(index));
      length = step.end() + 1;
    }
    checkSupported(length == text.length(), "JSON path");
    return steps;
  }

  private static String readType(String document, int start, int end) {
    return switch (document.charAt(start)) {
      case '{' -> "OBJECT";
      case '[' -> "ARRAY";
      case '"' -> "VARCHAR";
      case 'n' -> "NULL";
      case 't', 'f' -> "BOOLEAN";
      default ->
          isFraction(document, start, end)
              ? "DOUBLE"
              : readJson(document, start, end).startsWith("-") ? "BIGINT" : "UBIGINT";
    };
  }

  private static @Nullable String readText(String document, int start, int end) {
    return switch (document.charAt(start)) {
      case 'n' -> null;
      case '"' ->
          document.indexOf('\\', start, end) < 0
              ? document.substring(start + 1, end - 1)
              : parseValue(document.substring(start, end), JsonParser::getText);
      default -> readJson(document, start, end);
    };
  }

  private static String readJson(String document, int start, int end) {
    String text = document.substring(start, end);
    if (parsePlainInteger(document, start, end) != NO_INTEGER) {
      return text;
    }
    return isFraction(document, start, end)
        ? TextFormats.formatDouble(NumberInput.parseDouble(text, /* useFastParser= */ true))
        : parseValue(text, JsonFunctions::formatValue);
  }

  @FunctionalInterface
  private interface ParserFunction {
    String apply(JsonParser parser) throws IOException;
  }

  private static String parseValue(String text, ParserFunction function) {
    try (JsonParser parser = FACTORY.createParser(text)) {
      parser.nextToken();
      return function.apply(parser);
    } catch (IOException _) {
      throw new UnsupportedPlanException("very long JSON value");
    }
  }

  /** Writes the current value as DuckDB does: without whitespace, and fractions as doubles. */
  private static String formatValue(JsonParser parser) throws IOException {
    JsonToken token = parser.currentToken();
    String text = parser.getText();
    return switch (token) {
      case START_OBJECT, START_ARRAY -> {
        List<String> members = new ArrayList<>();
        while (!parser.nextToken().isStructEnd()) {
          members.add(formatValue(parser));
        }
        yield text + String.join(",", members) + parser.getText();
      }
      case FIELD_NAME -> {
        parser.nextToken();
        yield quoteText(text) + ":" + formatValue(parser);
      }
      case VALUE_STRING -> quoteText(text);
      case VALUE_NUMBER_FLOAT -> TextFormats.formatDouble(parser.getDoubleValue());
      default -> {
        checkSupported(
            text.length() <= ValueType.MAX_LONG_DIGITS && !text.equals("-0"), "JSON number");
        yield text;
      }
    };
  }

  private static String quoteText(String text) {
    checkSupported(ESCAPED.matchesNoneOf(text), "JSON with escapes");
    return '"' + text + '"';
  }
}
