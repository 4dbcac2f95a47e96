package dev.lockstep.kafka;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamWriteFeature;
import java.io.CharArrayWriter;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;

/** An array, an object or a number that is no long, as text so that no digit is lost. */
record JsonText(String text) {

  static final JsonFactory FACTORY =
      JsonFactory.builder()
          .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
          .build()
          .setRootValueSeparator(null);

  boolean isStructure() {
    return text.startsWith("{") || text.startsWith("[");
  }

  boolean isFloatingPoint() {
    return !isStructure() && (text.contains(".") || text.contains("e") || text.contains("E"));
  }

  /** Adds the fields of the object in {@code json}, a string or a byte array, to {@code fields}. */
  static void parseFields(Object json, List<RecordField> fields) {
    try (JsonParser parser =
        json instanceof byte[] bytes
            ? FACTORY.createParser(bytes)
            : FACTORY.createParser((String) json)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new DataException("expected a JSON object");
      }
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        fields.add(new RecordField(name, null, parseValue(parser)));
      }
      if (parser.nextToken() != null) {
        throw new DataException("unexpected text after the JSON object");
      }
    } catch (IOException e) {
      throw new DataException("malformed JSON: " + e.getMessage(), e);
    }
  }

  private static @Nullable Object parseValue(JsonParser parser) throws IOException {
    return switch (parser.nextToken()) {
      case VALUE_NULL -> null;
      case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
      case VALUE_STRING -> parser.getText();
      case VALUE_NUMBER_INT ->
          parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
              ? new JsonText(parser.getText())
              : parser.getLongValue();
      case VALUE_NUMBER_FLOAT -> new JsonText(parser.getText());
      default -> copyStructure(parser);
    };
  }

  private static JsonText copyStructure(JsonParser parser) throws IOException {
    CharArrayWriter output = new CharArrayWriter();
    try (JsonGenerator generator = FACTORY.createGenerator(output)) {
      generator.copyCurrentEvent(parser);
      while (!generator.getOutputContext().inRoot()) {
        if (parser.nextToken().isNumeric()) {
          generator.writeNumber(parser.getText());
        } else {
          generator.copyCurrentEvent(parser);
        }
      }
    }
    return new JsonText(output.toString());
  }

  @Override
  public String toString() {
    return text;
  }
}
