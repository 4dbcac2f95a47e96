package dev.lockstep.input.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.google.common.hash.Hasher;
import dev.lockstep.common.LoadMemory;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.reader.InputFile;
import dev.lockstep.input.reader.NamedRow;
import dev.lockstep.input.reader.NamedRowReader;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.staging.RowReader;
import dev.lockstep.staging.RowSource;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** A file of JSON objects, either one after another or in arrays. */
public record NdjsonRows(InputFile file, InputOptions options) implements RowSource {
  /** Python's json module writes NaN and Infinity without quotes. */
  private static final JsonFactory FACTORY =
      JsonFactory.builder().enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS).build();

  @Override
  public RowReader openReader(TableSchema schema) {
    return new ObjectReader(schema);
  }

  @Override
  public void updateFingerprint(Hasher hasher) {
    file.updateFingerprint(hasher, options);
  }

  private final class ObjectReader extends NamedRowReader {
    /** The parser's buffer has two bytes for each character, and each text is copied twice. */
    private static final int HEAP_BYTES_PER_BYTE = 4;

    private static final int HEAP_BYTES_PER_FIELD = 160;

    private final LoadMemory memory = LoadMemory.getCurrent();
    private long rowBytes;
    private @Nullable JsonParser parser;
    private @Nullable JsonRowParser rowParser;

    ObjectReader(TableSchema schema) {
      super(schema, options);
      addImpliedColumns(file.getPartitionColumns());
    }

    @Override
    protected @Nullable NamedRow readNamedRow() throws IOException {
      boolean isFirstToken = parser == null;
      if (parser == null || rowParser == null) {
        parser = register(FACTORY.createParser(register(new ReservingStream(file.openStream()))));
        rowParser = new JsonRowParser(parser);
      }
      rowBytes = 0;
      JsonToken token = parser.nextToken();
      // A failed export leaves an empty file, with which an overwrite would empty the table.
      if (token == null && isFirstToken) {
        throw new InvalidInputException("the file is empty; write [] to load no rows");
      }
      while (token == JsonToken.END_ARRAY
          || (token == JsonToken.START_ARRAY
              && parser.getParsingContext().getNestingDepth() == 1)) {
        token = parser.nextToken();
      }
      return token == null ? null : rowParser.parseRow();
    }

    @Override
    public String describePosition() {
      return "%s, line %d"
          .formatted(file.displayName(), parser == null ? 1 : parser.currentLocation().getLineNr());
    }

    /** Reserves the heap of a row while the parser reads it, because rows have no size limit. */
    private final class ReservingStream extends FilterInputStream {
      ReservingStream(InputStream input) {
        super(input);
      }

      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        long fieldCount = rowParser == null ? 0 : rowParser.getValueCount();
        memory.reserveBytes(
            LoadMemory.Purpose.INPUT,
            HEAP_BYTES_PER_BYTE * rowBytes + HEAP_BYTES_PER_FIELD * fieldCount);
        int readCount = super.read(buffer, offset, length);
        rowBytes += readCount;
        return readCount;
      }
    }
  }
}
