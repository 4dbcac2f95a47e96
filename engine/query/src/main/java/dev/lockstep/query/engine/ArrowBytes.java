package dev.lockstep.query.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.CharSource;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One buffer of a record batch.
 *
 * @param prefix the bytes from the start of its array to its limit
 * @param suffix the strings and blobs after those, which are encoded as they are written
 */
record ArrowBytes(ByteBuffer prefix, List<Object> suffix, long byteCount) {
  ArrowBytes(ByteBuffer bytes) {
    this(bytes, List.of(), bytes.limit());
  }

  void writeBytes(OutputStream output) throws IOException {
    output.write(prefix.array(), prefix.arrayOffset(), prefix.limit());
    for (Object value : suffix) {
      if (value instanceof ByteString blob) {
        blob.newInput().transferTo(output);
      } else {
        CharSource.wrap((String) value).asByteSource(UTF_8).copyTo(output);
      }
    }
  }
}
