package dev.lockstep.server.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.base.Ascii;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.server.service.Limits;
import java.io.IOException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Strict, streaming access to a request. Each method reads the value at the current token, and each
 * error names the value's JSON pointer.
 */
public final class JsonReader {
  /** Reads the value that starts at the current token. */
  @FunctionalInterface
  public interface ValueParser<T extends @Nullable Object> {
    T parseValue(JsonReader reader) throws IOException;
  }

  /** Reads the value of the field {@code name}. */
  @FunctionalInterface
  public interface FieldParser {
    void parseField(String name) throws IOException;
  }

  private static final int MAX_POINTER_LENGTH = 200;

  private final JsonParser parser;

  JsonReader(JsonParser parser) {
    this.parser = parser;
  }

  public JsonParser getParser() {
    return parser;
  }

  /** Reads an object. A null field counts as absent, and a repeated field is an error. */
  public void readObject(FieldParser fieldParser) throws IOException {
    readObject(_ -> true, fieldParser);
  }

  /** Reads an object, and refuses a null field unless {@code isNullable} accepts its name. */
  public void readObject(Predicate<String> isNullable, FieldParser fieldParser) throws IOException {
    expectToken(JsonToken.START_OBJECT, "an object");
    Set<String> names = new HashSet<>();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      if (!names.add(name)) {
        throw createError("appears twice");
      }
      Limits.MAX_LIST_LENGTH.checkValue(names.size());
      if (parser.nextToken() != JsonToken.VALUE_NULL) {
        fieldParser.parseField(name);
      } else if (!isNullable.test(name)) {
        throw createError("must not be null");
      }
    }
  }

  public <T extends @Nullable Object> List<T> readList(Limits limit, ValueParser<T> elementParser)
      throws IOException {
    expectToken(JsonToken.START_ARRAY, "an array");
    List<T> elements = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      limit.checkValue(elements.size() + 1L);
      elements.add(elementParser.parseValue(this));
    }
    return elements;
  }

  public List<String> readStrings() throws IOException {
    return readList(Limits.MAX_LIST_LENGTH, JsonReader::readString);
  }

  public Map<String, String> readStringMap() throws IOException {
    Map<String, String> values = new LinkedHashMap<>();
    readObject(name -> values.put(name, readString()));
    return values;
  }

  public String readString() throws IOException {
    expectToken(JsonToken.VALUE_STRING, "a string");
    return parser.getText();
  }

  public Instant readTimestamp() throws IOException {
    try {
      return OffsetDateTime.parse(readString()).toInstant();
    } catch (DateTimeParseException e) {
      throw createError("must be an ISO 8601 time with an offset, as 2027-01-07T12:00:00Z");
    }
  }

  /** Reads a base64 string and applies {@code decoder}, which may throw for malformed bytes. */
  public <T> T readEncoded(Function<byte[], T> decoder) throws IOException {
    expectToken(JsonToken.VALUE_STRING, "a base64 string");
    byte[] bytes = parser.getBinaryValue();
    try {
      return decoder.apply(bytes);
    } catch (RuntimeException e) {
      throw createError("cannot be decoded: " + e.getMessage());
    }
  }

  public boolean readBoolean() {
    if (!parser.currentToken().isBoolean()) {
      throw createError("must be true or false");
    }
    return parser.hasToken(JsonToken.VALUE_TRUE);
  }

  public double readDouble() throws IOException {
    if (!parser.currentToken().isNumeric()) {
      throw createError("must be a number");
    }
    return parser.getDoubleValue();
  }

  public long readNonNegativeLong() throws IOException {
    if (!parser.hasToken(JsonToken.VALUE_NUMBER_INT)
        || parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
        || parser.getLongValue() < 0) {
      throw createError("must be an integer from 0 to " + Long.MAX_VALUE);
    }
    return parser.getLongValue();
  }

  /** Returns {@code value}, the field {@code name} of the object that was just read. */
  public <T> T requireField(@Nullable T value, String name) {
    if (value == null) {
      throw createError("needs the field \"%s\"".formatted(name));
    }
    return value;
  }

  /** Unknown fields are refused: a misspelled "where" or "version" must not be ignored. */
  public LockstepException createUnknownFieldError() {
    return createError("is not a known field");
  }

  /** Returns the JSON pointer of the current value. */
  public String getPointer() {
    return parser.getParsingContext().pathAsPointer().toString();
  }

  /** Returns an {@code INVALID_REQUEST} error whose subject is the current value. */
  public LockstepException createError(String problem) {
    String pointer = getPointer();
    String subject =
        pointer.isEmpty() ? "the request body" : Ascii.truncate(pointer, MAX_POINTER_LENGTH, "...");
    return new LockstepException(ErrorCode.INVALID_REQUEST, subject + " " + problem);
  }

  private void expectToken(JsonToken token, String description) {
    if (!parser.hasToken(token)) {
      throw createError("must be " + description);
    }
  }
}
