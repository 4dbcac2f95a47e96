package dev.lockstep.storage.s3;

import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.storage.ConditionalPutProbe;
import dev.lockstep.storage.ObjectAlreadyExistsException;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectSuffix;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.StoreLocation;
import dev.lockstep.storage.StoreLocation.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.ServerSideEncryption;
import software.amazon.awssdk.utils.Md5Utils;

/** The conditional PUTs and multipart uploads of {@link S3ObjectStore}. */
final class ObjectWriter {
  private static final int MAX_HEDGED_BYTES = 2 << 20;

  /** Packs reach this size when the sequencer is behind, and copies would add to its load. */
  private static final int MAX_DUPLICATED_BYTES = 1 << 20;

  /**
   * Above the size of a sealed file, because the bundled store writes the parts of an upload twice.
   */
  private static final long MIN_PART_BYTES = 40 << 20;

  private static final int MAX_PART_COUNT = 10_000;
  private static final int MAX_CONCURRENT_PARTS = 4;
  private static final int MAX_UPLOAD_COUNT = 3;
  private static final long MIN_UPLOAD_BYTES_PER_SECOND = 512 << 10;
  private static final Duration OTHER_COPY_TIMEOUT = Duration.ofMillis(20);
  private static final String CONTENT_TYPE = "application/octet-stream";

  private enum Completion {
    CREATED,
    REFUSED,
    /** Unlike a PUT, the request cannot be repeated: S3 requires a new upload with all parts. */
    CONFLICTED
  }

  private final StoreLocation location;
  private final RequestRunner runner;
  private final DirectRequests directRequests;
  private final ObjectReader reader;
  private final Hedger hedger;
  private final Hedger eagerHedger;
  private final Predicate<String> isSentTwice;
  private final @Nullable String kmsKeyId;
  private final @Nullable ServerSideEncryption encryption;

  ObjectWriter(
      S3Config config,
      RequestRunner runner,
      DirectRequests directRequests,
      ObjectReader reader,
      MonotonicClock clock,
      Predicate<String> isSentTwice) {
    this.location = config.location();
    this.kmsKeyId = config.kmsKeyId();
    this.encryption = kmsKeyId == null ? null : ServerSideEncryption.AWS_KMS;
    this.runner = runner;
    this.directRequests = directRequests;
    this.reader = reader;
    this.hedger = new Hedger(clock);
    this.eagerHedger = new Hedger(clock, /* isEager= */ true);
    this.isSentTwice = isSentTwice;
  }

  void putIfAbsent(String key, byte[] content) {
    if (content.length > MIN_PART_BYTES) {
      putLargeContent(key, ByteSource.wrap(content), content.length);
    } else if (!putContent(key, new PutContent(content))) {
      checkStoredContent(key, ByteSource.wrap(content), content.length);
    }
  }

  void putFileIfAbsent(String key, Path file) {
    try {
      long size = Files.size(file);
      if (size <= MAX_HEDGED_BYTES) {
        // A hedge can outlive this call, and with it the file.
        putIfAbsent(key, Files.readAllBytes(file));
      } else {
        putLargeContent(key, MoreFiles.asByteSource(file), size);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot upload %s to %s".formatted(file, key), e);
    }
  }

  boolean tryCopyObject(String sourceKey, String key) {
    Address source = location.resolveKey(sourceKey);
    Address address = location.resolveOwnedKey(key);
    return runner.runRequest(
        "COPY " + key,
        address,
        client -> {
          try {
            var result =
                client
                    .copyObject(
                        request ->
                            request
                                .sourceBucket(source.bucket())
                                .sourceKey(source.key())
                                .destinationBucket(address.bucket())
                                .destinationKey(address.key())
                                .ifNoneMatch("*")
                                .serverSideEncryption(encryption)
                                .ssekmsKeyId(kmsKeyId)
                                .overrideConfiguration(
                                    override ->
                                        override.apiCallAttemptTimeout(
                                            getUploadTimeout(MIN_PART_BYTES))))
                    .copyObjectResult();
            // S3 sends the status before it copies, so only the body proves success.
            S3Errors.requireField("ETag", result == null ? null : result.eTag());
            return true;
          } catch (S3Exception e) {
            if (S3Errors.isTransient(e)) {
              throw e;
            }
            return false;
          }
        });
  }

  /** Each attempt has its own key, so that no retry stores the probe at a second endpoint. */
  EndpointVerifier.Probe putProbe() {
    ByteSource content = ByteSource.wrap(new byte[1]);
    return runner.runRequest(
        "PUT " + ConditionalPutProbe.KEY_PREFIX,
        client -> {
          Address address =
              location.resolveOwnedKey(ConditionalPutProbe.KEY_PREFIX + UUID.randomUUID());
          sendPut(client, address, content, content.size(), computeMd5(content));
          return new EndpointVerifier.Probe(address, client);
        });
  }

  void abortUpload(String key, String uploadId) {
    Address address = location.resolveOwnedKey(key);
    runner.runRequest(
        "AbortMultipartUpload " + key,
        client -> {
          try {
            client.abortMultipartUpload(
                request -> request.bucket(address.bucket()).key(address.key()).uploadId(uploadId));
            return true;
          } catch (S3Exception e) {
            if (S3Errors.isNotFound(e)) {
              return false;
            }
            throw e;
          }
        });
  }

  private void putLargeContent(String key, ByteSource content, long size) {
    Address address = location.resolveOwnedKey(key);
    boolean isCreated =
        size <= MIN_PART_BYTES
            ? putSinglePart(key, address, content, size)
            : putMultipart(key, address, content, size);
    if (!isCreated) {
      checkStoredContent(key, content, size);
    }
  }

  /** A retry or hedge is refused because of this call's own write, so a refusal proves nothing. */
  private void checkStoredContent(String key, ByteSource content, long size) {
    if (!hasContent(key, content, size)) {
      throw new ObjectAlreadyExistsException(key);
    }
  }

  private boolean putSinglePart(String key, Address address, ByteSource content, long size) {
    String checksum = computeMd5(content);
    return runner.runRequest(
        "PUT " + key, address, client -> trySendPut(client, address, content, size, checksum));
  }

  private boolean putContent(String key, PutContent content) {
    Address address = location.resolveOwnedKey(key);
    if (content.getBytes().length > MAX_HEDGED_BYTES) {
      return runner.runRequest(
          "PUT " + key, address, client -> sendContent(client, address, content));
    }
    CountDownLatch created = new CountDownLatch(1);
    AtomicInteger activeCopyCount = new AtomicInteger();
    RequestRunner.Attempt<Boolean> attempt =
        client -> {
          activeCopyCount.incrementAndGet();
          try {
            if (sendContent(client, address, content)) {
              created.countDown();
            }
          } finally {
            activeCopyCount.decrementAndGet();
          }
          // A refusal can overtake the success of another copy, which arrives sooner than a GET.
          return Uninterruptibles.awaitUninterruptibly(
              created, activeCopyCount.get() > 0 ? OTHER_COPY_TIMEOUT : Duration.ZERO);
        };
    boolean isDuplicated =
        content.getBytes().length < MAX_DUPLICATED_BYTES && isSentTwice.test(key);
    return runner.runHedgedRequest(
        isDuplicated ? eagerHedger : hedger, "PUT " + key, address, attempt);
  }

  private boolean sendContent(S3Client client, Address address, PutContent content)
      throws IOException {
    byte[] bytes = content.getBytes();
    Duration timeout = getUploadTimeout(bytes.length);
    return switch (directRequests.trySendPut(client, address, content, timeout)) {
      case CREATED -> true;
      case PRECONDITION_FAILED -> false;
      case NOT_SENT ->
          trySendPut(client, address, ByteSource.wrap(bytes), bytes.length, content.getMd5());
    };
  }

  /** Returns false if the object exists. */
  private boolean trySendPut(
      S3Client client, Address address, ByteSource content, long size, String checksum) {
    try {
      sendPut(client, address, content, size, checksum);
      return true;
    } catch (S3Exception e) {
      if (S3Errors.isPreconditionFailure(e)) {
        return false;
      }
      throw e;
    }
  }

  private void sendPut(
      S3Client client, Address address, ByteSource content, long size, String checksum) {
    var listener = directRequests.createListener(client, address);
    client.putObject(
        request ->
            request
                .bucket(address.bucket())
                .key(address.key())
                .ifNoneMatch("*")
                .contentMD5(checksum)
                .serverSideEncryption(encryption)
                .ssekmsKeyId(kmsKeyId)
                .overrideConfiguration(
                    override ->
                        override
                            .apiCallAttemptTimeout(getUploadTimeout(size))
                            .putExecutionAttribute(SignedRequestInterceptor.LISTENER, listener)),
        createBody(content, size));
  }

  private boolean putMultipart(String key, Address address, ByteSource content, long size) {
    for (int uploadCount = 0; uploadCount < MAX_UPLOAD_COUNT; uploadCount++) {
      String uploadId =
          runner.runRequest(
              "CreateMultipartUpload " + key,
              client ->
                  S3Errors.requireField(
                      "UploadId",
                      client
                          .createMultipartUpload(
                              request ->
                                  request
                                      .bucket(address.bucket())
                                      .key(address.key())
                                      .serverSideEncryption(encryption)
                                      .ssekmsKeyId(kmsKeyId))
                          .uploadId()));
      // After an exception the upload stays open: the store is failing, and cleanup aborts it.
      Completion completion =
          completeUpload(address, uploadId, uploadParts(address, uploadId, content, size));
      if (completion != Completion.CREATED) {
        abortUpload(key, uploadId);
      }
      if (completion != Completion.CONFLICTED) {
        return completion == Completion.CREATED;
      }
    }
    throw new LockstepException(
        ErrorCode.UNAVAILABLE,
        "%d uploads of object %s conflicted with concurrent requests; retry later"
            .formatted(MAX_UPLOAD_COUNT, key));
  }

  private List<CompletedPart> uploadParts(
      Address address, String uploadId, ByteSource content, long size) {
    long partSize = Math.max(MIN_PART_BYTES, Math.ceilDiv(size, MAX_PART_COUNT));
    List<Integer> partNumbers =
        IntStream.rangeClosed(1, (int) Math.ceilDiv(size, partSize)).boxed().toList();
    ExecutorService executor =
        Executors.newFixedThreadPool(MAX_CONCURRENT_PARTS, Thread.ofVirtual().factory());
    try {
      return Futures.mapConcurrently(
          partNumbers,
          partNumber -> {
            long offset = (partNumber - 1) * partSize;
            long length = Math.min(partSize, size - offset);
            return uploadPart(address, uploadId, partNumber, content.slice(offset, length), length);
          },
          executor);
    } finally {
      executor.shutdownNow();
    }
  }

  private CompletedPart uploadPart(
      Address address, String uploadId, int partNumber, ByteSource content, long size) {
    String checksum = computeMd5(content);
    String etag =
        runner
            .runRequest(
                "UploadPart " + address.key(),
                client ->
                    client.uploadPart(
                        request ->
                            request
                                .bucket(address.bucket())
                                .key(address.key())
                                .uploadId(uploadId)
                                .partNumber(partNumber)
                                .contentMD5(checksum)
                                .overrideConfiguration(
                                    override ->
                                        override.apiCallAttemptTimeout(getUploadTimeout(size))),
                        createBody(content, size)))
            .eTag();
    return CompletedPart.builder().partNumber(partNumber).eTag(etag).build();
  }

  private Completion completeUpload(Address address, String uploadId, List<CompletedPart> parts) {
    return runner.runRequest(
        "CompleteMultipartUpload " + address.key(),
        address,
        client -> {
          try {
            var response =
                client.completeMultipartUpload(
                    request ->
                        request
                            .bucket(address.bucket())
                            .key(address.key())
                            .uploadId(uploadId)
                            .ifNoneMatch("*")
                            .multipartUpload(upload -> upload.parts(parts)));
            // S3 sends the status before it assembles the object, so only the body proves success.
            S3Errors.requireField("ETag", response.eTag());
            return Completion.CREATED;
          } catch (S3Exception e) {
            // A retry finds no upload if the first attempt completed it and lost the response.
            if (S3Errors.isPreconditionFailure(e) || S3Errors.isNotFound(e)) {
              return Completion.REFUSED;
            }
            if (S3Errors.isConflict(e)) {
              return Completion.CONFLICTED;
            }
            throw e;
          }
        });
  }

  /** Compares bytes, not ETags: an ETag is not a content hash under server-side encryption. */
  private boolean hasContent(String key, ByteSource content, long size) {
    int chunkSize = ObjectReader.DOWNLOAD_CHUNK_BYTES;
    try {
      ObjectSuffix suffix = reader.getSuffix(key, (int) Math.min(size, chunkSize));
      long suffixOffset = size - suffix.bytes().length;
      boolean isEqual =
          suffix.objectSize() == size && containsBytes(content, suffixOffset, suffix.bytes());
      for (long offset = 0; isEqual && offset < suffixOffset; offset += chunkSize) {
        int length = (int) Math.min(chunkSize, suffixOffset - offset);
        isEqual = containsBytes(content, offset, reader.getRange(key, offset, length));
      }
      return isEqual;
    } catch (LockstepException e) {
      // Without s3:ListBucket, which a Java client does not need, a missing object gives 403.
      boolean mayBeMissing =
          e instanceof ObjectNotFoundException
              || (e.getCause() instanceof S3Exception cause && S3Errors.isAccessDenied(cause));
      if (!mayBeMissing) {
        throw e;
      }
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "object %s was deleted, or its upload aborted, while it was written".formatted(key),
          e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean containsBytes(ByteSource content, long offset, byte[] expected)
      throws IOException {
    return content.slice(offset, expected.length).contentEquals(ByteSource.wrap(expected));
  }

  /** Lets the store refuse a damaged upload. Object Lock needs it, and all stores know MD5. */
  private static String computeMd5(ByteSource content) {
    try (var stream = content.openStream()) {
      return Md5Utils.md5AsBase64(stream);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The socket timeout covers only reads, and a frozen server blocks a large write forever. */
  private static Duration getUploadTimeout(long size) {
    return S3Clients.SOCKET_TIMEOUT.plusSeconds(size / MIN_UPLOAD_BYTES_PER_SECOND);
  }

  private static RequestBody createBody(ByteSource content, long size) {
    return RequestBody.fromContentProvider(
        ContentStreamProvider.fromInputStreamSupplier(
            () -> {
              try {
                return content.openStream();
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            }),
        size,
        CONTENT_TYPE);
  }
}
