package dev.lockstep.input.json;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.SerializedString;
import com.google.common.base.CharMatcher;
import dev.lockstep.input.reader.NamedRow;
import dev.lockstep.input.value.JsonText;
import dev.lockstep.parquet.InvalidInputException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses JSON objects into rows, sharing the list of names between rows of the same shape. */
public final class JsonRowParser {
  private static final SerializedString[] NO_NAMES = {};

  /** Reads the value that starts at the current token. */
  private interface ValueConsumer {
    void readValue(JsonParser parser) throws IOException;
  }

  private final JsonParser parser;
  private final List<String> names = new ArrayList<>();
  private final List<@Nullable Object> values = new ArrayList<>();
  private List<String> previousNames = List.of();
  private SerializedString[] expectedNames = NO_NAMES;
  private @Nullable List<String> scannerNames;
  private @Nullable RowScanner scanner;

  public JsonRowParser(JsonParser parser) {
    this.parser = parser;
  }

  /** Returns the number of fields that have been read of the last row with new names. */
  int getFieldCount() {
    return names.size();
  }

  /** Parses the object that starts at the current token. */
  public NamedRow parseRow() throws IOException {
    values.clear();
    List<String> rowNames = parseFields(source -> values.add(JsonText.parseValue(source)));
    return new NamedRow(rowNames, values.toArray());
  }

  /** Adds the object that starts at the current token to {@code page}. */
  @SuppressWarnings("ReferenceEquality") // Consecutive rows of one shape share their list.
  void parseRow(JsonPage page) throws IOException {
    List<String> earlierNames = previousNames;
    List<String> rowNames = parseFields(page::addValue);
    page.finishRow(rowNames);
    // A single row of another shape does not replace the scanner.
    if (scannerNames == null || (rowNames == earlierNames && !rowNames.equals(scannerNames))) {
      scannerNames = rowNames;
      scanner = RowScanner.tryCreate(rowNames);
    }
  }

  /** Adds the object after the last row to {@code page}, if a {@link RowScanner} can read it. */
  boolean tryScanRow(JsonPage page) {
    if (scanner != null
        && parser instanceof ScanningJsonParser scanning
        && scanning.tryScanRow(scanner, page)) {
      page.finishRow(requireNonNull(scannerNames));
      return true;
    }
    return false;
  }

  /** Passes the values of the current object to {@code consumer}, and returns their names. */
  private List<String> parseFields(ValueConsumer consumer) throws IOException {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      throw new InvalidInputException(
          "a row must be a JSON object that maps column names to values");
    }
    // Comparing the input with an expected name is cheaper than looking the name up.
    int matchCount = 0;
    while (matchCount < expectedNames.length && parser.nextFieldName(expectedNames[matchCount])) {
      matchCount++;
      parser.nextToken();
      consumer.readValue(parser);
    }
    if (matchCount == expectedNames.length
        && parser.nextToken() == JsonToken.END_OBJECT
        && matchCount == previousNames.size()) {
      return previousNames;
    }
    names.clear();
    names.addAll(previousNames.subList(0, matchCount));
    for (; parser.hasToken(JsonToken.FIELD_NAME); parser.nextToken()) {
      names.add(parser.currentName());
      parser.nextToken();
      consumer.readValue(parser);
    }
    if (names.equals(previousNames)) {
      // Jackson cannot encode a name with an unpaired surrogate.
      expectedNames =
          names.stream()
              .takeWhile(CharMatcher.ascii()::matchesAllOf)
              .map(SerializedString::new)
              .toArray(SerializedString[]::new);
    } else {
      previousNames = List.copyOf(names);
      expectedNames = NO_NAMES;
    }
    return previousNames;
  }
}
