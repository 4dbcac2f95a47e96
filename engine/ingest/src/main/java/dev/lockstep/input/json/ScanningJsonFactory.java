package dev.lockstep.input.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.io.IOContext;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;

/** Creates parsers of streams whose rows a {@link RowScanner} can read. */
public final class ScanningJsonFactory extends JsonFactory {
  private static final long serialVersionUID = 1;

  /** A row that crosses the end of the buffer is not scanned. */
  private static final int BUFFER_BYTES = 32 << 10;

  public ScanningJsonFactory(JsonFactoryBuilder builder) {
    super(builder);
  }

  @Override
  protected JsonParser _createParser(InputStream input, IOContext context) throws IOException {
    byte[] prefix = input.readNBytes(2);
    // A byte order mark, UTF-16 and UTF-32 all have a zero or a negative byte here.
    if (prefix.length < 2 || prefix[0] <= 0 || prefix[1] <= 0) {
      PushbackInputStream whole = new PushbackInputStream(input, 2);
      whole.unread(prefix);
      return super._createParser(whole, context);
    }
    byte[] buffer = context.allocReadIOBuffer(BUFFER_BYTES);
    System.arraycopy(prefix, 0, buffer, 0, prefix.length);
    return new ScanningJsonParser(
        context,
        _parserFeatures,
        input,
        _objectCodec,
        _byteSymbolCanonicalizer.makeChild(_factoryFeatures),
        buffer,
        prefix.length);
  }
}
