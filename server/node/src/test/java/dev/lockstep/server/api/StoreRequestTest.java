package dev.lockstep.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.server.Backends;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.RequestSigner;
import dev.lockstep.storage.StoreLocation;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StoreRequestTest {
  private static final ObjectStore STORE =
      new ForwardingObjectStore(new InMemoryObjectStore()) {
        @Override
        public StoreLocation getLocation() {
          return StoreLocation.parse("s3://bucket/my lake");
        }
      };
  private static final List<URI> ENDPOINTS = List.of(URI.create("http://store.invalid:80/"));
  private static final String OBJECT_URL = "http://store.invalid/bucket/my%20lake/data/a.pack";
  private static final Map<String, List<String>> CONDITION = Map.of("If-None-Match", List.of("*"));

  @ParameterizedTest
  @CsvSource({
    "GET,''",
    "HEAD,''",
    "PUT,''",
    "POST,?uploads",
    "PUT,?uploadId=a&partNumber=1",
    "POST,?uploadId=a",
    "DELETE,?uploadId=a"
  })
  void acceptsOperation(String method, String query) {
    assertThat(parseRequest(ENDPOINTS, method, OBJECT_URL + query, "us-east-1", CONDITION).getKey())
        .isEqualTo("data/a.pack");
  }

  @ParameterizedTest
  @CsvSource({
    "PUT,''",
    "POST,?uploadId=a",
    "DELETE,''",
    "PUT,?acl",
    "GET,?versionId=1",
    "POST,?uploads;restore",
    "PUT,?uploadId=&partNumber=",
    "PUT,?;partNumber=1&;uploadId=a",
    "PUT,?partNumber=1;uploadId=a",
    "PUT,?partNumber=_&uploadId=a",
    "DELETE,?;uploadId=a",
    "DELETE,?uploadId=",
    "DELETE,?uploadId"
  })
  void refusesOperation(String method, String query) {
    assertDenied(() -> parseRequest(ENDPOINTS, method, OBJECT_URL + query, "us-east-1", Map.of()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "http://other.store.invalid/bucket/my%20lake/data/a",
            "http://store.invalid:81/bucket/my%20lake/data/a",
            "http://store.invalid/bucket2/my%20lake/data/a",
        "http://store.invalid/bucket/my%20lake2/data/a",
            "http://store.invalid/bucket/my%20lake/data/%2E%2E/a",
            "http://store.invalid/bucket/my%20lake/data//a",
        "http://store.invalid/bucket/my%20lake/data/", "http://store.invalid/bucket", "mailto:a"
      })
  void refusesOtherLocation(String url) {
    assertDenied(() -> parseRequest(ENDPOINTS, "GET", url, "us-east-1", Map.of()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "bucket.s3.eu-west-1.amazonaws.com",
        "bucket.s3.amazonaws.com",
        "s3.eu-west-1.amazonaws.com/bucket"
      })
  void acceptsAmazonAddress(String address) {
    assertThat(
            parseRequest(
                    List.of(),
                    "GET",
                    "https://" + address + "/my%20lake/data/a",
                    "eu-west-1",
                    Map.of())
                .getKey())
        .isEqualTo("data/a");
  }

  @ParameterizedTest
  @CsvSource({
    "other.s3.amazonaws.com/bucket,eu-west-1",
    "bucket.s3.s3.amazonaws.com,s3",
    "bucket.s3.s3-us-west-2.amazonaws.com,s3-us-west-2"
  })
  void refusesAmazonAddressOfOtherBucket(String address, String region) {
    assertDenied(
        () ->
            parseRequest(
                List.of(), "GET", "https://" + address + "/my%20lake/data/a", region, Map.of()));
  }

  @Test
  void refusesOtherEncryptionKey() {
    assertDenied(
        () ->
            parseRequest(
                ENDPOINTS,
                "POST",
                OBJECT_URL + "?uploads",
                "us-east-1",
                Map.of("x-amz-server-side-encryption-aws-kms-key-id", List.of("other"))));
  }

  private static StoreRequest parseRequest(
      List<URI> endpoints,
      String method,
      String url,
      String region,
      Map<String, List<String>> headers) {
    return new StoreRequest(
        new Backends(new InMemoryCatalog(), STORE, endpoints, "us-east-1"),
        new RequestSigner.Request(method, URI.create(url), region, headers));
  }

  private static void assertDenied(ThrowingCallable call) {
    assertThatThrownBy(call).hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED);
  }
}
