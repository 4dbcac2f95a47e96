package dev.lockstep.storeserver.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.base.Utf8;
import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import com.google.common.primitives.Ints;
import dev.lockstep.storeserver.request.S3Error.Code;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.server.Request;
import org.jspecify.annotations.Nullable;

/**
 * The head of a path-style S3 request.
 *
 * @param path decoded: {@code /bucket/key}
 * @param key empty for a request on the bucket
 */
public record S3Request(
    String method,
    String path,
    String bucket,
    String key,
    Map<String, String> query,
    HttpFields headers) {
  /** The URI encoding of S3 paths, which keeps slashes. */
  public static final Escaper PATH_ESCAPER = new PercentEscaper("-_.~/", false);

  private static final Pattern BUCKET_NAME = Pattern.compile("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]");
  private static final int MAX_KEY_BYTES = 1024;

  public static S3Request parse(Request request) {
    Map<String, String> query = new HashMap<>();
    String rawQuery = Strings.nullToEmpty(request.getHttpURI().getQuery());
    for (String parameter : Splitter.on('&').omitEmptyStrings().split(rawQuery)) {
      String[] parts = parameter.split("=", 2);
      query.put(decodeText(parts[0]), parts.length == 1 ? "" : decodeText(parts[1]));
    }
    return create(request.getMethod(), request.getHttpURI().getPath(), query, request.getHeaders());
  }

  /** Returns the object that the {@code x-amz-copy-source} header names. */
  public S3Request parseCopySource() {
    String source = Strings.nullToEmpty(findHeader("x-amz-copy-source"));
    return create("GET", source.startsWith("/") ? source : "/" + source, Map.of(), headers);
  }

  public @Nullable String findHeader(String name) {
    return headers.get(name);
  }

  /** Returns the empty string for an absent parameter. */
  public String getParameter(String name) {
    return query.getOrDefault(name, "");
  }

  /** Returns a non-negative integer parameter. */
  public int getIntParameter(String name, int defaultValue) {
    String text = query.get(name);
    Integer value = text == null ? Integer.valueOf(defaultValue) : Ints.tryParse(text);
    if (value == null || value < 0) {
      throw new S3Error(
          Code.INVALID_ARGUMENT, "%s='%s' is not a non-negative integer".formatted(name, text));
    }
    return value;
  }

  private static S3Request create(
      String method, String rawPath, Map<String, String> query, HttpFields headers) {
    // A plus sign means a space only in the query.
    String path = decodeText(rawPath.replace("+", "%2B"));
    String[] segments = path.split("/", 3);
    String bucket = segments.length > 1 ? segments[1] : "";
    String key = segments.length > 2 ? segments[2] : "";
    if (!BUCKET_NAME.matcher(bucket).matches()) {
      throw new S3Error(
          Code.INVALID_BUCKET_NAME,
          "'%s' is not a valid bucket name; use path-style addressing".formatted(bucket));
    }
    if (Utf8.encodedLength(key) > MAX_KEY_BYTES) {
      throw new S3Error(Code.KEY_TOO_LONG_ERROR, "the key exceeds " + MAX_KEY_BYTES + " bytes");
    }
    return new S3Request(method, path, bucket, key, query, headers);
  }

  private static String decodeText(String text) {
    try {
      return URLDecoder.decode(text, UTF_8);
    } catch (IllegalArgumentException e) {
      throw new S3Error(Code.INVALID_ARGUMENT, "the URI has a malformed percent escape");
    }
  }
}
