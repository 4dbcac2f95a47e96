package dev.lockstep.server.http;

import com.google.common.base.Ascii;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.server.service.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.Map;
import org.apache.james.mime4j.MimeException;
import org.apache.james.mime4j.MimeIOException;
import org.apache.james.mime4j.codec.DecodeMonitor;
import org.apache.james.mime4j.stream.EntityState;
import org.apache.james.mime4j.stream.MimeConfig;
import org.apache.james.mime4j.stream.MimeTokenStream;
import org.apache.james.mime4j.stream.NameValuePair;
import org.apache.james.mime4j.stream.RawField;
import org.apache.james.mime4j.stream.RawFieldParser;
import org.apache.james.mime4j.stream.RecursionMode;
import org.jspecify.annotations.Nullable;

/** Streams the parts of a {@code multipart/form-data} body. */
public final class MultipartReader {
  private static final int MAX_PART_COUNT = Math.toIntExact(Limits.MAX_OPERATIONS.getValue()) + 2;
  private static final int MAX_PART_HEADER_COUNT = 32;
  private static final int MAX_TOTAL_HEADER_BYTES = 8 << 20;

  /**
   * Strict parsing makes a body that ends before its closing boundary an error. The part count
   * leaves room for the commit part and one excess file, for which the handler names the limit.
   */
  private static final MimeConfig CONFIG =
      MimeConfig.custom()
          .setStrictParsing(true)
          .setMaxContentLen(-1)
          .setMaxLineLen(8192)
          .setMaxHeaderCount(MAX_PART_HEADER_COUNT)
          .setMaxPartCount(MAX_PART_COUNT)
          .setMaxTotalHeaderCount(MAX_PART_COUNT * MAX_PART_HEADER_COUNT)
          .setMaxTotalHeaderLen(MAX_TOTAL_HEADER_BYTES)
          .build();

  /** The headers of a part. {@code contentType} is empty if the part has none. */
  public record Part(String name, @Nullable String fileName, String contentType) {}

  /** Consumes one part. {@code content} is valid only during the call. */
  @FunctionalInterface
  public interface PartHandler {
    void handlePart(Part part, InputStream content) throws IOException;
  }

  private MultipartReader() {}

  public static void readParts(InputStream body, String contentType, PartHandler handler)
      throws IOException {
    MimeTokenStream stream = new MimeTokenStream(CONFIG, DecodeMonitor.STRICT, null);
    stream.parseHeadless(body, contentType);
    Map<String, String> headers = new HashMap<>();
    try {
      for (EntityState state = stream.getState();
          state != EntityState.T_END_OF_STREAM;
          state = stream.next()) {
        switch (state) {
          case T_START_BODYPART -> {
            headers.clear();
            stream.setRecursionMode(RecursionMode.M_FLAT);
          }
          case T_FIELD ->
              headers.put(stream.getField().getNameLowerCase(), stream.getField().getBody());
          case T_BODY -> handler.handlePart(describePart(headers), stream.getDecodedInputStream());
          default -> {}
        }
      }
    } catch (MimeException | MimeIOException e) {
      throw createMalformedError(e);
    }
  }

  public static LockstepException createMalformedError(Exception cause) {
    return new LockstepException(
        ErrorCode.INVALID_REQUEST, "malformed multipart body: " + cause.getMessage(), cause);
  }

  private static Part describePart(Map<String, String> headers) {
    Map<String, String> parameters = new HashMap<>();
    RawField disposition =
        new RawField("Content-Disposition", headers.getOrDefault("content-disposition", ""));
    for (NameValuePair pair : RawFieldParser.DEFAULT.parseRawBody(disposition).getParams()) {
      parameters.put(Ascii.toLowerCase(pair.getName()), pair.getValue());
    }
    String name = parameters.get("name");
    if (name == null) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "a multipart body needs a boundary, and each part needs a name in Content-Disposition");
    }
    return new Part(name, parameters.get("filename"), headers.getOrDefault("content-type", ""));
  }
}
