package dev.lockstep.input.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.lockstep.input.reader.NamedRow;
import dev.lockstep.input.value.JsonText;
import dev.lockstep.parquet.InvalidInputException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses JSON objects into rows, sharing the list of names between rows of the same shape. */
public final class JsonRowParser {
  private final JsonParser parser;
  private final List<String> names = new ArrayList<>();
  private final List<@Nullable Object> values = new ArrayList<>();
  private List<String> previousNames = List.of();

  public JsonRowParser(JsonParser parser) {
    this.parser = parser;
  }

  /** Parses the object that starts at the current token. */
  public NamedRow parseRow() throws IOException {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      throw new InvalidInputException(
          "a row must be a JSON object that maps column names to values");
    }
    names.clear();
    values.clear();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      names.add(name);
      values.add(parseValue(parser.nextToken()));
    }
    if (!names.equals(previousNames)) {
      previousNames = List.copyOf(names);
    }
    return new NamedRow(previousNames, values.toArray());
  }

  private @Nullable Object parseValue(JsonToken token) throws IOException {
    return switch (token) {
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
      default -> JsonText.readStructure(parser);
    };
  }
}
