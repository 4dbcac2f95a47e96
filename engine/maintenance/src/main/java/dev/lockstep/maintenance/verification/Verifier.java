package dev.lockstep.maintenance.verification;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.protobuf.UnsafeByteOperations;
import dev.lockstep.commit.retention.VersionSet;
import dev.lockstep.commit.runtime.ConcurrentRangeReader;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.pack.Node;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.pack.PackTrailer;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.backup.StoredSchedule;
import dev.lockstep.maintenance.proto.FileTask;
import dev.lockstep.maintenance.proto.FileTaskResult;
import dev.lockstep.maintenance.task.FileBatches;
import dev.lockstep.maintenance.task.FileTaskPool;
import dev.lockstep.scan.file.RestoredContents;
import dev.lockstep.storage.ObjectStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Walks the metadata of all retained versions and checks every node and file, reading the store and
 * not a cache. References point only to the same or older packs, so going from new to old reads
 * each pack once and holds only the frontier in memory. Use an instance once.
 */
public final class Verifier {
  private static final int MAX_CONCURRENT_READS = 32;

  private static final int MAX_REPORTED_PROBLEMS = 100;
  private static final int VERSION_PAGE_SIZE = 10_000;
  private static final int MAX_PENDING_FILES = 200_000;

  /** {@code versions} spans those that are known to need the node. */
  private record Visit(NodeKind kind, Range<Long> versions) {}

  /** The files of one object, and the span of the versions that are known to need one of them. */
  private static final class DataObject {
    final Set<FileLocation> files = new LinkedHashSet<>();
    Range<Long> versions;

    DataObject(Range<Long> versions) {
      this.versions = versions;
    }

    String getKey() {
      return files.iterator().next().objectKey();
    }
  }

  private final ObjectStore store;
  private final Scheduler scheduler;
  private final Supplier<VersionSet> retainedReader;
  private final ObjectChecks checks;
  private final FileBatches batches;
  private final Consumer<String> damageListener;
  private final Consumer<VerificationReport> progressListener;

  /** A pack precedes the checkpoint with the same sequence, which it references. */
  private final NavigableMap<PackId, NavigableMap<NodeRef, Visit>> frontier =
      new TreeMap<>(
          Comparator.comparingLong(PackId::sequence).reversed().thenComparing(PackId::checkpoint));

  private final Map<PackId, CompletableFuture<byte[]>> packReads = new HashMap<>();
  private final Map<String, DataObject> pendingObjects = new TreeMap<>();
  private final List<String> problems = new ArrayList<>();
  private long pendingFileCount;
  private long versionCount;
  private long metadataObjectCount;
  private long fileCount;
  private long byteCount;
  private long problemCount;
  private long checkCount;

  /** What an earlier run has checked, and what this one has. */
  private VerificationCursor resumedCursor = VerificationCursor.START;

  private VerificationCursor cursor = VerificationCursor.START;
  private long firstSequence;

  /** The newest pack whose files are not all checked. */
  private long batchSequence;

  /**
   * Creates a verifier.
   *
   * @param retainedReader returns the versions whose objects must still exist
   * @param objectCheck throws if the files of one object are missing or corrupt; it runs
   *     concurrently
   * @param batches lets other nodes check objects first
   * @param damageListener receives the key of each object that has a problem
   */
  public Verifier(
      ObjectStore store,
      Scheduler scheduler,
      Supplier<VersionSet> retainedReader,
      Consumer<Collection<FileLocation>> objectCheck,
      FileBatches batches,
      Consumer<String> damageListener,
      Consumer<VerificationReport> progressListener) {
    this.store = store;
    this.scheduler = scheduler;
    this.retainedReader = retainedReader;
    this.checks = new ObjectChecks(scheduler, objectCheck);
    this.batches = batches;
    this.damageListener = damageListener;
    this.progressListener = progressListener;
  }

  /**
   * Holds only the latest version, which stands for all later ones. Holding the older ones too
   * would let frequent runs keep them from ever expiring.
   */
  public static VerificationReport verifyWarehouse(
      MaintenanceContext context, Consumer<VerificationReport> progressListener) {
    return verifyWarehouse(context, FileTaskPool.NONE, VerificationCursor.START, progressListener);
  }

  /**
   * Like the other overload, with other nodes, and without the files that {@code resumed} covers.
   */
  public static VerificationReport verifyWarehouse(
      MaintenanceContext context,
      FileTaskPool pool,
      VerificationCursor resumed,
      Consumer<VerificationReport> progressListener,
      Runnable... extraChecks) {
    Verifier verifier =
        new Verifier(
            context.store(),
            context.scheduler(),
            context.retention()::readRetainedVersions,
            createWarehouseCheck(context.store()),
            new FileBatches(pool, /* backupUri= */ ""),
            _ -> {},
            progressListener);
    verifier.resumedCursor = resumed;
    verifier.cursor = resumed;
    VersionSet retained = context.retention().readRetainedVersions();
    RootPointer pointer = context.heads().readFromCatalog();
    try (var _ = context.snapshots().openConfirmed(pointer)) {
      Range<Long> latest = Range.singleton(pointer.version());
      verifier.checkReference(
          latest, () -> Warehouse.verifyMarker(context.catalog(), context.store()));
      verifier.checkReference(latest, context.retention()::verifyBackup);
      verifier.checkReference(latest, context.retention()::verifyRetainedBackup);
      verifier.checkReference(latest, new StoredSchedule(context.store())::findSchedule);
      List.of(extraChecks).forEach(check -> verifier.checkReference(latest, check));
      verifier.verifyVersions(Map.of(pointer, retained));
      if (!context.retention().readRetainedVersions().contains(pointer.version())) {
        throw new LockstepException(
            ErrorCode.VERSION_EXPIRED,
            "version %d expired during its verification, because this node could not renew its lease; verify again"
                .formatted(pointer.version()));
      }
    }
    return verifier.createReport();
  }

  /** Runs a task of another node's verification of the warehouse. */
  public static FileTaskResult runTask(MaintenanceContext context, FileTask task) {
    return new ObjectChecks(context.scheduler(), createWarehouseCheck(context.store()))
        .runTask(task, _ -> true);
  }

  private static Consumer<Collection<FileLocation>> createWarehouseCheck(ObjectStore store) {
    RestoredContents restoredContents = new RestoredContents(store);
    return files ->
        FileVerifier.verifyObject(
            store,
            files,
            file ->
                FileVerifier.verifyImported(
                    store,
                    FileVerifier.addBlockChecksums(store, file),
                    restoredContents.resolveKey(file)));
  }

  /** Checks each head, and the given versions of its index. */
  public void verifyVersions(Map<RootPointer, VersionSet> versionsByHead) {
    versionsByHead.forEach(
        (pointer, versions) -> {
          Range<Long> latest = Range.singleton(pointer.version());
          enqueue(pointer.head(), new Visit(NodeKind.OTHER, latest));
          checkReference(latest, () -> enqueueVersions(pointer, versions));
        });
    firstSequence = frontier.isEmpty() ? 0 : frontier.firstKey().sequence();
    batchSequence = firstSequence;
    while (!frontier.isEmpty()) {
      frontier.keySet().stream().limit(MAX_CONCURRENT_READS).forEach(this::startPackRead);
      var pack = requireNonNull(frontier.firstEntry());
      Range<Long> versions =
          pack.getValue().values().stream().map(Visit::versions).reduce(Range::span).orElseThrow();
      checkObject(
          pack.getKey().getObjectKey(), versions, () -> verifyPack(pack.getKey(), pack.getValue()));
      frontier.remove(pack.getKey());
      if (pendingFileCount >= MAX_PENDING_FILES) {
        verifyPendingFiles();
      }
      if (++metadataObjectCount % 1_000 == 0) {
        reportProgress();
      }
    }
    verifyPendingFiles();
  }

  private void enqueueVersions(RootPointer pointer, VersionSet retained) {
    NodeReader reader = new NodeFetcher(new ConcurrentRangeReader(store::getRange, scheduler));
    VersionIndex index = new VersionIndex(reader, Head.read(reader, pointer));
    for (Range<Long> range : retained.ranges().asRanges()) {
      long nextVersion = range.lowerEndpoint();
      while (range.contains(nextVersion) && nextVersion <= pointer.version()) {
        int limit = (int) Math.min(VERSION_PAGE_SIZE, range.upperEndpoint() - nextVersion);
        List<Snapshot> page = index.listSnapshots(nextVersion, limit);
        for (Snapshot snapshot : page) {
          if (range.contains(snapshot.getVersion())) {
            versionCount++;
            enqueue(
                snapshot.getRootRef(),
                new Visit(NodeKind.ROOT, Range.singleton(snapshot.getVersion())));
          }
        }
        nextVersion = page.getLast().getVersion() + 1;
      }
    }
  }

  private void enqueue(NodeRef ref, Visit visit) {
    frontier
        .computeIfAbsent(ref.pack(), _ -> new TreeMap<>(Comparator.comparingInt(NodeRef::offset)))
        .merge(
            ref,
            visit,
            (old, added) ->
                new Visit(
                    old.kind == NodeKind.OTHER ? added.kind : old.kind,
                    old.versions.span(added.versions)));
  }

  private void startPackRead(PackId pack) {
    packReads.computeIfAbsent(
        pack, _ -> scheduler.startTask(() -> store.getObject(pack.getObjectKey())));
  }

  // Children precede their parents in a pack, so descending offsets visit each node once.
  private void verifyPack(PackId pack, NavigableMap<NodeRef, Visit> nodes) {
    byte[] content = scheduler.getResult(requireNonNull(packReads.remove(pack)));
    PackTrailer.read(pack.getObjectKey(), content);
    byteCount += content.length;
    for (var next = nodes.pollLastEntry(); next != null; next = nodes.pollLastEntry()) {
      NodeRef ref = next.getKey();
      Visit visit = next.getValue();
      Node node =
          Node.parse(ref, UnsafeByteOperations.unsafeWrap(content, ref.offset(), ref.length()));
      for (int i = 0; i < node.getChildren().size(); i++) {
        enqueue(
            node.getChildren().get(i), new Visit(visit.kind.getChildKind(node, i), visit.versions));
      }
      for (FileEntry entry : visit.kind.getEntries(node)) {
        entry.content().listFiles().forEach(file -> addPendingFile(pack, file, visit.versions));
      }
    }
  }

  private void addPendingFile(PackId pack, FileLocation file, Range<Long> versions) {
    if (resumedCursor.covers(pack.sequence(), file.objectKey())) {
      return;
    }
    DataObject object =
        pendingObjects.computeIfAbsent(file.objectKey(), _ -> new DataObject(versions));
    object.versions = object.versions.span(versions);
    pendingFileCount += object.files.add(file) ? 1 : 0;
  }

  private void verifyPendingFiles() {
    List<DataObject> objects = List.copyOf(pendingObjects.values());
    // A pack and its checkpoint share a sequence, so the next one's may have been walked in part.
    long nextSequence = frontier.isEmpty() ? -1 : frontier.firstKey().sequence();
    BitSet checkedIndexes = new BitSet();
    batches.runJob(
        FileTask.Kind.VERIFY_OBJECTS,
        objects,
        object -> FileBatches.createItem(object.files).build(),
        batch -> {
          checkLocally(batch.unfinished());
          for (DataObject object : batch.items()) {
            fileCount += object.files.size();
            byteCount += object.files.stream().mapToLong(FileLocation::length).sum();
          }
          checkedIndexes.set(batch.startIndex(), batch.startIndex() + batch.items().size());
          int checkedCount = checkedIndexes.nextClearBit(0);
          if (checkedCount > 0) {
            advanceCursor(nextSequence + 1, objects.get(checkedCount - 1).getKey());
          }
          reportProgress();
        },
        this::reportProgress);
    batchSequence = nextSequence;
    advanceCursor(nextSequence + 1, "");
    reportProgress();
    pendingObjects.clear();
    pendingFileCount = 0;
  }

  /** A resumed run must find a problem again, so the cursor stays before the first. */
  private void advanceCursor(long lastSequence, String lastKey) {
    if (problemCount == 0) {
      cursor =
          cursor.advanceTo(
              new VerificationCursor(firstSequence, batchSequence, lastSequence, lastKey));
    }
  }

  private void checkLocally(List<DataObject> objects) {
    checks.checkObjects(
        Lists.transform(objects, object -> object.files),
        (index, check) -> {
          checkObject(objects.get(index).getKey(), objects.get(index).versions, check);
          if (++checkCount % MAX_CONCURRENT_READS == 0) {
            reportProgress();
          }
        });
  }

  private void reportProgress() {
    progressListener.accept(createReport());
  }

  /** Like {@link #checkReference}, for a check that reads only the object {@code key}. */
  public void checkObject(String key, Range<Long> versions, Runnable check) {
    long earlierProblemCount = problemCount;
    checkReference(versions, check);
    if (problemCount > earlierProblemCount) {
      damageListener.accept(key);
    }
  }

  /**
   * Runs {@code check} on an object that the ends of {@code versions} need. Cleanup may delete it
   * only once that whole span has expired.
   */
  public void checkReference(Range<Long> versions, Runnable check) {
    try {
      check.run();
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.DATA_CORRUPTED) {
        throw e;
      }
      if (retainedReader.get().ranges().intersects(versions)
          && ++problemCount <= MAX_REPORTED_PROBLEMS) {
        problems.add("version %d: %s".formatted(versions.upperEndpoint(), e.getMessage()));
      }
    }
  }

  public VerificationReport createReport() {
    return new VerificationReport(
        versionCount,
        metadataObjectCount,
        fileCount,
        byteCount,
        frontier.size(),
        problemCount,
        problems,
        cursor.format());
  }
}
