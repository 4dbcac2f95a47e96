package dev.lockstep.input.value;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.read.NestedValue;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A JSON number that is not a long, an array or an object, kept as text so that no digit is lost.
 */
public record JsonText(String text) {
  private static final JsonFactory FACTORY = new JsonFactory();
  private static final JsonFactory NON_FINITE_FACTORY =
      JsonFactory.builder().enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS).build();

  boolean isNumber() {
    return text.charAt(0) != '{' && text.charAt(0) != '[';
  }

  /** Reads the untyped value at the current token of {@code parser}. */
  public static @Nullable Object parseValue(JsonParser parser) throws IOException {
    return switch (parser.currentToken()) {
      case VALUE_NULL -> null;
      case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
      case VALUE_STRING -> parser.getText();
      case VALUE_NUMBER_INT ->
          parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
              ? new JsonText(parser.getText())
              : parser.getLongValue();
      case VALUE_NUMBER_FLOAT -> {
        String text = parser.getText();
        boolean isFinite = Character.isDigit(text.charAt(text.length() - 1));
        yield isFinite ? new JsonText(text) : parser.getDoubleValue();
      }
      default -> readStructure(parser);
    };
  }

  /** Returns the fields of an object, or null for any other value. */
  public NestedValue.@Nullable Struct parseStruct() {
    if (!text.startsWith("{")) {
      return null;
    }
    List<String> names = new ArrayList<>();
    List<@Nullable Object> values = new ArrayList<>();
    try (JsonParser parser = NON_FINITE_FACTORY.createParser(text)) {
      parser.nextToken();
      while (parser.nextToken() == JsonToken.FIELD_NAME) {
        names.add(parser.currentName());
        parser.nextToken();
        values.add(parseValue(parser));
      }
    } catch (IOException e) {
      throw InputFailures.describeFailure(e);
    }
    return new NestedValue.Struct(names, values);
  }

  /** Returns an array or object with all its levels parsed, and any other value as it is. */
  static @Nullable Object parseDocument(String text, ColumnType type) {
    try (JsonParser parser = NON_FINITE_FACTORY.createParser(text)) {
      boolean hasValue = parser.nextToken() != null;
      Object value = hasValue ? parseNested(parser, type) : null;
      if (!hasValue || parser.nextToken() != null) {
        throw new InvalidInputException("it is not exactly one JSON value");
      }
      return value;
    } catch (IOException e) {
      throw InputFailures.describeFailure(e);
    }
  }

  /**
   * Parses only as many levels as {@code type} has, so that a field of type JSON keeps its text.
   */
  private static @Nullable Object parseNested(JsonParser parser, @Nullable ColumnType type)
      throws IOException {
    boolean isArray = parser.hasToken(JsonToken.START_ARRAY);
    if (type == null
        || !type.isNested()
        || !parser.currentToken().isStructStart()
        || (isArray ? type.kind() == TypeKind.STRUCT : type.kind() == TypeKind.LIST)) {
      return parseValue(parser);
    }
    List<String> names = new ArrayList<>();
    List<@Nullable Object> values = new ArrayList<>();
    while (!parser.nextToken().isStructEnd()) {
      if (!isArray) {
        names.add(parser.currentName());
        parser.nextToken();
      }
      ColumnType childType =
          type.kind() == TypeKind.STRUCT
              ? type.findField(names.getLast()).map(ColumnType.Field::type).orElse(null)
              : type.getElementType();
      // An array for a map has pairs.
      values.add(parseNested(parser, isArray && type.kind() == TypeKind.MAP ? null : childType));
    }
    return isArray ? new NestedValue.Array(values) : new NestedValue.Struct(names, values);
  }

  /** Reads the array or object at the current token of {@code parser}. */
  public static JsonText readStructure(JsonParser parser) throws IOException {
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = FACTORY.createGenerator(text)) {
      int depth = 0;
      do {
        JsonToken token = parser.currentToken();
        if (token.isNumeric()) {
          generator.writeNumber(parser.getText());
        } else {
          generator.copyCurrentEvent(parser);
        }
        depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
      } while (depth > 0 && parser.nextToken() != null);
    }
    return new JsonText(text.toString());
  }

  /** Throws unless {@code text} is exactly one JSON value. */
  static void checkSyntax(String text) {
    try (JsonParser parser = FACTORY.createParser(text)) {
      boolean hasValue = parser.nextToken() != null;
      if (hasValue && text.contains("\\u")) {
        checkStrings(parser);
      }
      if (!hasValue || parser.skipChildren().nextToken() != null) {
        throw new InvalidInputException("it is not exactly one JSON value");
      }
    } catch (IOException e) {
      throw InputFailures.describeFailure(e);
    }
  }

  /** Reads to the end of the current value. DuckDB refuses the escape of an unpaired surrogate. */
  private static void checkStrings(JsonParser parser) throws IOException {
    do {
      JsonToken token = parser.currentToken();
      if (token == JsonToken.VALUE_STRING || token == JsonToken.FIELD_NAME) {
        var _ = TextValues.checkWellFormed(parser.getText());
      }
    } while (!parser.getParsingContext().inRoot() && parser.nextToken() != null);
  }

  @Override
  public String toString() {
    return text;
  }
}
