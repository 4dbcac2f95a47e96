package dev.lockstep.input.arrow;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteSource;
import dev.lockstep.parquet.InvalidInputException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.arrow.flatbuf.BodyCompression;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.DictionaryBatch;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.ipc.ReadChannel;
import org.apache.arrow.vector.ipc.message.MessageChannelReader;
import org.apache.arrow.vector.ipc.message.MessageResult;
import org.jspecify.annotations.Nullable;

/**
 * Checks each message before Arrow acts on it. Arrow allocates whatever length a message claims, so
 * one damaged upload could otherwise exhaust the heap.
 */
final class ArrowMessageReader extends MessageChannelReader {
  /**
   * Gzip allows no access to the footer of an Arrow file, so the stream after this prefix is read.
   */
  private static final byte[] FILE_PREFIX = "ARROW1\0\0".getBytes(UTF_8);

  private static final int CONTINUATION_MARKER = -1;
  static final int MAX_METADATA_BYTES = 16 << 20;
  private static final int MAX_DECOMPRESSED_BUFFER_BYTES = 64 << 20;

  private final InputStream input;
  private boolean hasFooter;

  /** Reads from {@code input}, which supports {@link InputStream#mark}. */
  ArrowMessageReader(InputStream input, BufferAllocator allocator) {
    super(new ReadChannel(new StreamChannel(input)), allocator);
    this.input = input;
  }

  @Override
  public @Nullable MessageResult readNext() throws IOException {
    if (bytesRead() == 0 && Arrays.equals(peekBytes(FILE_PREFIX.length), FILE_PREFIX)) {
      input.skipNBytes(FILE_PREFIX.length);
      hasFooter = true;
    }
    ByteBuffer prefix = ByteBuffer.wrap(peekBytes(Long.BYTES)).order(ByteOrder.LITTLE_ENDIAN);
    // The format allows a stream to end without its marker, but so does a truncated file.
    if (prefix.remaining() < Long.BYTES
        || prefix.getInt() != CONTINUATION_MARKER
        || prefix.getInt() > MAX_METADATA_BYTES) {
      throw new InvalidInputException(
          bytesRead() == 0
              ? "not an Arrow IPC stream or file"
              : "the Arrow stream is damaged, or its writer was not closed");
    }
    MessageResult result = super.readNext();
    if (result == null) {
      checkRemainder();
    }
    try {
      if (result != null) {
        checkMessage(result);
      }
      return result;
    } catch (RuntimeException e) {
      if (result != null && result.getBodyBuffer() != null) {
        result.getBodyBuffer().close();
      }
      throw e;
    }
  }

  /** Reads to the end of the input, which also verifies the checksum of gzip. */
  private void checkRemainder() throws IOException {
    if (hasFooter) {
      ByteSource remainder = ByteSource.wrap(input.readNBytes(MAX_METADATA_BYTES));
      ArrowFiles.checkFooterFollows(remainder, /* messagesEnd= */ 0);
    }
    if (input.read() >= 0) {
      throw createTrailingDataError();
    }
  }

  static InvalidInputException createTrailingDataError() {
    return new InvalidInputException(
        "data follows the end of the Arrow stream; load concatenated streams one by one");
  }

  private byte[] peekBytes(int count) throws IOException {
    input.mark(count);
    byte[] bytes = input.readNBytes(count);
    input.reset();
    return bytes;
  }

  private static void checkMessage(MessageResult result) {
    switch (result.getMessage().headerType()) {
      case MessageHeader.Schema ->
          ArrowSchemaValidator.checkSchema((Schema) result.getMessage().header(new Schema()));
      case MessageHeader.RecordBatch ->
          checkBuffers((RecordBatch) result.getMessage().header(new RecordBatch()), result);
      case MessageHeader.DictionaryBatch ->
          checkBuffers(
              ((DictionaryBatch) result.getMessage().header(new DictionaryBatch())).data(), result);
      default ->
          throw new InvalidInputException(
              "the Arrow stream has a message that is not part of a table");
    }
  }

  /** A compressed buffer starts with its decompressed length. */
  private static void checkBuffers(RecordBatch batch, MessageResult result) {
    BodyCompression compression = batch.compression();
    for (int i = 0; compression != null && i < batch.buffersLength(); i++) {
      Buffer buffer = batch.buffers(i);
      if (buffer.length() > 0
          && result.getBodyBuffer().getLong(buffer.offset()) > MAX_DECOMPRESSED_BUFFER_BYTES) {
        throw new InvalidInputException(
            "a compressed buffer exceeds the limit of %d bytes; write smaller batches"
                .formatted(MAX_DECOMPRESSED_BUFFER_BYTES));
      }
    }
  }
}
