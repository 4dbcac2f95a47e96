package dev.lockstep.sql.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads parts of a JSON document as they are spelled in it. */
final class JsonText {
  private JsonText() {}

  /** Of duplicate keys, the last one counts. */
  static @Nullable String findField(String document, String key) throws IOException {
    String value = null;
    try (JsonParser parser = Jsonb.MAPPER.createParser(document)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        return null;
      }
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        if (name.equals(key)) {
          value = readSource(parser, document);
        } else {
          parser.skipChildren();
        }
      }
    }
    return value;
  }

  private static String readSource(JsonParser parser, String document) throws IOException {
    int start = (int) parser.currentTokenLocation().getCharOffset();
    if (parser.currentToken().isNumeric()) {
      return parser.getText();
    }
    parser.skipChildren().finishToken();
    return document.substring(start, (int) parser.currentLocation().getCharOffset());
  }

  /** Returns the elements of an array, or the values of an object. */
  static List<String> listValues(String document) throws IOException {
    List<String> values = new ArrayList<>();
    try (JsonParser parser = Jsonb.MAPPER.createParser(document)) {
      JsonToken first = parser.nextToken();
      while (first != null && first.isStructStart() && !parser.nextValue().isStructEnd()) {
        values.add(readSource(parser, document));
      }
    }
    return values;
  }

  /** A negative index counts from the end. */
  static @Nullable String findElement(String document, String indexText) throws IOException {
    Integer index = Ints.tryParse(indexText);
    if (index == null || !isArray(document)) {
      return null;
    }
    List<String> elements = listValues(document);
    int position = index < 0 ? elements.size() + index : index;
    return position >= 0 && position < elements.size() ? elements.get(position) : null;
  }

  private static boolean isArray(String document) {
    return document.stripLeading().startsWith("[");
  }

  static @Nullable String findPath(String document, List<String> quotedSteps) throws IOException {
    String value = document.strip();
    for (String quotedStep : quotedSteps) {
      String step = unquote(quotedStep);
      if (value == null || step == null) {
        return null;
      }
      value = isArray(value) ? findElement(value, step) : findField(value, step);
    }
    return value;
  }

  static @Nullable String unquote(String value) throws IOException {
    if (value.length() < 2 || !value.startsWith("\"")) {
      return value.equals("null") ? null : value;
    }
    if (value.indexOf('\\') < 0) {
      return value.substring(1, value.length() - 1);
    }
    return checkCharacters(Jsonb.MAPPER.readValue(value, String.class));
  }

  private static String checkCharacters(String text) {
    if (text.indexOf('\0') >= 0) {
      throw new ArithmeticException("22021: the JSON escape u0000 cannot be converted to text");
    }
    return text;
  }

  static String quote(String text) {
    try {
      return Jsonb.MAPPER.writeValueAsString(checkCharacters(text));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Removes whitespace, and the members whose value is null. */
  static String stripNulls(String document) throws IOException {
    StringWriter text = new StringWriter();
    try (JsonParser parser = Jsonb.MAPPER.createParser(document);
        JsonGenerator generator = Jsonb.MAPPER.createGenerator(text)) {
      while (parser.nextToken() != null) {
        if (parser.currentToken() == JsonToken.FIELD_NAME) {
          if (parser.nextToken() == JsonToken.VALUE_NULL) {
            continue;
          }
          generator.writeFieldName(parser.currentName());
        }
        if (parser.currentToken().isNumeric()) {
          generator.writeNumber(parser.getText());
        } else {
          generator.copyCurrentEvent(parser);
        }
      }
    }
    return text.toString();
  }
}
