package dev.lockstep.input.csv;

import java.io.IOException;
import java.io.PushbackReader;
import java.io.Reader;

/**
 * Converts the escapes that Spark writes in quoted fields to RFC 4180. The escape setting of
 * Commons CSV would also change unquoted fields, in which Spark escapes nothing.
 */
final class QuoteUnescaper extends Reader {
  private final PushbackReader text;
  private final char escape;
  private boolean isQuoted;
  private boolean hasPendingQuote;

  QuoteUnescaper(Reader text, char escape) {
    this.text = new PushbackReader(text);
    this.escape = escape;
  }

  @Override
  public int read() throws IOException {
    if (hasPendingQuote) {
      hasPendingQuote = false;
      return '"';
    }
    int current = text.read();
    if (current == '"') {
      isQuoted = !isQuoted;
    } else if (isQuoted && current == escape) {
      int next = text.read();
      if (next == '"' || next == escape) {
        hasPendingQuote = next == '"';
        return next;
      }
      if (next >= 0) {
        text.unread(next);
      }
    }
    return current;
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    for (int i = 0; i < length; i++) {
      int next = read();
      if (next < 0) {
        return i == 0 ? -1 : i;
      }
      buffer[offset + i] = (char) next;
    }
    return length;
  }

  @Override
  public void close() throws IOException {
    text.close();
  }
}
