package dev.lockstep.storeserver;

import static dev.lockstep.storeserver.TestData.createContent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The AWS SDK with its default settings, which include signed aws-chunked bodies. */
class S3CompatibilityTest {
  private static final String BUCKET = "bucket";
  private static final byte[] CONTENT = createContent(300_000, 1);

  private TestCluster cluster;
  private S3Client client;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
    client = SdkClients.createBuilder(cluster.getUrls().getFirst()).build();
  }

  @AfterEach
  void stopServer() {
    client.close();
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"CRC32", "CRC32_C", "SHA1", "SHA256"})
  void decodesChunkedBodiesWithTrailingChecksums(ChecksumAlgorithm algorithm) {
    putObject(createPut("a").checksumAlgorithm(algorithm));

    assertThat(getObject("a")).isEqualTo(CONTENT);
  }

  @ParameterizedTest
  @CsvSource({
    "bytes=299992-9223372036854775806, 299992",
    "bytes=299992-9223372036854775807, 299992",
    "Bytes=0000000000000000000299992-99999999999999999999999, 299992",
    "bytes=-8, 299992",
    "bytes=-99999999999999999999999, 0"
  })
  void honorsARangeOfAnyMagnitude(String range, int expectedOffset) {
    putObject(createPut("a"));

    var response = client.getObjectAsBytes(get -> get.bucket(BUCKET).key("a").range(range));

    assertThat(response.response().contentRange())
        .isEqualTo("bytes %d-299999/300000", expectedOffset);
    assertThat(response.asByteArray())
        .isEqualTo(Arrays.copyOfRange(CONTENT, expectedOffset, CONTENT.length));
  }

  @Test
  void storesNothingIfAChecksumIsWrong() {
    assertFailsWith("BadDigest", () -> putObject(createPut("a").checksumCRC32("AAAAAA==")));
    assertFailsWith(
        "BadDigest", () -> putObject(createPut("a").contentMD5("1B2M2Y8AsgTpgAmY7PhCfg==")));
    assertFailsWith("NoSuchKey", () -> getObject("a"));
  }

  @Test
  void verifiesCrc64Nvme() {
    // The check value of CRC-64/NVME, 0xae8b14860a799888.
    PutObjectRequest request = createPut("a").checksumCRC64NVME("rosUhgp5mIg=").build();

    assertFailsWith(
        "BadDigest", () -> client.putObject(request, RequestBody.fromString("12345678")));
    client.putObject(request, RequestBody.fromString("123456789"));
    assertThat(getObject("a")).asString().isEqualTo("123456789");
  }

  @Test
  void overwritesOnlyIfTheEtagMatches() {
    String etag = putObject(createPut("a"));

    assertFailsWith("PreconditionFailed", () -> putObject(createPut("a").ifMatch("\"other\"")));
    client.putObject(createPut("a").ifMatch(etag).build(), RequestBody.empty());
    assertThat(getObject("a")).isEmpty();
  }

  @Test
  void copiesContentAndMetadata() {
    putObject(createPut("a b").contentType("Text/Plain").metadata(Map.of("origin", "x  y")));
    client.copyObject(
        copy ->
            copy.sourceBucket(BUCKET)
                .sourceKey("a b")
                .destinationBucket(BUCKET)
                .destinationKey("c"));

    var head = client.headObject(request -> request.bucket(BUCKET).key("c"));
    assertThat(head.contentType()).isEqualTo("Text/Plain");
    assertThat(head.metadata()).isEqualTo(Map.of("origin", "x  y"));
    assertThat(getObject("c")).isEqualTo(CONTENT);
  }

  @Test
  void pagesThroughKeysAndCommonPrefixes() {
    for (String key : List.of("d/", "d/a", "d/b/1", "d/b//2", "d/c", "d/e/../1", "e")) {
      putObject(createPut(key));
    }

    var pages =
        client.listObjectsV2Paginator(
            request -> request.bucket(BUCKET).prefix("d/").delimiter("/").maxKeys(1));
    assertThat(pages.contents()).extracting(S3Object::key).containsExactly("d/", "d/a", "d/c");
    assertThat(pages.commonPrefixes())
        .extracting(CommonPrefix::prefix)
        .containsExactly("d/b/", "d/e/");
  }

  @Test
  void pagesThroughMultipartUploads() {
    for (String key : List.of("a", "a", "ab")) {
      client.createMultipartUpload(request -> request.bucket(BUCKET).key(key));
    }

    assertThat(
            client
                .listMultipartUploadsPaginator(list -> list.bucket(BUCKET).maxUploads(1))
                .uploads())
        .extracting(upload -> upload.key())
        .containsExactly("a", "a", "ab");
  }

  @Test
  void validatesPartsBeforeCompletingAnUpload() {
    String uploadId =
        client.createMultipartUpload(request -> request.bucket(BUCKET).key("a")).uploadId();
    CompletedPart first = uploadPart(uploadId, 1);
    CompletedPart second = uploadPart(uploadId, 2);

    assertFailsWith("EntityTooSmall", () -> completeUpload(uploadId, first, second));
    assertFailsWith("InvalidPartOrder", () -> completeUpload(uploadId, second, first));
    assertFailsWith(
        "InvalidPart", () -> completeUpload(uploadId, first.copy(part -> part.eTag("other"))));
    completeUpload(uploadId, second);
    assertThat(getObject("a")).isEqualTo(CONTENT);
    assertFailsWith("NoSuchUpload", () -> uploadPart(uploadId, 3));
  }

  @Test
  void refusesUnsupportedSubresourcesWithoutTouchingTheObject() {
    putObject(createPut("a"));

    assertFailsWith(
        "NotImplemented", () -> client.deleteObjectTagging(tags -> tags.bucket(BUCKET).key("a")));
    assertThat(getObject("a")).isEqualTo(CONTENT);
  }

  @Test
  void refusesWrongOrMissingCredentials() {
    Map<String, AwsCredentialsProvider> providersByExpectedCode =
        Map.of(
            "AccessDenied", AnonymousCredentialsProvider.create(),
            "InvalidAccessKeyId", () -> AwsBasicCredentials.create("other", "test-secret"),
            "SignatureDoesNotMatch", () -> AwsBasicCredentials.create("test-key", "other"));
    providersByExpectedCode.forEach(
        (code, provider) ->
            assertFailsWith(
                code,
                () ->
                    putObject(
                        createPut("a")
                            .overrideConfiguration(
                                config -> config.credentialsProvider(provider)))));
    assertFailsWith("NoSuchKey", () -> getObject("a"));
  }

  private static PutObjectRequest.Builder createPut(String key) {
    return PutObjectRequest.builder().bucket(BUCKET).key(key);
  }

  private String putObject(PutObjectRequest.Builder request) {
    return client.putObject(request.build(), RequestBody.fromBytes(CONTENT)).eTag();
  }

  private byte[] getObject(String key) {
    return client.getObjectAsBytes(request -> request.bucket(BUCKET).key(key)).asByteArray();
  }

  private CompletedPart uploadPart(String uploadId, int partNumber) {
    String etag =
        client
            .uploadPart(
                part -> part.bucket(BUCKET).key("a").uploadId(uploadId).partNumber(partNumber),
                RequestBody.fromBytes(CONTENT))
            .eTag();
    return CompletedPart.builder().partNumber(partNumber).eTag(etag).build();
  }

  private void completeUpload(String uploadId, CompletedPart... parts) {
    client.completeMultipartUpload(
        request ->
            request
                .bucket(BUCKET)
                .key("a")
                .uploadId(uploadId)
                .multipartUpload(upload -> upload.parts(parts)));
  }

  private static void assertFailsWith(String expectedCode, ThrowingCallable request) {
    assertThatThrownBy(request)
        .isInstanceOfSatisfying(
            S3Exception.class,
            error -> assertThat(error.awsErrorDetails().errorCode()).isEqualTo(expectedCode));
  }
}
