package dev.lockstep.input.arrow;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteSource;
import dev.lockstep.input.reader.InputFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.arrow.flatbuf.Block;
import org.apache.arrow.flatbuf.Footer;
import org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.Schema;

/**
 * Presents an Arrow IPC file as a stream. The file should embed one, but polars writes the schema
 * without its length, so only the footer is reliable.
 */
final class ArrowFiles {
  private static final ByteSource MAGIC = ByteSource.wrap("ARROW1".getBytes(UTF_8));
  private static final ByteSource END_OF_STREAM =
      ByteSource.wrap(new byte[] {-1, -1, -1, -1, 0, 0, 0, 0});

  private ArrowFiles() {}

  /** The result supports {@link InputStream#mark}. */
  static InputStream openStream(InputFile file) throws IOException {
    ByteSource content = file.content();
    if (!Arrays.equals(content.slice(0, MAGIC.size()).read(), MAGIC.read())) {
      return file.openStream();
    }
    Footer footer = readFooter(content);
    ArrowMessageReader.checkFlat(footer.schema());
    ByteArrayOutputStream schema = new ByteArrayOutputStream();
    MessageSerializer.serialize(
        new WriteChannel(Channels.newChannel(schema)), Schema.convertSchema(footer.schema()));
    List<ByteSource> messages = new ArrayList<>(List.of(ByteSource.wrap(schema.toByteArray())));
    long unusedBytes = content.size();
    int dictionaryCount = footer.dictionariesLength();
    for (int i = 0; i < dictionaryCount + footer.recordBatchesLength(); i++) {
      Block block =
          i < dictionaryCount ? footer.dictionaries(i) : footer.recordBatches(i - dictionaryCount);
      long length = block.metaDataLength() + block.bodyLength();
      unusedBytes -= length;
      checkState(length > 0 && unusedBytes >= 0, "block %s has the invalid length %s", i, length);
      messages.add(content.slice(block.offset(), length));
    }
    messages.add(END_OF_STREAM);
    return ByteSource.concat(messages).openBufferedStream();
  }

  private static Footer readFooter(ByteSource content) throws IOException {
    long footerEnd = content.size() - MAGIC.size() - Integer.BYTES;
    checkState(
        footerEnd > 0
            && content.slice(footerEnd + Integer.BYTES, MAGIC.size()).contentEquals(MAGIC),
        "the file is truncated, or its writer was not closed");
    int length =
        ByteBuffer.wrap(content.slice(footerEnd, Integer.BYTES).read())
            .order(ByteOrder.LITTLE_ENDIAN)
            .getInt();
    checkState(
        length <= ArrowMessageReader.MAX_METADATA_BYTES,
        "a footer of %s bytes exceeds the limit",
        length);
    return Footer.getRootAsFooter(
        ByteBuffer.wrap(content.slice(footerEnd - length, length).read()));
  }
}
