package dev.lockstep.storeserver.replication;

import com.google.protobuf.ByteString;
import dev.lockstep.common.Futures;
import dev.lockstep.storeserver.disk.Disk;
import dev.lockstep.storeserver.placement.Shard;
import dev.lockstep.storeserver.proto.Entry;
import dev.lockstep.storeserver.proto.EntryPage;
import dev.lockstep.storeserver.proto.Register;
import dev.lockstep.storeserver.proto.Watermarks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Predicate;

/** Deletes the rows and contents of the shards that have moved to other members. */
final class ShardCleaner {
  private static final int BATCH_SIZE = 64;

  private final Disk disk;
  private final ShardTable table;
  private final Predicate<Runnable> stepRunner;

  /**
   * @param stepRunner runs a step and returns true only while {@code table} is current, because a
   *     later placement can return a shard to this member
   */
  ShardCleaner(Disk disk, ShardTable table, Predicate<Runnable> stepRunner) {
    this.disk = disk;
    this.table = table;
    this.stepRunner = stepRunner;
  }

  void cleanShards() {
    for (Shard shard : table.topology().listShards()) {
      if (!table.replicas().containsKey(shard.index())
          && !table.topology().placement().getShards(shard.index()).hasHandover()) {
        cleanShard(shard);
      }
    }
  }

  private void cleanShard(Shard shard) {
    // Watermarks would declare that every version that this disk lacks was deleted.
    Runnable reset = () -> disk.putWatermarks(shard.index(), Watermarks.getDefaultInstance());
    if (!disk.getWatermarks(shard.index()).equals(Watermarks.getDefaultInstance())
        && !stepRunner.test(reset)) {
      return;
    }
    ByteString startKey = ByteString.EMPTY;
    while (true) {
      EntryPage page = disk.scanRegisters(shard, ByteString.EMPTY, startKey, BATCH_SIZE);
      Runnable deletion =
          () ->
              Futures.mapConcurrently(
                  page.getEntriesList(),
                  entry -> deleteEntry(shard, entry),
                  Futures.VIRTUAL_THREADS);
      if (!stepRunner.test(deletion) || !page.getTruncated()) {
        return;
      }
      startKey = EntryPages.getNextStartKey(page);
    }
  }

  private Entry deleteEntry(Shard shard, Entry entry) {
    try {
      disk.replaceRegister(
          shard.diskIndex(),
          entry.getKey(),
          entry.getRegister(),
          Register.getDefaultInstance(),
          null);
      return entry;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
