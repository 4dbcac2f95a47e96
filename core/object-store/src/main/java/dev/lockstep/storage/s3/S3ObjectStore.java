package dev.lockstep.storage.s3;

import com.google.common.collect.Streams;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.common.WritePosition;
import dev.lockstep.storage.ConditionalPutProbe;
import dev.lockstep.storage.DeleteFailure;
import dev.lockstep.storage.MultipartUpload;
import dev.lockstep.storage.ObjectPage;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSuffix;
import dev.lockstep.storage.ObjectSummary;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.StoreLocation;
import dev.lockstep.storage.StoreLocation.Address;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** An {@link ObjectStore} on Amazon S3 or a compatible server. */
public final class S3ObjectStore implements ObjectStore {
  private static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration VERIFICATION_TIMEOUT = Duration.ofSeconds(5);

  private final StoreLocation location;
  private final Duration retryTimeout;
  private final List<S3Client> clients;
  private final EndpointVerifier endpointVerifier = new EndpointVerifier();
  private final ObservedWrites observedWrites = new ObservedWrites();
  private final WritePositionInterceptor positionInterceptor =
      new WritePositionInterceptor(observedWrites);
  private final DirectRequests directRequests;
  private final RequestRunner runner;
  private final ObjectReader reader;
  private final ObjectWriter writer;
  private final ObjectDeleter deleter;
  private final Hedger listHedger;
  private final ServerClock serverClock;

  private S3ObjectStore(
      S3Config config, Duration retryTimeout, MonotonicClock clock, Predicate<String> isSentTwice) {
    location = config.location();
    this.retryTimeout = retryTimeout;
    MemberCountInterceptor memberCounts = new MemberCountInterceptor();
    ShardHints hints = new ShardHints();
    clients = S3Clients.createClients(config, hints, memberCounts, positionInterceptor);
    directRequests = new DirectRequests(config, hints, memberCounts, positionInterceptor, clock);
    runner = new RequestRunner(clients, hints, endpointVerifier, retryTimeout, clock);
    reader = new ObjectReader(location, runner, directRequests, clock);
    writer = new ObjectWriter(config, runner, directRequests, reader, clock, isSentTwice);
    deleter = new ObjectDeleter(location, runner);
    listHedger = new Hedger(clock);
    serverClock = new ServerClock(clock);
  }

  /** Creates the store without sending a request. See also {@code ConditionalPutProbe}. */
  public static S3ObjectStore open(S3Config config) {
    return open(config, DEFAULT_RETRY_TIMEOUT);
  }

  /** Like {@link #open(S3Config)}; each request is retried until {@code retryTimeout} elapses. */
  public static S3ObjectStore open(S3Config config, Duration retryTimeout) {
    return new S3ObjectStore(config, retryTimeout, MonotonicClock.SYSTEM, _ -> false);
  }

  /**
   * Like {@link #open(S3Config)}, but sends each small PUT under {@code keyPrefixes} twice at once,
   * and waits for the faster copy.
   */
  public static S3ObjectStore openWithDuplicatePuts(S3Config config, String... keyPrefixes) {
    return new S3ObjectStore(
        config,
        DEFAULT_RETRY_TIMEOUT,
        MonotonicClock.SYSTEM,
        key -> Arrays.stream(keyPrefixes).anyMatch(key::startsWith));
  }

  @Override
  public StoreLocation getLocation() {
    return location;
  }

  @Override
  public long getServerStartCount() {
    return observedWrites.getProcessCount();
  }

  @Override
  public void setDataDirectoryPinned(boolean isPinned) {
    positionInterceptor.setEnabled(isPinned);
  }

  @Override
  public List<WritePosition> getWritePositions() {
    return observedWrites.getLatestPositions();
  }

  @Override
  public boolean requireWrites(List<WritePosition> positions) {
    // The position of another process may be on another disk, which would lock this client out.
    if (!observedWrites.areOfKnownHistory(positions)
        && !runner.runHedgedRequest(
            listHedger,
            "the check of its write position",
            client -> sendPositions(client, positions))) {
      return false;
    }
    positions.forEach(position -> observedWrites.recordPosition(position, List.of()));
    return true;
  }

  @Override
  public void putIfAbsent(String key, byte[] content) {
    writer.putIfAbsent(key, content);
  }

  @Override
  public void putFileIfAbsent(String key, Path file) {
    writer.putFileIfAbsent(key, file);
  }

  @Override
  public boolean tryCopyObject(String sourceKey, String key) {
    return writer.tryCopyObject(sourceKey, key);
  }

  @Override
  public byte[] getObject(String key) {
    return reader.getObject(key);
  }

  @Override
  public byte[] getRange(String key, long offset, int length) {
    return reader.getRange(key, offset, length);
  }

  @Override
  public byte[] getAvailableRange(String key, long offset, int maxLength) {
    return reader.getAvailableRange(key, offset, maxLength);
  }

  @Override
  public ObjectSuffix getSuffix(String key, int maxLength) {
    return reader.getSuffix(key, maxLength);
  }

  @Override
  public void downloadRange(String key, long offset, long length, Path target) {
    reader.downloadRange(key, offset, length, target);
  }

  @Override
  public OptionalLong findSize(String key) {
    return reader.findSize(key);
  }

  @Override
  public ObjectPage listObjects(String prefix, @Nullable String startAfter) {
    Address address = location.resolveKey(prefix);
    StoreLocation.checkOrderedListing(address.bucket());
    ListObjectsV2Request firstRequest =
        ListObjectsV2Request.builder()
            .bucket(address.bucket())
            .prefix(address.key())
            .startAfter(startAfter == null ? null : location.resolveKey(startAfter).key())
            .encodingType(EncodingType.URL)
            .build();
    ListObjectsV2Response response = fetchPage(firstRequest);
    // S3 can return a truncated page with no keys, which startAfter alone could not get past.
    while (response.contents().isEmpty() && response.isTruncated()) {
      response =
          fetchPage(
              firstRequest.toBuilder().continuationToken(response.nextContinuationToken()).build());
    }
    List<ObjectSummary> objects =
        response.contents().stream()
            .map(
                object ->
                    new ObjectSummary(
                        prefix + object.key().substring(address.key().length()),
                        object.size(),
                        String.valueOf(object.lastModified())))
            .toList();
    return new ObjectPage(objects, response.isTruncated());
  }

  @Override
  public List<DeleteFailure> deleteObjects(Collection<String> keys) {
    return deleter.deleteObjects(keys);
  }

  @Override
  public List<MultipartUpload> listMultipartUploads(String prefix) {
    ListMultipartUploadsRequest request =
        ListMultipartUploadsRequest.builder()
            .bucket(location.bucket())
            .prefix(location.prefix() + prefix)
            .build();
    return runner.runRequest(
        "ListMultipartUploads " + prefix,
        client ->
            client.listMultipartUploadsPaginator(request).uploads().stream()
                .map(upload -> new MultipartUpload(toRelativeKey(upload.key()), upload.uploadId()))
                .toList());
  }

  @Override
  public void abortMultipartUpload(MultipartUpload upload) {
    writer.abortUpload(upload.key(), upload.uploadId());
  }

  @Override
  public Optional<Instant> estimateServerTime() {
    return serverClock.estimateTime();
  }

  @Override
  public List<URI> listUnverifiedEndpoints() {
    return endpointVerifier.listPendingEndpoints();
  }

  @Override
  public void verifyEndpoints() {
    verifyEndpoints(writer::putProbe);
  }

  @Override
  public void verifyEndpointsForReading(String prefix) {
    verifyEndpoints(() -> putOrFindProbe(prefix));
  }

  /** A new object is preferred, because a copy of the store can have any existing one. */
  private EndpointVerifier.Probe putOrFindProbe(String prefix) {
    try {
      return writer.putProbe();
    } catch (LockstepException e) {
      ObjectSummary last = Streams.findLast(streamObjects(prefix)).orElseThrow(() -> e);
      return new EndpointVerifier.Probe(location.resolveKey(last.key()), /* writer= */ null);
    }
  }

  private void verifyEndpoints(Supplier<EndpointVerifier.Probe> probeSupplier) {
    // A member that is down or frozen must not delay a node's start.
    Futures.await(
        startVerification(probeSupplier, Duration.ZERO)
            .completeOnTimeout(null, VERIFICATION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
    endpointVerifier.checkNoMismatch();
  }

  /**
   * Like {@link #verifyEndpoints}, but throws {@code UNAVAILABLE} unless every endpoint responds.
   * For a caller that declares which store is the warehouse's, and so has no record to compare
   * with.
   */
  public void verifyAllEndpoints() {
    Futures.await(startVerification(writer::putProbe, retryTimeout));
    endpointVerifier.checkNoMismatch();
    endpointVerifier.checkNonePending();
  }

  @Override
  public void close() {
    directRequests.close();
    clients.forEach(S3Client::close);
  }

  /** Completes when each endpoint has responded, or has failed for {@code endpointTimeout}. */
  private CompletableFuture<@Nullable Void> startVerification(
      Supplier<EndpointVerifier.Probe> probeSupplier, Duration endpointTimeout) {
    if (clients.size() > 1) {
      endpointVerifier.requireProbe(probeSupplier.get(), clients);
    }
    return CompletableFuture.allOf(
        clients.stream()
            .map(
                client ->
                    CompletableFuture.runAsync(
                        () -> runner.verifyEndpointIfReachable(client, endpointTimeout),
                        Futures.VIRTUAL_THREADS))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Returns whether the server is a bundled store that has {@code positions}. */
  private boolean sendPositions(S3Client client, List<WritePosition> positions) {
    try {
      return client
          .listObjectsV2(
              request ->
                  request
                      .bucket(location.bucket())
                      .prefix(
                          location.prefix() + ConditionalPutProbe.KEY_PREFIX + UUID.randomUUID())
                      .overrideConfiguration(
                          overrides ->
                              overrides.putExecutionAttribute(
                                  WritePositionInterceptor.REQUIRED_POSITIONS, positions)))
          .sdkHttpResponse()
          .firstMatchingHeader(MemberCountInterceptor.HEADER)
          .isPresent();
    } catch (S3Exception e) {
      if (S3Errors.isMissingWrites(e)) {
        return false;
      }
      throw e;
    }
  }

  private ListObjectsV2Response fetchPage(ListObjectsV2Request request) {
    return runner.runHedgedRequest(
        listHedger,
        "LIST " + request.prefix(),
        client -> {
          try {
            ListObjectsV2Response response =
                serverClock.sendRequest(() -> client.listObjectsV2(request));
            S3Errors.requireField("IsTruncated", response.isTruncated());
            return response;
          } catch (S3Exception e) {
            S3Errors.checkForeignBucketExists(e, request.bucket(), location);
            throw e;
          }
        });
  }

  private String toRelativeKey(String fullKey) {
    return fullKey.substring(location.prefix().length());
  }
}
