package dev.lockstep.commit.request;

import com.google.protobuf.UnsafeByteOperations;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.storage.ObjectStore;
import java.util.concurrent.CompletableFuture;

/**
 * Decides whether the writer or the sequencer stores a data pack, and stores it for either. The
 * sequencer overlaps that PUT with the metadata pack's; see journal/commit-latency.md.
 */
public record DataPackUploader(ObjectStore store, Scheduler scheduler) {
  /**
   * Later commits are published after an attached pack is stored, so its transfer must be short.
   */
  public static final int MAX_ATTACHED_PACK_BYTES = 256 << 10;

  /**
   * Reached at about 400 commits/s, or sooner if the sequencer falls behind. Beyond that the
   * overlap saves little at the median, and one node would carry the data of all writers.
   */
  private static final int MAX_INTENTS_FOR_ATTACHMENT = 40;

  /** Returns whether a sequencer with {@code intentCount} open intents offers to store a pack. */
  public static boolean offersAttachment(int intentCount) {
    return intentCount <= MAX_INTENTS_FOR_ATTACHMENT;
  }

  /** On the writer: attaches a small {@code pack} if the sequencer offered that, or uploads it. */
  public DataPackState attachOrUpload(StagingPrefix prefix, byte[] pack, boolean isOffered) {
    return isOffered && pack.length <= MAX_ATTACHED_PACK_BYTES
        ? new DataPackState.Attached(UnsafeByteOperations.unsafeWrap(pack))
        : new DataPackState.Uploading(startUpload(prefix, pack));
  }

  public CompletableFuture<?> startUpload(StagingPrefix prefix, byte[] pack) {
    return CompletableFuture.runAsync(
        () -> store.putIfAbsent(prefix.getDataPackKey(), pack), scheduler);
  }
}
