package dev.lockstep.benchmark.targets;

import com.google.common.io.ByteSource;
import dev.lockstep.benchmark.data.Commit;
import dev.lockstep.benchmark.data.Operation;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** The content of an HTTP request. */
record RequestBody(String contentType, ByteSource content) {
  static final RequestBody EMPTY = ofJson(new byte[0]);

  private static final String JSON_TYPE = "application/json";

  /** Long enough not to occur in the random bits of a part. */
  private static final String BOUNDARY = "lockstep-bench-7f3c9a1e5b2d48c6";

  static RequestBody ofJson(byte[] json) {
    return new RequestBody(JSON_TYPE, ByteSource.wrap(json));
  }

  static RequestBody encodeCommit(Commit commit, CommitFormat format) {
    return switch (format) {
      case JSON -> new RequestBody(JSON_TYPE, ApiJson.encodeCommit(commit, /* hasParts= */ false));
      case ARROW ->
          encodeMultipart(commit, "application/vnd.apache.arrow.stream", ArrowParts::writeRows);
      case PARQUET ->
          encodeMultipart(commit, "application/vnd.apache.parquet", ParquetParts::writeRows);
    };
  }

  private static RequestBody encodeMultipart(
      Commit commit, String partType, BiConsumer<Operation, OutputStream> partWriter) {
    List<ByteSource> parts = new ArrayList<>();
    parts.add(framePart("commit", JSON_TYPE, ApiJson.encodeCommit(commit, /* hasParts= */ true)));
    for (Operation operation : commit.operations()) {
      if (!operation.rows().isEmpty()) {
        ChunkedOutputStream output = new ChunkedOutputStream();
        partWriter.accept(operation, output);
        parts.add(framePart(operation.table().name(), partType, output.toByteSource()));
      }
    }
    parts.add(encodeText("--" + BOUNDARY + "--\r\n"));
    return new RequestBody("multipart/form-data; boundary=" + BOUNDARY, ByteSource.concat(parts));
  }

  private static ByteSource framePart(String name, String contentType, ByteSource content) {
    String header =
        "--%s\r\nContent-Disposition: form-data; name=\"%s\"\r\nContent-Type: %s\r\n\r\n"
            .formatted(BOUNDARY, name, contentType);
    return ByteSource.concat(encodeText(header), content, encodeText("\r\n"));
  }

  private static ByteSource encodeText(String text) {
    return ByteSource.wrap(text.getBytes(StandardCharsets.US_ASCII));
  }
}
