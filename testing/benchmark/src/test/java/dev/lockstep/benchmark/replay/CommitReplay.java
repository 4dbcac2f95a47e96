package dev.lockstep.benchmark.replay;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import dev.lockstep.format.Checksums;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.edit.AttachedPack;
import dev.lockstep.format.edit.DatasetUpdate;
import dev.lockstep.format.edit.HeadEditor;
import dev.lockstep.format.edit.HeadEditor.KeyedChanges;
import dev.lockstep.format.edit.SealedPack;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.PackSummary;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableChange;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Applies the commits of a recorded warehouse again, in the same packs, and prints the editor's and
 * a follower's cost per user commit in the last third. Layouts are thus compared on one real
 * workload. The argument is a directory with a copy of a warehouse that has one epoch, no
 * checkpoint and no DDL but CREATE.
 */
public final class CommitReplay {
  private static final int ROUND_COUNT = Integer.getInteger("lockstep.roundCount", 8);
  private static final long CACHE_BYTES = 2L << 30;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** Stands for the content of every embedded file. */
  private static final AttachedPack ATTACHED_PACK =
      new AttachedPack("data/attached.pack", ByteString.copyFrom(new byte[1_500]));

  private CommitReplay() {}

  public static void main(String[] arguments) throws IOException {
    List<List<KeyedChanges>> batches = readBatches(Path.of(arguments[0]));
    for (int round = 0; round < ROUND_COUNT; round++) {
      replayBatches(batches, Path.of(arguments[0], "cache-" + round));
    }
  }

  private static List<List<KeyedChanges>> readBatches(Path directory) throws IOException {
    Map<String, byte[]> objects = new TreeMap<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory.resolve(PackId.ROOT))) {
      for (Path file : files) {
        objects.put(PackId.ROOT + file.getFileName(), Files.readAllBytes(file));
      }
    }
    NodeCache cache =
        new NodeCache(
            (key, offset, length) ->
                Arrays.copyOfRange(objects.get(key), (int) offset, (int) offset + length),
            CACHE_BYTES);
    List<List<KeyedChanges>> batches = new ArrayList<>();
    objects.forEach(
        (key, content) -> {
          PackSummary summary = PackSummary.read(PackId.parse(key).orElseThrow(), content);
          if (summary.previous() != null) {
            Snapshot previous = Snapshot.open(cache, summary.previous());
            List<KeyedChanges> batch = new ArrayList<>();
            for (Snapshot next :
                new VersionIndex(cache, Head.read(cache, summary.pointer()))
                    .listSnapshots(previous.getVersion() + 1, Integer.MAX_VALUE)) {
              batch.add(deriveCommit(previous, next));
              previous = next;
            }
            batches.add(batch);
          }
        });
    return batches;
  }

  private static KeyedChanges deriveCommit(Snapshot previous, Snapshot next) {
    List<Change> changes = new ArrayList<>();
    for (Dataset dataset : next.listDatasets()) {
      Optional<Dataset> oldDataset = previous.findDataset(dataset.name());
      if (oldDataset.isEmpty()) {
        changes.add(new Change.CreateDataset(dataset.name()));
      } else if (oldDataset.get().equals(dataset)) {
        continue;
      }
      for (Table table : next.listTables(dataset)) {
        Table oldTable = previous.findTable(table.getName()).orElse(null);
        if (oldTable == null || !oldTable.getManifestRef().equals(table.getManifestRef())) {
          addTableChanges(oldTable, table, changes);
        }
      }
    }
    ChangeSet changeSet = ChangeSet.fromBytes(new ChangeSet(changes, ReadSet.EMPTY, "").toBytes());
    return new KeyedChanges(changeSet, next.getRootManifest().commit().key(), ATTACHED_PACK);
  }

  private static void addTableChanges(@Nullable Table oldTable, Table table, List<Change> changes) {
    TableTarget target = new TableTarget(table.getName(), table.getId(), table.getSchema().id());
    if (oldTable == null) {
      changes.add(new Change.CreateTable(table.getName(), table.getId(), table.getSchema()));
    } else if (oldTable.getContentVersion() == table.getContentVersion()) {
      List<FileEntry.Key> removedKeys =
          Lists.transform(subtractEntries(oldTable, table), FileEntry::getKey);
      changes.add(new Change.Compact(target, oldTable.getContentVersion(), removedKeys, List.of()));
      changes.add(new Change.RestoreEntries(target, subtractEntries(table, oldTable)));
      return;
    }
    TableChange change =
        table.listChangesSince(table.getContentVersion() - 1, 1).orElseThrow().getFirst();
    changes.add(
        new Change.WriteRows(
            target,
            Lists.transform(change.entries(), entry -> attachFile(entry.content())),
            change.keyHashes()));
  }

  /** Returns the entries that only {@code left} has, in the order of their ids. */
  private static List<FileEntry> subtractEntries(Table left, Table right) {
    Map<Long, FileEntry> entries =
        new TreeMap<>(Maps.uniqueIndex(left.listEntries(Filter.all()), FileEntry::id));
    right.listEntries(Filter.all()).forEach(entry -> entries.remove(entry.id()));
    return List.copyOf(entries.values());
  }

  private static EntryContent attachFile(EntryContent content) {
    DataFile file = content.findFile().orElse(null);
    if (file == null || !file.location().isInMetadataPack()) {
      return content;
    }
    byte[] bytes = ATTACHED_PACK.content().toByteArray();
    DataFile attached =
        file.withLocation(
            new FileLocation(
                ATTACHED_PACK.objectKey(), 0, bytes.length, Checksums.compute(bytes), null));
    return content instanceof EntryContent.Rows
        ? new EntryContent.Rows(attached)
        : new EntryContent.EqualityDelete(attached);
  }

  private static void replayBatches(List<List<KeyedChanges>> batches, Path cacheDirectory) {
    NodeCache cache = createCache();
    ReplayFollower follower = new ReplayFollower(createCache(), cacheDirectory);
    SealedPack pack = HeadEditor.createWarehouse(1, Instant.now());
    cache.add(pack.getNodes());
    PackBreakdown breakdown = new PackBreakdown(cache);
    long commitCount = 0;
    long editNanos = 0;
    long cacheNanos = 0;
    long allocatedBytes = 0;
    long feedBytes = 0;
    long followerNanos = 0;
    long followerAllocatedBytes = 0;
    for (int index = 0; index < batches.size(); index++) {
      RootPointer base = pack.getPointer();
      long startBytes = THREADS.getCurrentThreadAllocatedBytes();
      long startNanos = THREADS.getCurrentThreadCpuTime();
      pack = applyBatch(cache, base, batches.get(index));
      long sealedNanos = THREADS.getCurrentThreadCpuTime();
      cache.add(pack.getNodes());
      long cachedNanos = THREADS.getCurrentThreadCpuTime();
      long cachedBytes = THREADS.getCurrentThreadAllocatedBytes();
      RootPointer pointer = pack.getPointer();
      List<ByteString> updates =
          pack.listDatasetUpdates().stream().map(DatasetUpdate::toBytes).toList();
      long sentBytes = THREADS.getCurrentThreadAllocatedBytes();
      long sentNanos = THREADS.getCurrentThreadCpuTime();
      updates.forEach(update -> follower.applyUpdate(pointer, update));
      if (index >= batches.size() * 2 / 3) {
        followerNanos += THREADS.getCurrentThreadCpuTime() - sentNanos;
        followerAllocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - sentBytes;
        feedBytes += updates.stream().mapToLong(ByteString::size).sum();
        cacheNanos += cachedNanos - sealedNanos;
        editNanos += sealedNanos - startNanos;
        allocatedBytes += cachedBytes - startBytes;
        commitCount += batches.get(index).stream().filter(item -> !item.key().isEmpty()).count();
        breakdown.addPack(pack.getPointer(), base.version() + 1);
      }
    }
    long divisor = commitCount;
    System.out.printf(
        "feed_bytes=%d follower_us=%d follower_allocated_kb=%d ",
        feedBytes / divisor,
        followerNanos / divisor / 1_000,
        followerAllocatedBytes / divisor / 1_000);
    System.out.printf(
        "commits=%d packs=%.2f edit_us=%d cache_us=%d allocated_kb=%d nodes=%d bytes=%d %s%n",
        divisor,
        batches.size() / 3.0 / divisor,
        editNanos / divisor / 1_000,
        cacheNanos / divisor / 1_000,
        allocatedBytes / divisor / 1_000,
        breakdown.nodeCount / divisor,
        breakdown.bytesByKind.values().stream().mapToLong(Long::longValue).sum() / divisor,
        Maps.transformValues(breakdown.bytesByKind, bytes -> requireNonNull(bytes) / divisor));
  }

  private static NodeCache createCache() {
    return new NodeCache(
        (key, _, _) -> {
          throw new IllegalStateException("CACHE_BYTES is too small: key=" + key);
        },
        CACHE_BYTES);
  }

  private static SealedPack applyBatch(
      NodeCache cache, RootPointer base, List<KeyedChanges> batch) {
    HeadEditor editor = HeadEditor.open(cache, base, 1);
    for (KeyedChanges commit : batch) {
      var _ = editor.apply(commit, Instant.now(), cache);
    }
    return editor.seal();
  }
}
