package dev.lockstep.sql.json;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import dev.lockstep.sql.TextFunction;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * DuckDB's own JSON functions respell numbers, drop whitespace, and read the first of duplicate
 * keys. A path or a list of keys is a JSON array of strings.
 */
public enum JsonFunction implements TextFunction {
  FIELD(2),
  ELEMENT(2),
  PATH(2),
  /** Unquotes a string, and returns NULL for null. */
  TEXT(1),
  QUOTE(1),
  /** Returns an array with the text of each element or member value, as strings. */
  VALUES(1),
  /** Returns the text that PostgreSQL prints for a jsonb. */
  NORMALIZE(1),
  STRIP_NULLS(1),
  CONTAINS(2),
  EQUALS(2),
  CONCATENATE(2),
  DELETE_KEYS(2),
  DELETE_ELEMENT(2);

  private final int argumentCount;

  JsonFunction(int argumentCount) {
    this.argumentCount = argumentCount;
  }

  @Override
  public String getSqlName() {
    return "lockstep_json_" + Ascii.toLowerCase(name());
  }

  @Override
  public int getArgumentCount() {
    return argumentCount;
  }

  @Override
  public @Nullable String applyToText(String... arguments) {
    String document = arguments[0];
    String operand = arguments[argumentCount - 1];
    try {
      return switch (this) {
        case FIELD -> JsonText.findField(document, operand);
        case ELEMENT -> JsonText.findElement(document, operand);
        case PATH -> JsonText.findPath(document, JsonText.listValues(operand));
        case QUOTE -> JsonText.quote(document);
        case TEXT -> JsonText.unquote(document);
        case VALUES ->
            JsonText.listValues(document).stream()
                .map(JsonText::quote)
                .collect(joining(",", "[", "]"));
        case NORMALIZE -> Jsonb.format(Jsonb.parse(document));
        case STRIP_NULLS -> JsonText.stripNulls(document);
        case CONTAINS ->
            Boolean.toString(Jsonb.containsDocument(Jsonb.parse(document), Jsonb.parse(operand)));
        case EQUALS -> Boolean.toString(Jsonb.isEqual(Jsonb.parse(document), Jsonb.parse(operand)));
        case CONCATENATE ->
            Jsonb.format(Jsonb.concatenate(Jsonb.parse(document), Jsonb.parse(operand)));
        case DELETE_KEYS ->
            Jsonb.format(Jsonb.deleteKeys(Jsonb.parse(document), Jsonb.parse(operand)));
        case DELETE_ELEMENT ->
            Jsonb.format(
                Jsonb.deleteElement(Jsonb.parse(document), Jsonb.parse(operand).intValue()));
      };
    } catch (IOException _) {
      throw new ArithmeticException("22P02: invalid input syntax for type json");
    }
  }
}
