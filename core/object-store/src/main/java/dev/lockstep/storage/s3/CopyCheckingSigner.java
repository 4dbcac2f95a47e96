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
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Supplier;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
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

  /** {@code storedBytes} is empty if the PUT created no object. */
  private record PutResult(int status, OptionalLong storedBytes) {}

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
    String sourceKey = generateKey();
    store.putIfAbsent(sourceKey, new byte[1]);
    try (SdkHttpClient client = S3Clients.createHttpClientBuilder(config).build()) {
      String failure = "";
      for (URI endpoint : config.endpoints()) {
        try {
          return tryUnsignedCopy(client, endpoint, sourceKey);
        } catch (IOException e) {
          failure = e.toString();
        }
      }
      throw new LockstepException(
          ErrorCode.UNAVAILABLE, "no store endpoint completed the check of signatures: " + failure);
    } finally {
      var _ = store.deleteObjects(List.of(sourceKey));
    }
  }

  /** A refusal counts only if it repeats after a PUT without the header has succeeded. */
  private boolean tryUnsignedCopy(SdkHttpClient client, URI endpoint, String sourceKey)
      throws IOException {
    PutResult first = sendPut(client, endpoint, Optional.of(sourceKey));
    if (first.storedBytes().isPresent()) {
      // A store that ignores the header creates an empty object.
      return first.storedBytes().getAsLong() > 0;
    }
    PutResult control = sendPut(client, endpoint, Optional.empty());
    if (control.storedBytes().isEmpty()) {
      throw new IOException(
          "%s refused a signed PUT with status=%d".formatted(endpoint, control.status()));
    }
    if (!sendPut(client, endpoint, Optional.of(sourceKey)).equals(first)) {
      throw new IOException(
          "%s refused only one of two copies, with status=%d".formatted(endpoint, first.status()));
    }
    return false;
  }

  /** Throws for a status that says nothing about the header. */
  private PutResult sendPut(SdkHttpClient client, URI endpoint, Optional<String> sourceKey)
      throws IOException {
    String targetKey = generateKey();
    SdkHttpRequest.Builder request = createSignedPut(endpoint, targetKey);
    sourceKey.ifPresent(key -> request.putHeader("x-amz-copy-source", toPath(key)));
    try {
      HttpExecuteResponse response =
          client
              .prepareRequest(HttpExecuteRequest.builder().request(request.build()).build())
              .call();
      int status = response.httpResponse().statusCode();
      if (status == HTTP_OK) {
        // A store may send this status before it copies, and end the body afterwards.
        try (InputStream body =
            response.responseBody().orElse(AbortableInputStream.createEmpty())) {
          body.transferTo(OutputStream.nullOutputStream());
        }
      } else {
        response.responseBody().ifPresent(AbortableInputStream::abort);
      }
      if (status == HTTP_TOO_MANY_REQUESTS
          || (status >= HTTP_INTERNAL_ERROR && status != HTTP_NOT_IMPLEMENTED)) {
        throw new IOException("%s answered with status=%d".formatted(endpoint, status));
      }
      OptionalLong storedBytes = store.findSize(targetKey);
      if (status == HTTP_OK && storedBytes.isEmpty()) {
        throw new IOException(
            "%s answered with status=200, but stored no object".formatted(endpoint));
      }
      return new PutResult(status, storedBytes);
    } finally {
      var _ = store.deleteObjects(List.of(targetKey));
    }
  }

  private SdkHttpRequest.Builder createSignedPut(URI endpoint, String key) {
    URI uri = URI.create(CharMatcher.is('/').trimTrailingFrom(endpoint.toString()) + toPath(key));
    Map<String, List<String>> headers = new HashMap<>(Map.of("if-none-match", List.of("*")));
    String kmsKeyId = config.kmsKeyId();
    if (kmsKeyId != null) {
      headers.put("x-amz-server-side-encryption", List.of("aws:kms"));
      headers.put("x-amz-server-side-encryption-aws-kms-key-id", List.of(kmsKeyId));
    }
    SdkHttpRequest.Builder request =
        SdkHttpRequest.builder().method(SdkHttpMethod.PUT).uri(uri).headers(headers);
    signer
        .signRequest(new Request("PUT", uri, config.region(), headers))
        .forEach(request::putHeader);
    return request;
  }

  private static String generateKey() {
    return ConditionalPutProbe.KEY_PREFIX + UUID.randomUUID();
  }

  private String toPath(String key) {
    return SdkHttpUtils.urlEncodeIgnoreSlashes(
        "/" + store.getLocation().bucket() + "/" + store.getLocation().prefix() + key);
  }
}
