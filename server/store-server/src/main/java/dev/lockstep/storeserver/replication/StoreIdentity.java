package dev.lockstep.storeserver.replication;

import com.google.protobuf.ByteString;
import dev.lockstep.storeserver.disk.Disk;
import dev.lockstep.storeserver.disk.Keys;
import dev.lockstep.storeserver.placement.Shard;
import dev.lockstep.storeserver.proto.EntryPage;
import dev.lockstep.storeserver.proto.ObjectVersion;
import dev.lockstep.storeserver.proto.ReplicaResponse;
import java.io.IOException;
import java.util.List;
import java.util.UUID;

/**
 * Keeps a replica from copying the disk of another store, whose ballots could override its own.
 *
 * <p>The first replica of a shard generates a random id, and the others adopt it after they have
 * caught up. A disk without an id is empty, or was written before ids were stored.
 */
final class StoreIdentity {
  /** Reads a disk's entries from a key on. */
  @FunctionalInterface
  interface PageSource {
    EntryPage fetchPage(ByteString startKey) throws IOException;
  }

  private final Disk disk;
  private final Shard shard;
  private final boolean isFirstReplica;
  private volatile String storeId;

  StoreIdentity(Disk disk, Shard shard, boolean isFirstReplica) {
    this.disk = disk;
    this.shard = shard;
    this.isFirstReplica = isFirstReplica;
    this.storeId = disk.getStoreId(shard.diskIndex());
  }

  /** Returns an empty string until the id is known. */
  String getStoreId() {
    return storeId;
  }

  /** Returns the id that this replica and its peers have, or an empty string if none has one. */
  String findCommonId(List<ReplicaResponse> responses) throws IOException {
    String commonId = storeId;
    for (ReplicaResponse response : responses) {
      if (commonId.isEmpty()) {
        commonId = response.getStoreId();
      } else if (!response.getStoreId().isEmpty() && !response.getStoreId().equals(commonId)) {
        throw createForeignDiskError(
            "the replicas have store_id=%s and store_id=%s; this one has '%s'"
                .formatted(commonId, response.getStoreId(), storeId));
      }
    }
    return commonId;
  }

  /** Stores the id of the peers that this replica has copied. */
  void adoptId(List<ReplicaResponse> responses) throws IOException {
    String commonId = findCommonId(responses);
    if (commonId.isEmpty() && isFirstReplica) {
      commonId = UUID.randomUUID().toString();
    }
    if (!commonId.isEmpty()) {
      disk.putStoreId(shard.diskIndex(), commonId);
      storeId = commonId;
    } else {
      throw new IOException("the first replica has not generated the store id yet");
    }
  }

  EntryPage scanOwnDisk(ByteString startKey, int limit) {
    return disk.scanRegisters(shard, ByteString.EMPTY, startKey, limit);
  }

  /**
   * Compares two disks of which one has no id. Version ids are random, so one in common proves a
   * common history. Without any, two first versions of one key are two histories.
   */
  static void checkHistory(PageSource firstDisk, PageSource secondDisk) throws IOException {
    String conflictingKey = null;
    ByteString startKey = ByteString.EMPTY;
    while (true) {
      List<EntryPage> pages =
          List.of(firstDisk.fetchPage(startKey), secondDisk.fetchPage(startKey));
      MergedPages merged = MergedPages.merge(pages);
      for (var entry : merged.registersByKey().entrySet()) {
        ObjectVersion first = entry.getValue().getFirst().getVersion();
        ObjectVersion second = entry.getValue().getLast().getVersion();
        if (entry.getValue().size() < 2 || first.getId().isEmpty() || second.getId().isEmpty()) {
          continue;
        }
        if (first.getId().equals(second.getId())
            || first.getId().equals(second.getParentId())
            || second.getId().equals(first.getParentId())) {
          return;
        }
        if (first.getParentId().isEmpty() && second.getParentId().isEmpty()) {
          conflictingKey = entry.getKey().toStringUtf8();
        }
      }
      if (!merged.truncated() || pages.stream().anyMatch(page -> page.getEntriesCount() == 0)) {
        break;
      }
      startKey = Keys.getSuccessor(merged.registersByKey().lastKey());
    }
    if (conflictingKey != null) {
      throw createForeignDiskError(
          "two replicas have no version in common, and differ on key '%s'"
              .formatted(conflictingKey));
    }
  }

  private static IOException createForeignDiskError(String evidence) {
    return new IOException(
        "a data directory belongs to another store: %s. Start the member whose directory was changed with its own or an empty one"
            .formatted(evidence));
  }
}
