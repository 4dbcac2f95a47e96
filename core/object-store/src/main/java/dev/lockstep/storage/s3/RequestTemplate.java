package dev.lockstep.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.AwsSessionCredentialsIdentity;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Signs conditional PUTs or GETs with the URL, region, clock offset and headers of one that the SDK
 * has sent. Thread-safe.
 */
final class RequestTemplate {
  private static final String ALGORITHM = "AWS4-HMAC-SHA256";
  private static final Pattern SCOPE =
      Pattern.compile(ALGORITHM + " Credential=.*/\\d{8}(/[^/]+/s3/aws4_request),");
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);
  private static final String DATE_HEADER = "x-amz-date";
  private static final String PAYLOAD_HASH_HEADER = "x-amz-content-sha256";
  private static final String UNSIGNED_PAYLOAD = "UNSIGNED-PAYLOAD";
  private static final List<String> COPIED_HEADERS =
      List.of(
          "host",
          "content-type",
          "if-none-match",
          "x-amz-server-side-encryption",
          "x-amz-server-side-encryption-aws-kms-key-id");

  /** The part of a signature that is constant for one second. */
  private record Signer(
      long epochSecond,
      AwsCredentialsIdentity credentials,
      String timestamp,
      String scope,
      HashFunction hmac) {}

  private final SdkHttpMethod method;
  private final URI url;
  private final String pathPrefix;
  private final String scopeSuffix;
  private final String authorization;
  private final String userAgent;
  private final Duration clockOffset;
  private final boolean signsPayload;
  private final boolean sendsMd5;
  private final SortedMap<String, String> copiedHeaders = new TreeMap<>();
  private volatile @Nullable Signer lastSigner;

  private RequestTemplate(
      SdkHttpRequest request,
      String pathPrefix,
      String scopeSuffix,
      Instant sendTime,
      boolean isBundledStore) {
    this.method = request.method();
    this.url = request.getUri();
    this.pathPrefix = pathPrefix;
    this.scopeSuffix = scopeSuffix;
    this.authorization = request.firstMatchingHeader("authorization").orElseThrow();
    this.userAgent = normalizeValue(request.firstMatchingHeader("user-agent").orElse(""));
    this.clockOffset =
        Duration.between(
            sendTime,
            TIMESTAMP_FORMAT.parse(
                request.firstMatchingHeader(DATE_HEADER).orElseThrow(), Instant::from));
    this.signsPayload = !request.matchingHeaders(PAYLOAD_HASH_HEADER).contains(UNSIGNED_PAYLOAD);
    // The bundled store verifies the SHA-256. Object Lock on other stores requires an MD5 as well.
    this.sendsMd5 = !signsPayload || !isBundledStore;
    for (String name : COPIED_HEADERS) {
      request
          .firstMatchingHeader(name)
          .ifPresent(value -> copiedHeaders.put(name, normalizeValue(value)));
    }
  }

  /**
   * Returns empty unless {@code request}, which stored or read {@code key}, has a Signature Version
   * 4.
   *
   * @param sendTime the local time at which it was signed
   */
  static Optional<RequestTemplate> fromRequest(
      SdkHttpRequest request, String key, Instant sendTime, boolean isBundledStore) {
    Matcher scope = SCOPE.matcher(request.firstMatchingHeader("authorization").orElse(""));
    String path = request.encodedPath();
    String encodedKey = SdkHttpUtils.urlEncodeIgnoreSlashes(key);
    if (!scope.lookingAt() || !path.endsWith(encodedKey) || request.numRawQueryParameters() > 0) {
      return Optional.empty();
    }
    String pathPrefix = path.substring(0, path.length() - encodedKey.length());
    return Optional.of(
        new RequestTemplate(
            request, pathPrefix, requireNonNull(scope.group(1)), sendTime, isBundledStore));
  }

  boolean wasSignedWith(AwsCredentialsIdentity credentials) {
    return authorization.contains("Credential=" + credentials.accessKeyId() + "/");
  }

  SdkHttpMethod getMethod() {
    return method;
  }

  /** Returns a URL on the server that receives the requests. */
  URI getUrl() {
    return url;
  }

  /** Returns the request line and headers. The names of {@code extraHeaders} are in lowercase. */
  byte[] encodeHead(
      String key,
      PutContent content,
      Map<String, String> extraHeaders,
      AwsCredentialsIdentity credentials,
      Instant now) {
    Signer signer = getSigner(credentials, now.plus(clockOffset));
    String payloadHash = signsPayload ? content.getSha256() : UNSIGNED_PAYLOAD;
    SortedMap<String, String> headers = new TreeMap<>(copiedHeaders);
    headers.putAll(extraHeaders);
    headers.put(PAYLOAD_HASH_HEADER, payloadHash);
    headers.put(DATE_HEADER, signer.timestamp);
    if (method == SdkHttpMethod.PUT) {
      headers.put("content-length", Integer.toString(content.getBytes().length));
      if (sendsMd5) {
        headers.put("content-md5", content.getMd5());
      }
    }
    if (credentials instanceof AwsSessionCredentialsIdentity session) {
      headers.put("x-amz-security-token", normalizeValue(session.sessionToken()));
    }

    String path = pathPrefix + SdkHttpUtils.urlEncodeIgnoreSlashes(key);
    String signedNames = String.join(";", headers.keySet());
    StringBuilder head = new StringBuilder(1024).append(method + " " + path + " HTTP/1.1\r\n");
    StringBuilder canonicalRequest = new StringBuilder(1024).append(method + "\n" + path + "\n\n");
    headers.forEach(
        (name, value) -> {
          head.append(name).append(": ").append(value).append("\r\n");
          canonicalRequest.append(name).append(':').append(value).append('\n');
        });
    canonicalRequest.append('\n').append(signedNames).append('\n').append(payloadHash);
    String requestHash = Hashing.sha256().hashString(canonicalRequest, UTF_8).toString();
    String signedText = String.join("\n", ALGORITHM, signer.timestamp, signer.scope, requestHash);
    return head.append("authorization: " + ALGORITHM + " Credential=")
        .append(normalizeValue(credentials.accessKeyId()))
        .append('/')
        .append(signer.scope)
        .append(", SignedHeaders=")
        .append(signedNames)
        .append(", Signature=")
        .append(signer.hmac.hashString(signedText, UTF_8))
        .append("\r\nuser-agent: ")
        .append(userAgent)
        .append("\r\n\r\n")
        .toString()
        .getBytes(UTF_8);
  }

  private Signer getSigner(AwsCredentialsIdentity credentials, Instant time) {
    Signer signer = lastSigner;
    if (signer == null
        || signer.epochSecond != time.getEpochSecond()
        || !signer.credentials.equals(credentials)) {
      String timestamp = TIMESTAMP_FORMAT.format(time);
      String scope = timestamp.substring(0, timestamp.indexOf('T')) + scopeSuffix;
      HashFunction hmac =
          Hashing.hmacSha256(("AWS4" + credentials.secretAccessKey()).getBytes(UTF_8));
      for (String part : Splitter.on('/').split(scope)) {
        hmac = Hashing.hmacSha256(hmac.hashString(part, UTF_8).asBytes());
      }
      signer = new Signer(time.getEpochSecond(), credentials, timestamp, scope, hmac);
      lastSigner = signer;
    }
    return signer;
  }

  /** Returns the form that is signed, which also has no line break that could end the header. */
  private static String normalizeValue(String value) {
    return CharMatcher.whitespace().trimAndCollapseFrom(value, ' ');
  }
}
