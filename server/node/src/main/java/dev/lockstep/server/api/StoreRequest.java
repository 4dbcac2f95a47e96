package dev.lockstep.server.api;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.server.Backends;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.server.json.Json;
import dev.lockstep.server.json.JsonReader;
import dev.lockstep.storage.RequestSigner;
import dev.lockstep.storage.s3.S3RequestSigner;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A request on one object of the warehouse, which a client wants signed. Its JSON is that of
 * Iceberg's remote signing. None can list, copy, overwrite or delete an object; the caller
 * authorizes the key.
 */
public final class StoreRequest {
  private static final Set<String> READS = Set.of("GET", "HEAD");
  private static final Set<String> CONDITIONAL_WRITES = Set.of("PUT", "POST uploadId=<value>");
  private static final Set<String> MULTIPART_STEPS =
      Set.of(
          "POST uploads",
          "POST uploads=",
          "PUT partNumber=<value> uploadId=<value>",
          "DELETE uploadId=<value>");

  /** S3 refuses an unsigned {@code x-amz-} header, so no other one has an effect. */
  private static final Set<String> SIGNED_HEADERS =
      Set.of(
          "content-md5",
          "if-none-match",
          "x-amz-checksum-mode",
          "x-amz-te",
          "x-amz-server-side-encryption",
          "x-amz-server-side-encryption-aws-kms-key-id");

  /** A store may ignore a parameter without a valid value, and so replace or delete the object. */
  private static final Pattern PARAMETER_VALUE =
      Pattern.compile("(?<=partNumber)=[1-9]\\d{0,4}$|(?<=uploadId)=(?:[\\w.~-]|%2[BF]|%3D)++$");

  private static final Pattern REGION = Pattern.compile("[\\w-]{1,64}");

  /** Has no spelling that a gateway could normalize to another key. */
  private static final Pattern KEY = Pattern.compile("(?:\\w[\\w.-]*+/){1,8}\\w[\\w.-]*+");

  /** Below the 30 s within which a revocation ends a token's access. */
  private static final Duration READ_SIGNATURE_LIFETIME = Duration.ofSeconds(25);

  private final Backends backends;
  private final RequestSigner.Request request;
  private final String operation;
  private final String key;

  StoreRequest(Backends backends, RequestSigner.Request request) {
    this.backends = backends;
    this.request = request;
    checkAllowed(REGION.matcher(request.region()).matches(), "its region is malformed");
    this.key = parseKey(backends, request);
    this.operation = formatOperation(request);
    if (CONDITIONAL_WRITES.contains(operation)) {
      checkAllowed(
          List.of("*").equals(request.headers().get("if-none-match")),
          "a write needs the header 'If-None-Match: *'");
    } else {
      checkAllowed(
          isRead() || MULTIPART_STEPS.contains(operation),
          "it neither reads nor creates an object");
    }
    checkEncryption();
  }

  /**
   * Reads the body of {@code exchange}. Throws {@code PERMISSION_DENIED} if no client may send it.
   */
  static StoreRequest parseBody(Exchange exchange, Backends backends) {
    return new StoreRequest(backends, exchange.parseBody(StoreRequest::readRequest));
  }

  /** Like {@link #parseBody}, but throws {@code writeRefusal} for any request other than a read. */
  public static StoreRequest parseRead(
      Exchange exchange, Backends backends, Supplier<LockstepException> writeRefusal) {
    RequestSigner.Request request = exchange.parseBody(StoreRequest::readRequest);
    if (!READS.contains(request.method())) {
      throw writeRefusal.get();
    }
    return new StoreRequest(backends, request);
  }

  /** Returns the object's key, relative to the warehouse. */
  public String getKey() {
    return key;
  }

  private boolean isRead() {
    return READS.contains(operation);
  }

  /**
   * Responds with the signature. That of a read is valid for any range, and for {@link
   * #READ_SIGNATURE_LIFETIME}. That of a write, which reveals and commits nothing, lasts 15
   * minutes.
   */
  public void sendSignature(Exchange exchange) throws IOException {
    Map<String, List<String>> headers =
        backends
            .storeSigner()
            .signRequest(
                new RequestSigner.Request(
                    request.method(),
                    request.uri(),
                    request.region(),
                    Maps.filterKeys(request.headers(), SIGNED_HEADERS::contains),
                    isRead() ? computeReadExpiryTime() : null));
    exchange.setHeader("Cache-Control", "no-cache");
    exchange.sendJson(
        Json.createObject().put("uri", request.uri().toString()).putPOJO("headers", headers));
  }

  private Instant computeReadExpiryTime() {
    Instant storeTime = backends.store().estimateServerTime().orElse(Instant.now());
    return storeTime.plus(READ_SIGNATURE_LIFETIME);
  }

  public static void checkAllowed(boolean isAllowed, String reason) {
    if (!isAllowed) {
      throw new LockstepException(
          ErrorCode.PERMISSION_DENIED, "cannot sign the store request: " + reason);
    }
  }

  /** The owner of another KMS key could make a committed file unreadable. */
  private void checkEncryption() {
    String kmsKeyId = backends.storeKmsKeyId();
    List<String> algorithm = request.headers().get("x-amz-server-side-encryption");
    List<String> keyIds = request.headers().get("x-amz-server-side-encryption-aws-kms-key-id");
    checkAllowed(
        (algorithm == null && keyIds == null)
            || (kmsKeyId != null && List.of(kmsKeyId).equals(keyIds)),
        "its encryption differs from store-kms-key-id");
  }

  /** As in the signature, only {@code &} separates parameters. A store ignores an unknown one. */
  private static String formatOperation(RequestSigner.Request request) {
    return Splitter.on('&')
        .omitEmptyStrings()
        .splitToStream(Strings.nullToEmpty(request.uri().getRawQuery()))
        .map(parameter -> " " + PARAMETER_VALUE.matcher(parameter).replaceFirst("=<value>"))
        .sorted()
        .collect(Collectors.joining("", request.method(), ""));
  }

  private static String parseKey(Backends backends, RequestSigner.Request request) {
    String url = normalizeUrl(request.uri());
    List<String> prefixes =
        listBucketUrls(backends, request.region()).stream()
            .map(bucketUrl -> bucketUrl + "/" + backends.store().getLocation().prefix())
            .toList();
    String key =
        prefixes.stream()
            .filter(url::startsWith)
            .map(prefix -> url.substring(prefix.length()))
            .findFirst()
            .orElse("");
    checkAllowed(KEY.matcher(key).matches(), "its uri is no object under " + prefixes);
    return key;
  }

  /** A host can name a bucket, so any other host could redirect the node's credentials. */
  private static List<String> listBucketUrls(Backends backends, String region) {
    String bucket = backends.store().getLocation().bucket();
    if (!backends.storeEndpoints().isEmpty()) {
      return Lists.transform(
          backends.storeEndpoints(),
          endpoint -> CharMatcher.is('/').trimTrailingFrom(normalizeUrl(endpoint)) + "/" + bucket);
    }
    String domain = S3RequestSigner.getAmazonDomain(backends.storeRegion());
    // The region "s3" would name the bucket BUCKET.s3.
    checkAllowed(region.matches("[a-z]+(-[a-z]+)+-\\d+|aws-global"), "its region is not Amazon's");
    return Stream.of("s3." + domain, "s3." + region + "." + domain)
        .flatMap(
            host -> Stream.of("https://" + bucket + "." + host, "https://" + host + "/" + bucket))
        .toList();
  }

  /** Returns the URL with a decoded path, and without a query or a default port. */
  private static String normalizeUrl(URI uri) {
    int defaultPort = "https".equals(uri.getScheme()) ? 443 : 80;
    String port = uri.getPort() < 0 || uri.getPort() == defaultPort ? "" : ":" + uri.getPort();
    return Ascii.toLowerCase(uri.getScheme() + "://" + uri.getHost()) + port + uri.getPath();
  }

  private static RequestSigner.Request readRequest(JsonReader reader) throws IOException {
    Map<String, String> fields = new HashMap<>();
    Map<String, List<String>> headers = new HashMap<>();
    reader.readObject(
        name -> {
          switch (name) {
            case "method", "uri", "region" -> fields.put(name, reader.readString());
            case "headers" ->
                reader.readObject(header -> headers.put(header, reader.readStrings()));
            default -> reader.getParser().skipChildren();
          }
        });
    String method = reader.requireField(fields.get("method"), "method");
    if (!method.matches("[A-Z]+")) {
      throw reader.createError("has a malformed method");
    }
    try {
      return new RequestSigner.Request(
          method,
          new URI(reader.requireField(fields.get("uri"), "uri")),
          reader.requireField(fields.get("region"), "region"),
          headers);
    } catch (URISyntaxException e) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST, "uri is malformed: " + e.getReason(), e);
    }
  }
}
