package dev.lockstep.executor.expression;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.sql.json.JsonFunction;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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
    @Nullable String read(JsonParser parser) throws IOException;
  }

  /** Returns {@code document} if it is one standard JSON value. */
  static String checkDocument(String document) {
    checkSupported(!document.contains("\\u"), "JSON with Unicode escapes");
    try (JsonParser parser = FACTORY.createParser(document)) {
      checkSupported(
          parser.nextToken() != null && parser.skipChildren().nextToken() == null,
          "malformed JSON");
      return document;
    } catch (IOException _) {
      throw new UnsupportedPlanException("malformed JSON");
    }
  }

  private static Kernel createExtraction(Call call, ValueReader reader) {
    call.checkSignature(call.getArgumentType(0).isText());
    List<Object> path =
        call.arguments().size() == 1 ? List.of() : parsePath(call.getConstant(1, Object.class));
    return MemoizingKernel.create(
        call,
        values -> {
          try (JsonParser parser = FACTORY.createParser(checkDocument((String) values[0]))) {
            parser.nextToken();
            for (Object step : path) {
              if (!moveToChild(parser, step)) {
                return null;
              }
            }
            return reader.read(parser);
          } catch (IOException _) {
            throw new UnsupportedPlanException("malformed JSON");
          }
        });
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

  private static boolean moveToChild(JsonParser parser, Object step) throws IOException {
    if (parser.currentToken()
        != (step instanceof String ? JsonToken.START_OBJECT : JsonToken.START_ARRAY)) {
      return false;
    }
    for (long index = 0; !parser.nextToken().isStructEnd(); index++) {
      if (parser.currentToken() == JsonToken.FIELD_NAME) {
        parser.nextToken();
      }
      if (step instanceof Long expected ? expected == index : step.equals(parser.currentName())) {
        return true;
      }
      parser.skipChildren();
    }
    return false;
  }

  private static String readType(JsonParser parser) throws IOException {
    return switch (parser.currentToken()) {
      case START_OBJECT -> "OBJECT";
      case START_ARRAY -> "ARRAY";
      case VALUE_STRING -> "VARCHAR";
      case VALUE_NUMBER_FLOAT -> "DOUBLE";
      case VALUE_NUMBER_INT -> readJson(parser).startsWith("-") ? "BIGINT" : "UBIGINT";
      case VALUE_NULL -> "NULL";
      default -> "BOOLEAN";
    };
  }

  private static @Nullable String readText(JsonParser parser) throws IOException {
    return switch (parser.currentToken()) {
      case VALUE_NULL -> null;
      case VALUE_STRING -> parser.getText();
      default -> readJson(parser);
    };
  }

  /** Writes the current value as DuckDB does: without whitespace, and fractions as doubles. */
  private static String readJson(JsonParser parser) throws IOException {
    JsonToken token = parser.currentToken();
    String text = parser.getText();
    return switch (token) {
      case START_OBJECT, START_ARRAY -> {
        List<String> members = new ArrayList<>();
        while (!parser.nextToken().isStructEnd()) {
          members.add(readJson(parser));
        }
        yield text + String.join(",", members) + parser.getText();
      }
      case FIELD_NAME -> {
        parser.nextToken();
        yield quoteText(text) + ":" + readJson(parser);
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
