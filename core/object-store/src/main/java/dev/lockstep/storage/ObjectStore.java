package dev.lockstep.storage;

import dev.lockstep.common.WritePosition;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Write-once objects under one bucket and prefix. Implementations are blocking and thread-safe.
 *
 * <p>Keys are relative to the prefix. Reads also accept an absolute {@code s3://bucket/key} key,
 * which names a foreign object such as an imported file; writes and deletes refuse those.
 *
 * <p>Reads throw {@link ObjectNotFoundException} for a missing object. A transient failure that
 * outlasts the retries is a {@code LockstepException} with code {@code UNAVAILABLE}; a write that
 * fails this way may still take effect later.
 */
public interface ObjectStore extends AutoCloseable {
  /** Returns the normalized bucket and prefix that relative keys are resolved against. */
  StoreLocation getLocation();

  /**
   * Durably creates an object. Succeeds if the object now holds exactly {@code content}, so the
   * call is idempotent. The caller must not modify {@code content} afterwards.
   *
   * @throws ObjectAlreadyExistsException if the object exists with different content
   */
  void putIfAbsent(String key, byte[] content);

  /** Like {@link #putIfAbsent}, for content of any size. Large files use a multipart upload. */
  void putFileIfAbsent(String key, Path file);

  /**
   * Has the server create {@code key} as a copy of the absolute {@code sourceKey}, which must be an
   * object of the same server.
   *
   * @return false if the server refuses, as for an existing {@code key}, a missing or very large
   *     source, or a lack of rights. The copy may then exist or not.
   */
  default boolean tryCopyObject(String sourceKey, String key) {
    return false;
  }

  byte[] getObject(String key);

  /**
   * Returns exactly {@code length} bytes. A range that ends after the object does is an error with
   * code {@code DATA_CORRUPTED}, because the object is shorter than its reference says.
   */
  byte[] getRange(String key, long offset, int length);

  /**
   * Returns {@code maxLength} bytes, which must be positive, or fewer if the object ends earlier.
   */
  byte[] getAvailableRange(String key, long offset, int maxLength);

  /** Returns the last {@code maxLength} bytes, or the whole object if it is shorter. */
  ObjectSuffix getSuffix(String key, int maxLength);

  /**
   * Like {@link #getRange}, but creates or replaces {@code target} with the bytes. After a failure
   * {@code target} does not exist.
   */
  void downloadRange(String key, long offset, long length, Path target);

  /** Returns the size of the object, or empty if it does not exist. */
  OptionalLong findSize(String key);

  /**
   * Returns one page of the keys that start with {@code prefix} and sort after {@code startAfter},
   * in UTF-8 byte order. An absolute prefix lists foreign objects and returns absolute keys.
   */
  ObjectPage listObjects(String prefix, @Nullable String startAfter);

  /** Lists all objects under {@code prefix}, fetching pages as the stream is consumed. */
  default Stream<ObjectSummary> streamObjects(String prefix) {
    return streamObjects(prefix, null);
  }

  /** Like {@link #streamObjects(String)}, for the keys that sort after {@code startAfter}. */
  default Stream<ObjectSummary> streamObjects(String prefix, @Nullable String startAfter) {
    return Stream.iterate(
            listObjects(prefix, startAfter),
            page -> !page.objects().isEmpty(),
            page ->
                page.truncated()
                    ? listObjects(prefix, page.objects().getLast().key())
                    : new ObjectPage(List.of(), false))
        .flatMap(page -> page.objects().stream());
  }

  /**
   * Deletes any number of objects. A missing object counts as deleted.
   *
   * @return the keys that may still exist, which the caller must retry later
   */
  List<DeleteFailure> deleteObjects(Collection<String> keys);

  /** Returns the unfinished multipart uploads whose keys start with {@code prefix}. */
  List<MultipartUpload> listMultipartUploads(String prefix);

  /** Discards the parts of an upload. Does nothing if it was already completed or aborted. */
  void abortMultipartUpload(MultipartUpload upload);

  /**
   * Returns the time on the store's own clock, within about a second, if a listing has revealed it.
   * Does no I/O.
   */
  default Optional<Instant> estimateServerTime() {
    return Optional.empty();
  }

  /**
   * Returns a count that grows when a response comes from another process of an unreplicated
   * bundled store, which may serve another data directory. Does no I/O.
   */
  default long getServerStartCount() {
    return 0;
  }

  /**
   * Sets whether a bundled store refuses requests if its data directory lacks the writes that it
   * last reported to this instance. It does so by default. Does no I/O.
   */
  default void setDataDirectoryPinned(boolean isPinned) {}

  /** Returns the latest writes of a bundled store that this instance knows of. Does no I/O. */
  default List<WritePosition> getWritePositions() {
    return List.of();
  }

  /**
   * Makes later requests fail unless the store has the writes that another instance has observed.
   * Sends a request only for new writes of another store process than the one that last responded.
   *
   * @return false, and changes nothing, if that request shows that the store lacks them
   */
  default boolean requireWrites(List<WritePosition> positions) {
    return true;
  }

  /**
   * Checks that all endpoints belong to one store. An endpoint that does not respond now is checked
   * before its first request, and is not used if it fails. Call it before any other method.
   *
   * @throws dev.lockstep.common.LockstepException with {@code INVALID_REQUEST} if two differ
   */
  default void verifyEndpoints() {}

  /**
   * Like {@link #verifyEndpoints}, for a caller that can work without writes. If the store refuses
   * them, every endpoint must have the last object under {@code prefix}.
   */
  default void verifyEndpointsForReading(String prefix) {
    verifyEndpoints();
  }

  /** Returns the endpoints that {@link #verifyEndpoints} has not yet shown to be this store's. */
  default List<URI> listUnverifiedEndpoints() {
    return List.of();
  }

  @Override
  void close();
}
