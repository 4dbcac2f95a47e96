package dev.lockstep.storage.s3;

import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_IMPLEMENTED;
import static java.net.HttpURLConnection.HTTP_OK;

import com.google.common.base.CharMatcher;
import com.google.common.base.Suppliers;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storage.ConditionalPutProbe;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.RequestSigner;
import dev.lockstep.storage.S3Config;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Signs no PUT for a store on which an unsigned header turns it into the copy of any object. It
 * tries such a copy between two probes before the first signature. Thread-safe.
 */
public final class CopyCheckingSigner implements RequestSigner {
  private static final int HTTP_TOO_MANY_REQUESTS = 429;

  private final RequestSigner signer;
  private final S3Config config;
  private final ObjectStore store;
  private final Supplier<Boolean> obeysUnsignedCopy = Suppliers.memoize(this::tryUnsignedCopy);

  /** {@code store} is that of {@code config}. */
  public CopyCheckingSigner(RequestSigner signer, S3Config config, ObjectStore store) {
    this.signer = signer;
    this.config = config;
    this.store = store;
  }

  @Override
  public Map<String, List<String>> signRequest(Request request) {
    // Without endpoints the store is Amazon S3, which refuses every unsigned x-amz- header.
    if (request.method().equals("PUT")
        && !config.endpoints().isEmpty()
        && obeysUnsignedCopy.get()) {
      throw new LockstepException(
          ErrorCode.PERMISSION_DENIED,
          "the store obeys an unsigned x-amz-copy-source header, so a signed upload could copy any object; send the rows to a node, or give the client store credentials");
    }
    return signer.signRequest(request);
  }

  private boolean tryUnsignedCopy() {
    String sourceKey = ConditionalPutProbe.KEY_PREFIX + UUID.randomUUID();
    String targetKey = ConditionalPutProbe.KEY_PREFIX + UUID.randomUUID();
    store.putIfAbsent(sourceKey, new byte[1]);
    try (SdkHttpClient client = S3Clients.createHttpClientBuilder(config).build()) {
      String failure = "";
      for (URI endpoint : config.endpoints()) {
        try {
          // A store that ignores the header creates an empty object.
          return sendCopy(client, endpoint, sourceKey, targetKey) == HTTP_OK
              && store.findSize(targetKey).orElse(0) > 0;
        } catch (IOException e) {
          failure = e.toString();
        }
      }
      throw new LockstepException(
          ErrorCode.UNAVAILABLE, "no store endpoint answered the check of signatures: " + failure);
    } finally {
      var _ = store.deleteObjects(List.of(sourceKey, targetKey));
    }
  }

  /** Returns the status, or throws for one that says nothing about the header. */
  private int sendCopy(SdkHttpClient client, URI endpoint, String sourceKey, String targetKey)
      throws IOException {
    URI uri =
        URI.create(CharMatcher.is('/').trimTrailingFrom(endpoint.toString()) + toPath(targetKey));
    Map<String, List<String>> condition = Map.of("if-none-match", List.of("*"));
    SdkHttpRequest.Builder request =
        SdkHttpRequest.builder().method(SdkHttpMethod.PUT).uri(uri).headers(condition);
    signer
        .signRequest(new Request("PUT", uri, config.region(), condition))
        .forEach(request::putHeader);
    request.putHeader("x-amz-copy-source", toPath(sourceKey));
    int status =
        client
            .prepareRequest(HttpExecuteRequest.builder().request(request.build()).build())
            .call()
            .httpResponse()
            .statusCode();
    if (status == HTTP_TOO_MANY_REQUESTS
        || (status >= HTTP_INTERNAL_ERROR && status != HTTP_NOT_IMPLEMENTED)) {
      throw new IOException("%s answered with status=%d".formatted(endpoint, status));
    }
    return status;
  }

  private String toPath(String key) {
    return SdkHttpUtils.urlEncodeIgnoreSlashes(
        "/" + store.getLocation().bucket() + "/" + store.getLocation().prefix() + key);
  }
}
