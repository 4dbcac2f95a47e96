package dev.lockstep.input.arrow;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Range;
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

  /** Room for the end marker and alignment, but not for another file. */
  private static final int MAX_BYTES_BEFORE_FOOTER = 128;

  private ArrowFiles() {}

  /** The result supports {@link InputStream#mark}. */
  static InputStream openStream(InputFile file) throws IOException {
    ByteSource content = file.content();
    if (!Arrays.equals(content.slice(0, MAGIC.size()).read(), MAGIC.read())) {
      return file.openStream();
    }
    Footer footer = readFooter(content);
    ArrowSchemaValidator.checkSchema(footer.schema());
    ByteArrayOutputStream schema = new ByteArrayOutputStream();
    MessageSerializer.serialize(
        new WriteChannel(Channels.newChannel(schema)), Schema.convertSchema(footer.schema()));
    List<ByteSource> messages = new ArrayList<>(List.of(ByteSource.wrap(schema.toByteArray())));
    long unusedBytes = content.size();
    long messagesEnd = 0;
    int dictionaryCount = footer.dictionariesLength();
    for (int i = 0; i < dictionaryCount + footer.recordBatchesLength(); i++) {
      Block block =
          i < dictionaryCount ? footer.dictionaries(i) : footer.recordBatches(i - dictionaryCount);
      long length = block.metaDataLength() + block.bodyLength();
      unusedBytes -= length;
      checkState(length > 0 && unusedBytes >= 0, "block %s has the invalid length %s", i, length);
      messages.add(content.slice(block.offset(), length));
      messagesEnd = Math.max(messagesEnd, block.offset() + length);
    }
    if (messagesEnd > 0) {
      checkFooterFollows(content, messagesEnd);
    }
    messages.add(END_OF_STREAM);
    return ByteSource.concat(messages).openBufferedStream();
  }

  /** The last footer of concatenated files would otherwise be applied to the first file. */
  static void checkFooterFollows(ByteSource content, long messagesEnd) throws IOException {
    if (locateFooter(content).lowerEndpoint() - messagesEnd > MAX_BYTES_BEFORE_FOOTER) {
      throw ArrowMessageReader.createTrailingDataError();
    }
  }

  private static Footer readFooter(ByteSource content) throws IOException {
    Range<Long> range = locateFooter(content);
    long length = range.upperEndpoint() - range.lowerEndpoint();
    return Footer.getRootAsFooter(
        ByteBuffer.wrap(content.slice(range.lowerEndpoint(), length).read()));
  }

  private static Range<Long> locateFooter(ByteSource content) throws IOException {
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
    return Range.closedOpen(footerEnd - length, footerEnd);
  }
}
