package dev.lockstep.storage.s3;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import dev.lockstep.storage.RequestSigner;
import dev.lockstep.storage.S3Config;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4FamilyHttpSigner;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignedRequest;
import software.amazon.awssdk.regions.PartitionMetadata;
import software.amazon.awssdk.regions.Region;

/**
 * Signs any request, with all of its headers, by the credentials of a configuration. Thread-safe.
 */
public final class S3RequestSigner implements RequestSigner {
  /**
   * Unlike S3, MinIO obeys unsigned headers, and two turn a PUT into an unconditional write: the
   * copy of any object, or the extraction of an archive. With these signed, neither can succeed.
   */
  private static final Map<String, String> COPY_GUARD_HEADERS =
      Map.of("x-amz-copy-source-if-match", "none", "x-amz-copy-source-if-none-match", "none");

  /** S3 refuses metadata on a part, and MinIO extracts none. */
  private static final String EXTRACTION_GUARD_HEADER = "x-amz-meta-snowball-auto-extract";

  /** Not every host below amazonaws.com is S3: a load balancer there may lead to MinIO. */
  private static final Pattern AMAZON_HOST =
      Pattern.compile(
          "(?i)(.+\\.)?s3(-fips)?(\\.dualstack)?(\\.[a-z]+(-[a-z]+)+-\\d+)?(\\.vpce)?\\.amazonaws\\.com(\\.cn)?");

  /** A store refuses a request whose signed date is further from its own clock. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(15);

  private final boolean isAmazon;
  private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
  private final AwsCredentialsProvider credentials;
  private final Supplier<Optional<Instant>> storeTime;

  /**
   * Creates a signer for the store of {@code config}.
   *
   * @param storeTime the time on the clock by which the store judges a signature's age, if known
   */
  public S3RequestSigner(S3Config config, Supplier<Optional<Instant>> storeTime) {
    this.isAmazon =
        config.endpoints().stream()
            .allMatch(
                endpoint -> AMAZON_HOST.matcher(String.valueOf(endpoint.getHost())).matches());
    this.storeTime = storeTime;
    this.credentials = S3Clients.createCredentialsProvider(config);
  }

  /** Returns the DNS suffix of {@code region}, such as {@code amazonaws.com}. */
  public static String getAmazonDomain(String region) {
    return PartitionMetadata.of(Region.of(region)).dnsSuffix();
  }

  @Override
  public Map<String, List<String>> signRequest(RequestSigner.Request request) {
    SdkHttpRequest head =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.fromValue(request.method()))
            .uri(request.uri())
            .headers(request.headers())
            .build();
    SdkHttpRequest guardedHead =
        head.method() == SdkHttpMethod.PUT && !isAmazon ? addGuardHeaders(head) : head;
    SignedRequest signed =
        signer.sign(
            builder ->
                builder
                    .identity(credentials.resolveCredentials())
                    .request(guardedHead)
                    .putProperty(HttpSigner.SIGNING_CLOCK, createSigningClock(request.expiryTime()))
                    .putProperty(AwsV4HttpSigner.REGION_NAME, request.region())
                    .putProperty(AwsV4FamilyHttpSigner.SERVICE_SIGNING_NAME, "s3")
                    .putProperty(AwsV4FamilyHttpSigner.PAYLOAD_SIGNING_ENABLED, false)
                    .putProperty(AwsV4FamilyHttpSigner.DOUBLE_URL_ENCODE, false)
                    .putProperty(AwsV4FamilyHttpSigner.NORMALIZE_PATH, false));
    // PyIceberg appends these to its own headers, so none may repeat one.
    return Maps.filterKeys(
        signed.request().headers(),
        name -> !Ascii.equalsIgnoreCase(name, "host") && head.firstMatchingHeader(name).isEmpty());
  }

  private static SdkHttpRequest addGuardHeaders(SdkHttpRequest put) {
    SdkHttpRequest.Builder guarded = put.toBuilder();
    COPY_GUARD_HEADERS.forEach(guarded::putHeader);
    if (!put.rawQueryParameters().keySet().containsAll(List.of("partNumber", "uploadId"))) {
      guarded.putHeader(EXTRACTION_GUARD_HEADER, "false");
    }
    return guarded.build();
  }

  /** A signature in headers has no expiry, so an earlier date shortens its life instead. */
  private Clock createSigningClock(@Nullable Instant expiryTime) {
    Instant signingTime =
        expiryTime == null
            ? storeTime.get().orElse(Instant.now())
            : expiryTime.minus(MAX_CLOCK_SKEW);
    return Clock.fixed(signingTime, ZoneOffset.UTC);
  }
}
