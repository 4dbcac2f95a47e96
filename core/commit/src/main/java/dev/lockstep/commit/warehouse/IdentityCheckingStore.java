package dev.lockstep.commit.warehouse;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.storage.DeleteFailure;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.MultipartUpload;
import dev.lockstep.storage.ObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;

/**
 * Keeps a node from changing a prefix that holds another warehouse by now. A warehouse that was
 * restored in place has the original's keys, including some that are garbage to the original.
 *
 * <p>Each delete, and each PUT of a setting, reads the prefix's id first. The PUT of a pack reads
 * it concurrently, so no commit that starts after a restore's claim succeeds. Other PUTs rely on a
 * recent {@link #isReplaced}.
 */
public final class IdentityCheckingStore extends ForwardingObjectStore {
  static final Duration MAX_CHECK_AGE = Duration.ofSeconds(10);

  private static final int MAX_DELETES_PER_CHECK = 1_000;

  /** Their highest key counts, so one object of another warehouse would replace the settings. */
  private static final List<String> SETTING_PREFIXES =
      List.of("tags/", "tags-copy/", "access/log/", "access/snapshots/", "backup-schedule/");

  private final String warehouseId;
  private final MonotonicClock clock;
  private volatile long checkedNanos;
  private volatile boolean isReplaced;

  /** The caller has just found {@code warehouseId} in {@code store}. */
  public IdentityCheckingStore(ObjectStore store, String warehouseId, MonotonicClock clock) {
    super(store);
    this.warehouseId = warehouseId;
    this.clock = clock;
    this.checkedNanos = clock.getNanos();
  }

  /** Reads whether the prefix has the id of another warehouse. A missing or damaged id is none. */
  public boolean isReplaced() {
    var _ = readIsOwned();
    return isReplaced;
  }

  @Override
  public void putIfAbsent(String key, byte[] content) {
    runPut(key, () -> super.putIfAbsent(key, content));
  }

  @Override
  public void putFileIfAbsent(String key, Path file) {
    runPut(key, () -> super.putFileIfAbsent(key, file));
  }

  @Override
  public List<DeleteFailure> deleteObjects(Collection<String> keys) {
    List<DeleteFailure> failures = new ArrayList<>();
    for (List<String> batch : Iterables.partition(keys, MAX_DELETES_PER_CHECK)) {
      if (readIsOwned()) {
        failures.addAll(super.deleteObjects(batch));
      } else {
        String reason = formatRefusal();
        batch.forEach(key -> failures.add(new DeleteFailure(key, reason)));
      }
    }
    return failures;
  }

  @Override
  public void abortMultipartUpload(MultipartUpload upload) {
    if (!readIsOwned()) {
      throw new LockstepException(ErrorCode.DATA_CORRUPTED, formatRefusal());
    }
    super.abortMultipartUpload(upload);
  }

  private void runPut(String key, Runnable put) {
    checkNotReplaced(SETTING_PREFIXES.stream().anyMatch(key::startsWith));
    if (key.startsWith(PackId.ROOT)) {
      // The pack is sent twice, so a single read would often be what its commits wait for.
      Future<Boolean> idRead = startRead().applyToEither(startRead(), Function.identity());
      put.run();
      var _ = Futures.await(idRead);
    } else {
      put.run();
    }
    // A process that was paused before its PUT must not acknowledge it.
    checkNotReplaced(/* forcesRead= */ false);
  }

  private CompletableFuture<Boolean> startRead() {
    return CompletableFuture.supplyAsync(
        () -> startsWithOwnId() || readIsOwned(), Futures.VIRTUAL_THREADS);
  }

  /**
   * Ids have one length, so true excludes another warehouse. A ranged GET bypasses the SDK's
   * pipeline, and takes a fifth of the CPU time.
   */
  private boolean startsWithOwnId() {
    long startNanos = clock.getNanos();
    byte[] expected = warehouseId.getBytes(UTF_8);
    try {
      if (!Arrays.equals(getRange(Warehouse.MARKER_KEY, 0, expected.length), expected)) {
        return false;
      }
    } catch (LockstepException e) {
      if (e.getCode().isRetryable()) {
        throw e;
      }
      // The object is missing or truncated, and a fork may hold the id instead.
      return false;
    }
    checkedNanos = startNanos;
    return true;
  }

  private void checkNotReplaced(boolean forcesRead) {
    if (forcesRead || clock.hasElapsed(checkedNanos, MAX_CHECK_AGE)) {
      var _ = readIsOwned();
    }
    if (isReplaced) {
      throw new LockstepException(ErrorCode.DATA_CORRUPTED, formatRefusal());
    }
  }

  private boolean readIsOwned() {
    long startNanos = clock.getNanos();
    Optional<String> storeId = Warehouse.findStoreId(this);
    if (storeId.filter(id -> !id.equals(warehouseId)).isPresent()) {
      isReplaced = true;
    }
    checkedNanos = startNanos;
    return storeId.isPresent() && !isReplaced;
  }

  private String formatRefusal() {
    return "object %s of %s no longer has this node's warehouse id %s"
        .formatted(Warehouse.MARKER_KEY, getLocation(), warehouseId);
  }
}
