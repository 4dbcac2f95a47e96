package dev.lockstep.input.json;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.ObjectCodec;
import com.fasterxml.jackson.core.io.IOContext;
import com.fasterxml.jackson.core.json.UTF8StreamJsonParser;
import com.fasterxml.jackson.core.sym.ByteQuadsCanonicalizer;
import java.io.InputStream;

/** Jackson's UTF-8 parser, which lets a {@link RowScanner} consume rows from its buffer. */
final class ScanningJsonParser extends UTF8StreamJsonParser {
  ScanningJsonParser(
      IOContext context,
      int features,
      InputStream input,
      ObjectCodec codec,
      ByteQuadsCanonicalizer names,
      byte[] buffer,
      int bufferedLength) {
    super(context, features, input, codec, names, buffer, 0, bufferedLength, 0, true);
  }

  /** Adds the object after the one that has just ended to {@code page}, or consumes nothing. */
  boolean tryScanRow(RowScanner scanner, JsonPage page) {
    if (_currToken != JsonToken.END_OBJECT
        || _parsingContext.inObject()
        || !scanner.tryScanRow(
            _inputBuffer, _inputPtr, _inputEnd, _parsingContext.inArray(), page)) {
      return false;
    }
    _inputPtr = scanner.getOffset();
    // Later errors name the array index, the line and the column.
    _parsingContext.expectComma();
    if (scanner.getLineBreakCount() > 0) {
      _currInputRow += scanner.getLineBreakCount();
      _currInputRowStart = scanner.getLineOffset();
    }
    return true;
  }
}
