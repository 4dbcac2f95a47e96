package dev.lockstep.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;

/** A {@code multipart/form-data} body that streams its files from disk on each attempt. */
final class MultipartBody {
  private static final Pattern UNSAFE_CHARACTER = Pattern.compile("[\"\\\\[^ -~]]");

  private final String boundary = UUID.randomUUID().toString();
  private final List<BodyPublisher> segments = new ArrayList<>();
  private int fileCount;
  private long totalFileBytes;
  private volatile long sentFileBytes;

  String getContentType() {
    return "multipart/form-data; boundary=" + boundary;
  }

  /** Adds {@code file} under {@code displayName}, and returns the name of its part. */
  String addFile(Path file, String displayName, String contentType) throws IOException {
    String partName = "file" + ++fileCount;
    long offset = totalFileBytes;
    long size = Files.size(file);
    totalFileBytes += size;
    String fileName =
        UNSAFE_CHARACTER
            .matcher(displayName)
            .replaceAll(match -> URLEncoder.encode(match.group(), StandardCharsets.UTF_8));
    segments.add(
        formatHeaders("name=\"%s\"; filename=\"%s\"".formatted(partName, fileName), contentType));
    if (size > 0) {
      segments.add(
          BodyPublishers.fromPublisher(
              BodyPublishers.ofInputStream(() -> openFile(file, offset)), size));
    }
    segments.add(BodyPublishers.ofString("\r\n"));
    return partName;
  }

  /** Returns the body. The request comes first, so that a malformed one is refused at once. */
  BodyPublisher finishBody(JsonNode request) {
    List<BodyPublisher> body = new ArrayList<>();
    body.add(formatHeaders("name=\"commit\"", "application/json"));
    body.add(BodyPublishers.ofString(request + "\r\n"));
    body.addAll(segments);
    body.add(BodyPublishers.ofString("--" + boundary + "--\r\n"));
    return BodyPublishers.concat(body.toArray(BodyPublisher[]::new));
  }

  /** Describes the upload. Any thread may call it once the body is finished. */
  String describeProgress() {
    return sentFileBytes < totalFileBytes
        ? "Sent %d of %d MiB".formatted(sentFileBytes >> 20, totalFileBytes >> 20)
        : "Sent %d MiB; converting and committing".formatted(totalFileBytes >> 20);
  }

  private BodyPublisher formatHeaders(String disposition, String contentType) {
    return BodyPublishers.ofString(
        "--%s\r\nContent-Disposition: form-data; %s\r\nContent-Type: %s\r\n\r\n"
            .formatted(boundary, disposition, contentType));
  }

  private InputStream openFile(Path file, long fileOffset) {
    try {
      return new FilterInputStream(Files.newInputStream(file)) {
        private long position = fileOffset;

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
          int byteCount = super.read(buffer, offset, length);
          position += Math.max(0, byteCount);
          sentFileBytes = position;
          return byteCount;
        }
      };
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
