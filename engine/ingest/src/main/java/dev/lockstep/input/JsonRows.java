package dev.lockstep.input;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.input.json.JsonBatch;
import dev.lockstep.input.json.JsonRowParser;
import dev.lockstep.input.value.InputFailures;
import dev.lockstep.parquet.InvalidInputException;
import java.io.IOException;

/** Reads the {@code rows} array of a commit request. */
public final class JsonRows {
  private static final JsonFactory FACTORY = new JsonFactory();

  private JsonRows() {}

  /**
   * Reads the array that starts at the current token of {@code parser}, and leaves the parser at
   * its end.
   *
   * @throws IOException if the JSON is malformed
   */
  public static JsonBatch read(JsonParser parser) throws IOException {
    if (parser.currentToken() != JsonToken.START_ARRAY) {
      throw new LockstepException(ErrorCode.INVALID_REQUEST, "rows must be an array of objects");
    }
    JsonRowParser rowParser = new JsonRowParser(parser);
    JsonBatch rows = new JsonBatch();
    try {
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        rows.addRows(rowParser);
      }
    } catch (InvalidInputException e) {
      throw e.withPosition("row " + (rows.getRowCount() + 1));
    }
    return rows;
  }

  /** Parses the text of a JSON array of objects. */
  public static JsonBatch parse(String json) {
    try (JsonParser parser = FACTORY.createParser(json)) {
      parser.nextToken();
      JsonBatch rows = read(parser);
      if (parser.nextToken() != null) {
        throw new InvalidInputException("unexpected text after the array of rows");
      }
      return rows;
    } catch (IOException e) {
      throw InputFailures.describeFailure(e);
    }
  }
}
