package dev.lockstep.postgres.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Shorts;
import dev.lockstep.postgres.type.BinaryCodec;
import dev.lockstep.postgres.type.PostgresType;
import dev.lockstep.postgres.type.TextEncoder;
import java.time.ZoneId;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Encodes the rows of COPY TO in the text, CSV or binary format. */
public record CopyEncoder(
    List<PostgresType> types, CopyOptions options, boolean isBinary, ZoneId zone) {
  public byte[] encodeHeader(List<String> columnNames) {
    if (isBinary) {
      return Bytes.concat(BinaryRecords.HEADER.toByteArray(), Ints.toByteArray(0));
    }
    return options.hasHeader()
        ? joinFields(index -> escapeField(columnNames.get(index)))
        : new byte[0];
  }

  public byte[] encodeTrailer() {
    return isBinary ? Shorts.toByteArray((short) BinaryRecords.ABSENT) : new byte[0];
  }

  public byte[] encodeRow(List<@Nullable Object> row) {
    if (!isBinary) {
      return joinFields(index -> formatField(types.get(index), row.get(index)));
    }
    var output = ByteStreams.newDataOutput();
    output.writeShort(row.size());
    for (int index = 0; index < row.size(); index++) {
      Object value = row.get(index);
      byte[] field = value == null ? new byte[0] : BinaryCodec.encode(types.get(index), value);
      output.writeInt(value == null ? BinaryRecords.ABSENT : field.length);
      output.write(field);
    }
    return output.toByteArray();
  }

  private byte[] joinFields(IntFunction<String> fieldByIndex) {
    StringJoiner line = new StringJoiner(Character.toString(options.delimiter()), "", "\n");
    for (int index = 0; index < types.size(); index++) {
      line.add(fieldByIndex.apply(index));
    }
    return line.toString().getBytes(UTF_8);
  }

  private String formatField(PostgresType type, @Nullable Object value) {
    return value == null
        ? options.nullText()
        : escapeField(TextEncoder.formatValue(type, value, zone));
  }

  private String escapeField(String text) {
    if (options.isCsv()) {
      return quoteField(text);
    }
    StringBuilder escaped = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      int controlIndex = BackslashEscapes.CONTROL_CHARACTERS.indexOf(character);
      if (controlIndex >= 0 || character == '\\' || character == options.delimiter()) {
        escaped.append('\\');
      }
      escaped.append(
          controlIndex < 0 ? character : BackslashEscapes.CONTROL_NAMES.charAt(controlIndex));
    }
    return escaped.toString();
  }

  private String quoteField(String text) {
    boolean needsQuotes =
        text.equals(options.nullText()) || (types.size() == 1 && text.equals("\\."));
    for (int index = 0; !needsQuotes && index < text.length(); index++) {
      char code = text.charAt(index);
      needsQuotes =
          code == options.delimiter() || code == options.quote() || code == '\n' || code == '\r';
    }
    if (!needsQuotes) {
      return text;
    }
    String quote = Character.toString(options.quote());
    String escape = Character.toString(options.escape());
    String escaped = quote.equals(escape) ? text : text.replace(escape, escape + escape);
    return quote + escaped.replace(quote, escape + quote) + quote;
  }
}
