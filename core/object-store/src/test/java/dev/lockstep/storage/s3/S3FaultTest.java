package dev.lockstep.storage.s3;

import static dev.lockstep.storage.s3.ScriptedServer.failWith;
import static dev.lockstep.storage.s3.ScriptedServer.respondWith;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storage.ConditionalPutProbe;
import dev.lockstep.storage.DeleteFailure;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.S3Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Responses that a healthy server does not give on demand. */
class S3FaultTest {
  private static final byte[] CONTENT = "content".getBytes(UTF_8);
  private static final HttpHandler OK = respondWith(200, "");
  private static final HttpHandler OBJECT = respondWith(200, "content");
  private static final HttpHandler LOST_RESPONSE = HttpExchange::close;
  private static final HttpHandler UPLOAD =
      respondWith(200, "<Result><UploadId>u</UploadId></Result>");
  private static final HttpHandler COMPLETED = respondWith(200, "<Result><ETag>e</ETag></Result>");
  private static final HttpHandler CUT_AFTER_HEADERS =
      exchange -> {
        exchange.sendResponseHeaders(200, 100);
        exchange.getResponseBody().flush();
        throw new IOException("injected disconnect");
      };

  private final CountDownLatch testFinished = new CountDownLatch(1);
  private ScriptedServer server;
  private ObjectStore store;

  @AfterEach
  void stopServer() {
    testFinished.countDown();
    store.close();
    server.close();
  }

  @Test
  void treatsPreconditionFailureForItsOwnRetriedWriteAsSuccess() throws IOException {
    startServer(LOST_RESPONSE, failWith(412, "PreconditionFailed"), OBJECT);

    store.putIfAbsent("a", CONTENT);

    assertThat(server.getMethods()).startsWith("PUT", "PUT").endsWith("GET");
  }

  @Test
  void failsADownloadWhoseObjectIsReplacedBetweenRanges(@TempDir Path directory)
      throws IOException {
    int length = ObjectReader.DOWNLOAD_CHUNK_BYTES + 1;
    startServer(respondWithVersion("old", length), respondWithVersion("new", length));
    Path target = directory.resolve("copy");

    assertThatThrownBy(() -> store.downloadRange("a", 0, length, target))
        .hasMessageContaining("was replaced");
    assertThat(target).doesNotExist();
    store.downloadRange("a", 0, length, target);
    assertThat(target).hasSize(length);
  }

  private static HttpHandler respondWithVersion(String etag, int length) {
    return exchange -> {
      exchange.getResponseHeaders().add("ETag", etag);
      respondWith(200, "x".repeat(length)).handle(exchange);
    };
  }

  @Test
  void writesAgainAfterConflictBecauseTheObjectMayNotExist() throws IOException {
    startServer(failWith(409, "ConditionalRequestConflict"), OK);

    store.putIfAbsent("a", CONTENT);

    assertThat(server.getMethods()).startsWith("PUT", "PUT").containsOnly("PUT");
  }

  @Test
  void startsNewMultipartUploadAfterConflict() throws IOException {
    HttpHandler conflict = failWith(409, "ConditionalRequestConflict");
    startServer(UPLOAD, OK, OK, conflict, OK, UPLOAD, OK, OK, COMPLETED);

    store.putIfAbsent("a", new byte[41 << 20]);

    assertThat(String.join(" ", server.getMethods()))
        .isEqualTo("POST PUT PUT POST DELETE POST PUT PUT POST");
  }

  @Test
  void repeatsMultipartRequestsWhoseResponsesAreEmptyOrCut() throws IOException {
    startServer(OK, UPLOAD, OK, OK, OK, CUT_AFTER_HEADERS, COMPLETED);

    store.putIfAbsent("a", new byte[41 << 20]);

    assertThat(String.join(" ", server.getMethods())).isEqualTo("POST POST PUT PUT POST POST POST");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " ", "<Result/>", "<Error><Code>NoSuchUpload</Code></Error>"})
  void doesNotTakeTheStatusOfACompletionAsProof(String body) throws IOException {
    startServer(UPLOAD, OK, OK, respondWith(200, body), failWith(404, "NoSuchUpload"));

    assertThatThrownBy(() -> store.putIfAbsent("a", new byte[41 << 20]))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
  }

  @Test
  void doesNotTakeAnEmptyResponseForAnEmptyListing() throws IOException {
    startServer(OK);

    assertThatThrownBy(() -> store.listObjects("", null))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
  }

  @Test
  void hedgesARequestThatGetsNoResponse() throws IOException {
    startServer(_ -> Uninterruptibles.awaitUninterruptibly(testFinished), OBJECT);

    assertThat(store.getObject("a")).isEqualTo(CONTENT);
    assertThat(server.getMethods()).hasSize(2);
  }

  @Test
  void retriesABodyThatEndsEarly() throws IOException {
    HttpHandler truncatedBody =
        exchange -> {
          exchange.sendResponseHeaders(200, CONTENT.length);
          exchange.getResponseBody().write(CONTENT, 0, 3);
          exchange.getResponseBody().flush();
          throw new IOException("injected disconnect");
        };
    startServer(truncatedBody, OBJECT);

    assertThat(store.getObject("a")).isEqualTo(CONTENT);
  }

  @Test
  void selectsTheRangeItselfIfTheServerIgnoresIt() throws IOException {
    startServer(OBJECT);

    assertThat(store.getRange("a", 3, 3)).asString(UTF_8).isEqualTo("ten");
    assertThat(store.getSuffix("a", 4).bytes()).asString(UTF_8).isEqualTo("tent");
  }

  @Test
  void reportsUnavailableWhenThrottlingOutlastsTheRetries() throws IOException {
    startServer(failWith(503, "SlowDown"));

    assertThatThrownBy(() -> store.deleteObjects(List.of("a")))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    assertThat(server.getMethods()).hasSize(3);
  }

  @Test
  void doesNotRetryDeniedRequests() throws IOException {
    startServer(failWith(403, "AccessDenied"));

    assertThatThrownBy(() -> store.deleteObjects(List.of("a")))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INTERNAL)
        .hasMessageContaining("store credentials");
    assertThat(server.getMethods()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"ThrottlingException", "KMS.ThrottlingException", "ExpiredToken", "BadDigest"})
  void retriesATransientBadRequest(String code) throws IOException {
    startServer(failWith(400, code), OK);

    store.putIfAbsent("a", new byte[3 << 20]);

    assertThat(server.getMethods()).containsExactly("PUT", "PUT");
  }

  @Test
  void retriesAHeadWhoseBadRequestHasNoCode() throws IOException {
    startServer(respondWith(400, ""), respondWith(404, ""));

    assertThat(store.findSize("a")).isEmpty();
  }

  @Test
  void retriesAHeadThatIsRefusedForClockSkew() throws IOException {
    startServer(respondWith(403, ""), failWith(403, "RequestTimeTooSkewed"), respondWith(404, ""));

    assertThat(store.findSize("a")).isEmpty();
  }

  @Test
  void reportsTheCodeOfADeniedHead() throws IOException {
    startServer(
        exchange ->
            (exchange.getRequestMethod().equals("HEAD")
                    ? respondWith(403, "")
                    : failWith(403, "SignatureDoesNotMatch"))
                .handle(exchange));

    assertThatThrownBy(() -> store.findSize("a"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INTERNAL)
        .hasMessageContaining("SignatureDoesNotMatch");
  }

  @Test
  void doesNotReportAMissingBucketAsAMissingObject() throws IOException {
    startServer(failWith(404, "NoSuchBucket"));

    assertThatThrownBy(() -> store.getObject("a"))
        .isExactlyInstanceOf(LockstepException.class)
        .hasMessageContaining("NoSuchBucket");
  }

  @Test
  void reportsKeysThatABatchDeleteFailedToRemove() throws IOException {
    startServer(
        respondWith(
            200,
            "<DeleteResult><Error><Key>prefix/b</Key><Code>InternalError</Code>"
                + "<Message>retry</Message></Error></DeleteResult>"));

    assertThat(store.deleteObjects(List.of("a", "b")))
        .containsExactly(new DeleteFailure("b", "InternalError: retry"));
  }

  @Test
  void retriesKeysThatABatchDeleteFailedToRemove() throws IOException {
    startServer(
        respondWith(
            200,
            "<DeleteResult><Error><Key>prefix/b</Key><Code>SlowDown</Code></Error></DeleteResult>"),
        respondWith(200, "<DeleteResult/>"));

    assertThat(store.deleteObjects(List.of("a", "b"))).isEmpty();
    assertThat(server.getMethods()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"403, InvalidObjectState, archived", "404, NoSuchBucket, does not exist"})
  void namesTheCauseOfAnUnreadableImport(int status, String code, String message)
      throws IOException {
    startServer(failWith(status, code));

    assertThatThrownBy(() -> store.getObject("s3://lake/a"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_REQUEST)
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource({"lake, does not exist", "lake--use1-az4--x-s3, directory bucket"})
  void namesTheCauseOfAnUnlistableBucket(String bucket, String message) throws IOException {
    startServer(failWith(404, "NoSuchBucket"));

    assertThatThrownBy(() -> store.listObjects("s3://" + bucket + "/", null))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_REQUEST)
        .hasMessageContaining(message);
  }

  @Test
  void reportsAnAbortedUploadAsRetryableWithoutTheRightToList() throws IOException {
    startServer(UPLOAD, OK, OK, failWith(404, "NoSuchUpload"), OK, failWith(403, "AccessDenied"));

    assertThatThrownBy(() -> store.putIfAbsent("a", new byte[41 << 20]))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
  }

  @Test
  void continuesAListingPastAnEmptyTruncatedPage() throws IOException {
    startServer(
        respondWith(
            200,
            "<ListBucketResult><IsTruncated>true</IsTruncated>"
                + "<NextContinuationToken>t</NextContinuationToken></ListBucketResult>"),
        respondWith(
            200,
            "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>prefix/a</Key>"
                + "<Size>1</Size></Contents></ListBucketResult>"));

    assertThat(store.streamObjects("")).extracting(ObjectSummary::key).containsExactly("a");
  }

  @Test
  void refusesAStoreThatIgnoresConditionalPut() throws IOException {
    startServer(respondWith(200, "<DeleteResult/>"));

    assertThatThrownBy(() -> ConditionalPutProbe.checkStore(store))
        .hasMessageContaining("If-None-Match");
  }

  private void startServer(HttpHandler... responses) throws IOException {
    server = new ScriptedServer(responses);
    S3Config config =
        S3Config.forEndpoints(
            "s3://bucket/prefix", List.of(server.getUrl()), new S3Credentials("key", "secret"));
    store = S3ObjectStore.open(config, Duration.ZERO);
  }
}
