package dev.lockstep.storage.s3;

import static java.util.Objects.requireNonNull;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.storage.CacheMisses;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectSuffix;
import dev.lockstep.storage.Ranges;
import dev.lockstep.storage.StoreLocation;
import dev.lockstep.storage.StoreLocation.Address;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.hc.core5.http.Header;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The GET and HEAD requests of {@link S3ObjectStore}. */
final class ObjectReader {
  private static final int MAX_HEDGED_BYTES = 2 << 20;

  /** The timeout of a direct GET covers its whole body. */
  private static final int MAX_DIRECT_BYTES = 4 << 20;

  private static final String CHECKSUM_MODE_HEADER = "x-amz-checksum-mode";
  private static final String CACHE_MISS_HEADER = "x-lockstep-cache-miss";

  /** A download fetches this much per request, which is also the most that a retry repeats. */
  static final int DOWNLOAD_CHUNK_BYTES = 16 << 20;

  private static final int MAX_ARRAY_BYTES = Integer.MAX_VALUE - 8;

  @FunctionalInterface
  private interface BodyReader<T> {
    T readBody(GetObjectResponse response, InputStream body) throws IOException;
  }

  private final StoreLocation location;
  private final RequestRunner runner;
  private final DirectRequests directRequests;
  private final Hedger hedger;
  private final RequestRunner missRunner;
  private final Hedger missHedger;

  ObjectReader(
      StoreLocation location,
      RequestRunner runner,
      DirectRequests directRequests,
      MonotonicClock clock) {
    this.directRequests = directRequests;
    this.location = location;
    this.runner = runner;
    this.hedger = new Hedger(clock);
    this.missRunner = runner.createIsolatedRunner();
    this.missHedger = new Hedger(clock);
  }

  byte[] getObject(String key) {
    return fetchObject(key, null, true, (response, body) -> readBytes(key, response, body))
        .orElseThrow();
  }

  byte[] getRange(String key, long offset, int length) {
    Ranges.checkRange(offset, length);
    if (length == 0 || length > MAX_DIRECT_BYTES) {
      return fetchRange(key, offset, length, _ -> {});
    }
    Address address = location.resolveKey(key);
    String range = formatRange(offset, length);
    Map<String, String> headers = createHeaders(key, range);
    var sdkAttempt = createAttempt(key, range, createRangeReader(key, offset, length, _ -> {}));
    byte[] bytes =
        runGet(
            key,
            length <= MAX_HEDGED_BYTES,
            client -> {
              var response = directRequests.tryGetRange(client, address, headers, length);
              return response != null
                  ? requireNonNull(response.body())
                  : sdkAttempt.send(client).orElse(new byte[0]);
            });
    if (bytes.length != length) {
      throw Ranges.createTruncatedError(key, offset, length);
    }
    return bytes;
  }

  private static Map<String, String> createHeaders(String key, String range) {
    Map<String, String> headers = new HashMap<>(Map.of("range", range));
    if (CacheMisses.isCurrentReadMiss()) {
      headers.put(CACHE_MISS_HEADER, "true");
    }
    if (StoreLocation.isAbsolute(key)) {
      headers.put(CHECKSUM_MODE_HEADER, "ENABLED");
    }
    return headers;
  }

  /** Passes each response to {@code observer}, before its body is read. */
  private byte[] fetchRange(
      String key, long offset, int length, Consumer<GetObjectResponse> observer) {
    Ranges.checkRange(offset, length);
    if (length == 0) {
      // HTTP cannot express an empty range.
      if (offset > getSize(key)) {
        throw Ranges.createTruncatedError(key, offset, length);
      }
      return new byte[0];
    }
    byte[] bytes = fetchAvailableRange(key, offset, length, observer);
    if (bytes.length != length) {
      throw Ranges.createTruncatedError(key, offset, length);
    }
    return bytes;
  }

  byte[] getAvailableRange(String key, long offset, int maxLength) {
    Ranges.checkRange(offset, maxLength);
    return fetchAvailableRange(key, offset, maxLength, _ -> {});
  }

  private byte[] fetchAvailableRange(
      String key, long offset, int length, Consumer<GetObjectResponse> observer) {
    return fetchObject(
            key,
            formatRange(offset, length),
            length <= MAX_HEDGED_BYTES,
            createRangeReader(key, offset, length, observer))
        .orElse(new byte[0]);
  }

  private static String formatRange(long offset, int length) {
    return "bytes=" + offset + "-" + (offset + length - 1);
  }

  private static BodyReader<byte[]> createRangeReader(
      String key, long offset, int length, Consumer<GetObjectResponse> observer) {
    return (response, body) -> {
      observer.accept(response);
      // A server may ignore Range and send the whole object.
      if (response.contentRange() == null) {
        body.skipNBytes(Math.min(offset, response.contentLength()));
        return body.readNBytes(length);
      }
      return readBytes(key, response, body);
    };
  }

  ObjectSuffix getSuffix(String key, int maxLength) {
    Ranges.checkRange(0, maxLength);
    if (maxLength == 0) {
      return new ObjectSuffix(new byte[0], getSize(key));
    }
    BodyReader<ObjectSuffix> reader =
        (response, body) -> {
          String range = response.contentRange();
          if (range == null) {
            body.skipNBytes(Math.max(0, response.contentLength() - maxLength));
            return new ObjectSuffix(body.readAllBytes(), response.contentLength());
          }
          return new ObjectSuffix(readBytes(key, response, body), parseObjectSize(range));
        };
    String range = "bytes=-" + maxLength;
    var sdkAttempt = createAttempt(key, range, reader);
    // The warehouse's own keys are often probed, and an absent one would cost two requests.
    boolean isDirect = StoreLocation.isAbsolute(key) && maxLength <= MAX_DIRECT_BYTES;
    Map<String, String> headers = createHeaders(key, range);
    return runGet(
        key,
        maxLength <= MAX_HEDGED_BYTES,
        client -> {
          var response =
              isDirect
                  ? directRequests.tryGetRange(client, location.resolveKey(key), headers, maxLength)
                  : null;
          Header contentRange =
              response == null ? null : response.head().getFirstHeader("content-range");
          // Only an empty object has no suffix.
          return response == null || contentRange == null
              ? sdkAttempt.send(client).orElse(new ObjectSuffix(new byte[0], 0))
              : new ObjectSuffix(
                  requireNonNull(response.body()), parseObjectSize(contentRange.getValue()));
        });
  }

  private static long parseObjectSize(String contentRange) {
    return Long.parseLong(contentRange.substring(contentRange.indexOf('/') + 1));
  }

  void downloadRange(String key, long offset, long length, Path target) {
    Ranges.checkRange(offset, length);
    // S3 makes one GET atomic, but not a series of them.
    Set<String> etags = ConcurrentHashMap.newKeySet();
    Consumer<GetObjectResponse> observer = response -> etags.add(String.valueOf(response.eTag()));
    try {
      try (OutputStream output = Files.newOutputStream(target)) {
        long position = 0;
        do {
          int chunkLength = (int) Math.min(DOWNLOAD_CHUNK_BYTES, length - position);
          output.write(fetchRange(key, offset + position, chunkLength, observer));
          if (etags.size() > 1) {
            throw new LockstepException(
                ErrorCode.UNAVAILABLE,
                "object %s was replaced during its download: etags=%s".formatted(key, etags));
          }
          position += chunkLength;
        } while (position < length);
      } catch (IOException | RuntimeException e) {
        Files.deleteIfExists(target);
        throw e;
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot download %s to %s".formatted(key, target), e);
    }
  }

  OptionalLong findSize(String key) {
    Address address = location.resolveKey(key);
    return runner.runHedgedRequest(
        hedger, "HEAD " + key, address, client -> sendHead(client, address, _ -> {}));
  }

  static OptionalLong sendHead(
      S3Client client, Address address, Consumer<AwsRequestOverrideConfiguration.Builder> overrides)
      throws IOException {
    try {
      return OptionalLong.of(
          client
              .headObject(
                  request ->
                      request
                          .bucket(address.bucket())
                          .key(address.key())
                          .overrideConfiguration(overrides))
              .contentLength());
    } catch (S3Exception e) {
      if (S3Errors.isNotFound(e)) {
        return OptionalLong.empty();
      }
      if (e.statusCode() == 403) {
        throw fetchRefusal(client, address, overrides);
      }
      throw e;
    }
  }

  /**
   * Repeats a refused HEAD as a GET. Only its response has a body, whose code tells wrong
   * credentials from an endpoint with a wrong clock.
   */
  private static S3Exception fetchRefusal(
      S3Client client, Address address, Consumer<AwsRequestOverrideConfiguration.Builder> overrides)
      throws IOException {
    try {
      client
          .getObject(
              request ->
                  request
                      .bucket(address.bucket())
                      .key(address.key())
                      .overrideConfiguration(overrides))
          .abort();
    } catch (S3Exception e) {
      if (e.statusCode() == 403) {
        return e;
      }
    }
    throw new IOException("a HEAD got status=403, but a GET of the same key did not");
  }

  private long getSize(String key) {
    return findSize(key).orElseThrow(() -> new ObjectNotFoundException(key));
  }

  /** Returns empty if {@code range} starts after the end of the object. */
  private <T> Optional<T> fetchObject(
      String key, @Nullable String range, boolean isHedged, BodyReader<T> reader) {
    return runGet(key, isHedged, createAttempt(key, range, reader));
  }

  private <T> RequestRunner.Attempt<Optional<T>> createAttempt(
      String key, @Nullable String range, BodyReader<T> reader) {
    Address address = location.resolveKey(key);
    boolean isMiss = CacheMisses.isCurrentReadMiss();
    return client -> {
      var overrides = AwsRequestOverrideConfiguration.builder();
      if (StoreLocation.isAbsolute(key)) {
        // The engine may have no checksums for a foreign object, so the bundled store must verify
        // it.
        // Unlike checksumMode, the bare header does not change how the SDK treats the response.
        overrides.putHeader(CHECKSUM_MODE_HEADER, "ENABLED");
      }
      if (range != null) {
        overrides.putExecutionAttribute(
            SignedRequestInterceptor.LISTENER, directRequests.createListener(client, address));
      }
      if (isMiss) {
        overrides.putHeader(CACHE_MISS_HEADER, "true");
      }
      GetObjectRequest request =
          GetObjectRequest.builder()
              .bucket(address.bucket())
              .key(address.key())
              .range(range)
              .overrideConfiguration(overrides.build())
              .build();
      try (ResponseInputStream<GetObjectResponse> body = client.getObject(request)) {
        return Optional.of(reader.readBody(body.response(), body));
      } catch (S3Exception e) {
        if (S3Errors.isNotFound(e)) {
          throw new ObjectNotFoundException(key);
        }
        if (S3Errors.isRangeUnsatisfiable(e)) {
          return Optional.empty();
        }
        S3Errors.checkForeignBucketExists(e, address.bucket(), location);
        throw e;
      }
    };
  }

  private <T> T runGet(String key, boolean isHedged, RequestRunner.Attempt<T> attempt) {
    Address address = location.resolveKey(key);
    boolean isMiss = CacheMisses.isCurrentReadMiss();
    RequestRunner chosenRunner = isMiss ? missRunner : runner;
    return isHedged
        ? chosenRunner.runHedgedRequest(
            isMiss ? missHedger : hedger, "GET " + key, address, attempt)
        : chosenRunner.runRequest("GET " + key, address, attempt);
  }

  private static byte[] readBytes(String key, GetObjectResponse response, InputStream body)
      throws IOException {
    long length = response.contentLength();
    if (length > MAX_ARRAY_BYTES) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "object %s has %d bytes, too many to read into memory".formatted(key, length));
    }
    byte[] bytes = new byte[(int) length];
    int readCount = body.readNBytes(bytes, 0, bytes.length);
    if (readCount < length) {
      throw new EOFException(
          "the response ended after %d of %d bytes".formatted(readCount, length));
    }
    return bytes;
  }
}
