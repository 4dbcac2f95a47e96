package dev.lockstep.input.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import dev.lockstep.common.LoadMemory;
import dev.lockstep.input.reader.InputFile;
import dev.lockstep.input.reader.NamedRow;
import dev.lockstep.parquet.InvalidInputException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Reads the objects of a file one by one, or in pages. It opens the file on the first read. */
final class NdjsonParser implements JsonColumnReader.Pages {
  /** Python's json module writes NaN and Infinity without quotes. */
  private static final JsonFactory FACTORY =
      new ScanningJsonFactory(
          new JsonFactoryBuilder()
              .recyclerPool(JsonRecyclerPools.newBoundedPool(16))
              .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS));

  /** The parser's buffer has two bytes for each character, and each text is copied twice. */
  private static final int HEAP_BYTES_PER_BYTE = 4;

  private static final int HEAP_BYTES_PER_FIELD = 160;
  private static final int MAX_PAGE_INPUT_BYTES = 128 << 10;

  private final InputFile file;
  private final LoadMemory memory = LoadMemory.getCurrent();
  private @Nullable InputStream input;
  private @Nullable JsonParser parser;
  private @Nullable JsonRowParser rowParser;
  private @Nullable JsonPage nextPage;

  /** The bytes that were read for the current row or page. */
  private long readBytes;

  NdjsonParser(InputFile file) {
    this.file = file;
  }

  @Nullable NamedRow readRow() throws IOException {
    readBytes = 0;
    JsonRowParser rows = seekRow();
    return rows == null ? null : rows.parseRow();
  }

  @Override
  public @Nullable JsonPage readPage() throws IOException {
    memory.checkActive();
    readBytes = 0;
    JsonPage page = nextPage == null ? new JsonPage() : nextPage;
    while (!page.isFull() && readBytes < MAX_PAGE_INPUT_BYTES) {
      if (rowParser == null || !rowParser.tryScanRow(page)) {
        JsonRowParser rows = seekRow();
        if (rows == null) {
          nextPage = null;
          return page.getRuns().isEmpty() ? null : page;
        }
        rows.parseRow(page);
      }
    }
    nextPage = page.createSuccessor();
    return page;
  }

  /** Moves to the start of the next row, and returns its parser, or null at the end. */
  private @Nullable JsonRowParser seekRow() throws IOException {
    boolean isFirstToken = parser == null;
    if (parser == null) {
      input = new ReservingStream(file.openStream());
      parser = FACTORY.createParser(input);
      rowParser = new JsonRowParser(parser);
    }
    JsonToken token = parser.nextToken();
    // A failed export leaves an empty file, with which an overwrite would empty the table.
    if (token == null && isFirstToken) {
      throw new InvalidInputException("the file is empty; write [] to load no rows");
    }
    while (token == JsonToken.END_ARRAY
        || (token == JsonToken.START_ARRAY && parser.getParsingContext().getNestingDepth() == 1)) {
      token = parser.nextToken();
    }
    return token == null ? null : rowParser;
  }

  int getLineNumber() {
    return parser == null ? 1 : parser.currentLocation().getLineNr();
  }

  @Override
  public void close() throws IOException {
    if (parser != null) {
      parser.close();
    }
    if (input != null) {
      input.close();
    }
  }

  /** Reserves the heap of a row while the parser reads it, because rows have no size limit. */
  private final class ReservingStream extends FilterInputStream {
    ReservingStream(InputStream source) {
      super(source);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      long fieldCount = rowParser == null ? 0 : rowParser.getFieldCount();
      memory.reserveBytes(
          LoadMemory.Purpose.INPUT,
          HEAP_BYTES_PER_BYTE * readBytes + HEAP_BYTES_PER_FIELD * fieldCount);
      int readCount = super.read(buffer, offset, length);
      readBytes += readCount;
      return readCount;
    }
  }
}
