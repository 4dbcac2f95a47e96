package dev.lockstep.commit.request;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.pack.PackTrailer;
import dev.lockstep.storage.ObjectStore;
import java.util.concurrent.CompletableFuture;

/**
 * Stores a data pack, or attaches it to the request so that the sequencer embeds its files in the
 * metadata pack. See journal/embedded-files.md.
 */
public record DataPackUploader(ObjectStore store, Scheduler scheduler) {
  /**
   * Later commits are published after an attached pack is stored, so its transfer must be short.
   */
  public static final int MAX_ATTACHED_PACK_BYTES = 768 << 10;

  /**
   * Reached at about 150 MB/s, or sooner if the sequencer or its network falls behind. Beyond that,
   * writers store their own data.
   */
  private static final int MAX_UNANSWERED_BYTES = 16 << 20;

  /** Returns whether a sequencer whose unanswered submits have {@code attachedBytes} takes more. */
  public static boolean offersAttachment(long attachedBytes) {
    return attachedBytes <= MAX_UNANSWERED_BYTES;
  }

  /** On the writer: attaches a small {@code pack} if the sequencer offered that, or uploads it. */
  public DataPackState attachOrUpload(StagingPrefix prefix, byte[] pack, boolean isOffered) {
    ByteString changeSet = DataPack.readChangeSet(prefix.getDataPackKey(), pack);
    if (!isOffered || pack.length > MAX_ATTACHED_PACK_BYTES) {
      return new DataPackState.Uploading(startUpload(prefix, pack), changeSet);
    }

    int fileBytes = pack.length - changeSet.size() - PackTrailer.FIXED_BYTES;
    return new DataPackState.Attached(
        UnsafeByteOperations.unsafeWrap(pack, 0, fileBytes), changeSet);
  }

  private CompletableFuture<?> startUpload(StagingPrefix prefix, byte[] pack) {
    return CompletableFuture.runAsync(
        () -> store.putIfAbsent(prefix.getDataPackKey(), pack), scheduler);
  }
}
