package dev.lockstep.storeserver.request;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Decodes an {@code aws-chunked} body. Its bytes are authentic only once the end was read. */
final class AwsChunkedInputStream extends InputStream {
  private static final int MAX_LINE_LENGTH = 1024;
  private static final int MAX_TRAILER_COUNT = 8;
  private static final String TRAILER_SIGNATURE = "x-amz-trailer-signature";

  private final InputStream input;
  private final @Nullable SignatureChain signatures;
  private final Map<String, String> trailers = new TreeMap<>();
  private Hasher chunkHasher = Hashing.sha256().newHasher();
  private String chunkSignature = "";
  private long remainingBytes;
  private boolean isFinished;

  /** {@code signatures} is null if the chunks are unsigned. */
  AwsChunkedInputStream(InputStream input, @Nullable SignatureChain signatures) {
    this.input = new BufferedInputStream(input);
    this.signatures = signatures;
  }

  /** Returns the trailing headers, which are filled in at the end of the stream. */
  Map<String, String> getTrailers() {
    return trailers;
  }

  @Override
  public int read() throws IOException {
    byte[] buffer = new byte[1];
    return read(buffer, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    if (remainingBytes == 0 && !isFinished) {
      startChunk();
    }
    if (isFinished) {
      return -1;
    }
    int count = input.read(buffer, offset, (int) Math.min(length, remainingBytes));
    if (count < 0) {
      throw createFramingError("the body ends inside a chunk");
    }
    if (signatures != null) {
      chunkHasher.putBytes(buffer, offset, count);
    }
    remainingBytes -= count;
    if (remainingBytes == 0) {
      verifyChunk();
      if (!readLine().isEmpty()) {
        throw createFramingError("a chunk is longer than its declared size");
      }
    }
    return count;
  }

  private void startChunk() throws IOException {
    String[] header = readLine().split(";chunk-signature=", 2);
    Long size = Longs.tryParse(header[0], 16);
    if (size == null || size < 0) {
      throw createFramingError("a chunk size is missing or malformed");
    }
    remainingBytes = size;
    chunkSignature = header.length > 1 ? header[1] : "";
    if (size == 0) {
      verifyChunk();
      readTrailers();
      isFinished = true;
    }
  }

  private void verifyChunk() {
    if (signatures != null) {
      signatures.verifyChunk(chunkHasher.hash(), chunkSignature);
      chunkHasher = Hashing.sha256().newHasher();
    }
  }

  private void readTrailers() throws IOException {
    for (int lineCount = 0; lineCount < MAX_TRAILER_COUNT; lineCount++) {
      String[] trailer = readLine().split(":", 2);
      if (trailer.length == 2) {
        trailers.put(trailer[0].toLowerCase(Locale.ROOT), trailer[1].strip());
      }
    }
    String signature = trailers.remove(TRAILER_SIGNATURE);
    if (signatures != null && !trailers.isEmpty()) {
      StringBuilder text = new StringBuilder();
      trailers.forEach((name, value) -> text.append(name).append(':').append(value).append('\n'));
      signatures.verifyTrailer(text.toString(), String.valueOf(signature));
    }
  }

  /** Returns the next line without its terminator; empty at the end of the body. */
  private String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next; (next = input.read()) >= 0 && next != '\n'; ) {
      if (line.append((char) next).length() > MAX_LINE_LENGTH) {
        throw createFramingError("a line exceeds " + MAX_LINE_LENGTH + " bytes");
      }
    }
    return line.toString().strip();
  }

  private static S3Error createFramingError(String problem) {
    return new S3Error(S3Error.Code.INCOMPLETE_BODY, "invalid aws-chunked body: " + problem);
  }
}
