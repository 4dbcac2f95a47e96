package dev.lockstep.storeserver.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.escape.Escaper;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.net.PercentEscaper;
import dev.lockstep.storeserver.request.S3Error.Code;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.eclipse.jetty.http.HttpField;

/** Authenticates requests by the Signature Version 4 in their Authorization header. */
public final class SignatureVerifier {
  static final String PAYLOAD_HASH_HEADER = "x-amz-content-sha256";

  private static final Pattern AUTHORIZATION =
      Pattern.compile(
          SignatureChain.ALGORITHM
              + " +Credential=([^/]+)/(\\d{8}/[^/]*/s3/aws4_request)"
              + ", *SignedHeaders=([^,]+), *Signature=(\\w+)");
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);
  private static final Escaper QUERY_ESCAPER = new PercentEscaper("-_.~", false);
  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(15);
  private static final int MAX_CACHED_SCOPES = 64;

  private final String accessKeyId;
  private final InstantSource wallClock;
  private final LoadingCache<String, HashFunction> signersByScope;

  public SignatureVerifier(String accessKeyId, String secretAccessKey, InstantSource wallClock) {
    this.accessKeyId = accessKeyId;
    this.wallClock = wallClock;
    this.signersByScope =
        Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_SCOPES)
            .executor(Runnable::run)
            .build(scope -> deriveSigner(secretAccessKey, scope));
  }

  /** Verifies the request head. {@link Payload} verifies the body with the result. */
  public SignatureChain verifyRequest(S3Request request) {
    Matcher matcher =
        AUTHORIZATION.matcher(Strings.nullToEmpty(request.findHeader("authorization")));
    String timestamp = request.findHeader("x-amz-date");
    String payloadHash = request.findHeader(PAYLOAD_HASH_HEADER);
    if (!matcher.matches() || timestamp == null || payloadHash == null) {
      throw new S3Error(
          Code.ACCESS_DENIED,
          "the request needs Signature Version 4 headers: Authorization, x-amz-date and "
              + PAYLOAD_HASH_HEADER);
    }
    if (!accessKeyId.equals(matcher.group(1))) {
      throw new S3Error(Code.INVALID_ACCESS_KEY_ID, "the access key id is unknown");
    }
    checkTimestamp(timestamp);
    String scope = requireNonNull(matcher.group(2));
    String signedHeaders = requireNonNull(matcher.group(3));
    String canonicalRequest =
        String.join(
            "\n",
            request.method(),
            S3Request.PATH_ESCAPER.escape(request.path()),
            canonicalizeQuery(request.query()),
            canonicalizeHeaders(request, Splitter.on(';').splitToList(signedHeaders)),
            signedHeaders,
            payloadHash);
    SignatureChain chain = new SignatureChain(signersByScope.get(scope), timestamp, scope);
    chain.verifyRequest(canonicalRequest, requireNonNull(matcher.group(4)));
    return chain;
  }

  private void checkTimestamp(String timestamp) {
    Instant requestTime;
    try {
      requestTime = TIMESTAMP_FORMAT.parse(timestamp, Instant::from);
    } catch (DateTimeParseException e) {
      throw new S3Error(Code.ACCESS_DENIED, "x-amz-date='%s' is malformed".formatted(timestamp));
    }
    Instant now = wallClock.instant();
    if (Duration.between(requestTime, now).abs().compareTo(MAX_CLOCK_SKEW) > 0) {
      throw new S3Error(
          Code.REQUEST_TIME_TOO_SKEWED,
          "x-amz-date=%s is too far from the server time %s".formatted(timestamp, now));
    }
  }

  private static String canonicalizeQuery(Map<String, String> query) {
    Map<String, String> sorted = new TreeMap<>();
    query.forEach(
        (name, value) -> sorted.put(QUERY_ESCAPER.escape(name), QUERY_ESCAPER.escape(value)));
    return sorted.entrySet().stream()
        .map(entry -> entry.getKey() + "=" + entry.getValue())
        .collect(Collectors.joining("&"));
  }

  private static String canonicalizeHeaders(S3Request request, List<String> signedNames) {
    for (HttpField header : request.headers()) {
      String name = header.getLowerCaseName();
      // An unsigned header such as x-amz-copy-source would change what a signed request does.
      if (name.startsWith("x-amz-")
          && !name.equals(PAYLOAD_HASH_HEADER)
          && !signedNames.contains(name)) {
        throw new S3Error(Code.ACCESS_DENIED, "header %s is not signed".formatted(name));
      }
    }
    StringBuilder text = new StringBuilder();
    for (String name : signedNames) {
      String values = String.join(",", request.headers().getValuesList(name));
      text.append(name).append(':');
      text.append(CharMatcher.whitespace().trimAndCollapseFrom(values, ' ')).append('\n');
    }
    return text.toString();
  }

  private static HashFunction deriveSigner(String secretAccessKey, String scope) {
    byte[] key = ("AWS4" + secretAccessKey).getBytes(UTF_8);
    for (String part : Splitter.on('/').split(scope)) {
      key = Hashing.hmacSha256(key).hashString(part, UTF_8).asBytes();
    }
    return Hashing.hmacSha256(key);
  }
}
