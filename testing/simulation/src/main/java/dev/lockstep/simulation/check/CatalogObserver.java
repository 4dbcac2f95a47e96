package dev.lockstep.simulation.check;

import static java.util.stream.Collectors.toSet;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.commit.intent.Intent;
import dev.lockstep.commit.intent.Intents;
import dev.lockstep.commit.proto.RetentionProtos;
import dev.lockstep.commit.retention.Retention;
import dev.lockstep.commit.retention.VersionSet;
import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.format.Messages;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.pack.Node;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.root.CommitInfo;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.format.table.DeletionVector;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableManifest;
import dev.lockstep.simulation.cluster.Row;
import dev.lockstep.simulation.cluster.Tables;
import dev.lockstep.simulation.runtime.CatalogServer;
import dev.lockstep.storage.ObjectNotFoundException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs after every event, and checks each change of the root pointer, intents and retention. */
public final class CatalogObserver {
  private final CatalogServer catalog;
  private final GuardedStore store;
  private final History history;
  private final Map<NodeRef, Node> nodes = new HashMap<>();
  private final Map<NodeRef, Set<String>> objectsBySubtree = new HashMap<>();
  private final Map<FileLocation, List<Row>> rowsByFile = new HashMap<>();
  private final Set<NodeRef> entryGroups = new HashSet<>();
  private final Set<NodeRef> fileIndexes = new HashSet<>();
  private final Set<FileLocation> deletionVectors = new HashSet<>();
  private final Set<Long> sharingTableIds = new HashSet<>();
  private final NodeReader reader = refs -> refs.stream().map(this::readNode).toList();

  private long observedTransactionCount;
  private long rotationCount;
  private @Nullable RootPointer root;
  private VersionSet retainedVersions = VersionSet.from(0);
  private Set<String> openAttemptIds = Set.of();
  private LongConsumer swapListener = _ -> {};

  public CatalogObserver(CatalogServer catalog, GuardedStore store, History history) {
    this.catalog = catalog;
    this.store = store;
    this.history = history;
  }

  /** Returns the attempts that have an intent now. The result does not change. */
  public Set<String> getOpenAttemptIds() {
    return openAttemptIds;
  }

  /** Returns a reader that takes no simulated time, and still has the nodes of expired versions. */
  public NodeReader getNodeReader() {
    return reader;
  }

  Catalog getCatalog() {
    return catalog.getState();
  }

  /** Calls {@code listener}, which must not block, with the version of each root swap. */
  public void setSwapListener(LongConsumer listener) {
    swapListener = listener;
  }

  public long getEpoch() {
    return root == null ? 0 : root.head().pack().epoch();
  }

  /** Returns how many groups of entries and roots of file indexes have been published. */
  public Map<String, Long> countManifestNodes() {
    return Map.of(
        "entry_groups",
        (long) entryGroups.size(),
        "file_indexes",
        (long) fileIndexes.size(),
        "deletion_vectors",
        (long) deletionVectors.size(),
        "shared_indexes",
        (long) sharingTableIds.size());
  }

  public void checkCatalog() {
    if (observedTransactionCount == catalog.getTransactionCount()) {
      return;
    }
    observedTransactionCount = catalog.getTransactionCount();
    catalog.getState().read(Retention.PATH).ifPresent(this::checkRetention);
    Set<String> previousAttemptIds = openAttemptIds;
    List<Intent> intents = Intents.listIntents(catalog.getState());
    intents.forEach(this::checkBaseVersion);
    openAttemptIds = intents.stream().map(Intent::getAttemptId).collect(toSet());
    store.setOpenAttempts(openAttemptIds);
    RootPointer next =
        catalog
            .getState()
            .read(RootEntry.PATH)
            .map(entry -> RootPointer.fromBytes(entry.value()))
            .orElse(null);
    if (next != null) {
      Optional.ofNullable(RootEntry.readLatest(getCatalog()).witnesses())
          .ifPresent(history.getFreshness()::recordWitnessSet);
    }
    if (next == null || next.equals(root)) {
      return;
    }
    try {
      checkSwap(next, previousAttemptIds);
    } catch (ObjectNotFoundException e) {
      throw new Promise.Violation(Promise.DURABILITY, "a published root needs " + e.getKey());
    }
    root = next;
  }

  /** Cleanup may already be deleting an expired version, so it must never be retained again. */
  private void checkRetention(Entry entry) {
    VersionSet next = Retention.parseRetainedVersions(entry);
    Promise.RETENTION.checkKept(
        retainedVersions.containsAll(next), "%s grew to %s", retainedVersions, next);
    var record = Messages.parse(RetentionProtos.RetentionRecord.parser(), entry.value());
    Promise.RETENTION.checkKept(
        record.getRotationCount() >= rotationCount,
        "rotation %s was undone, with its pins",
        rotationCount);
    rotationCount = record.getRotationCount();
    // Later rotations move the watermark up to the start of the newest generation.
    List<Long> endpoints = record.getGenerationsList().getLast().getVersionsList();
    Promise.RETENTION.checkKept(
        !history.getFreshness().isMajorityBelow(endpoints.get(endpoints.size() - 2)),
        "the generation %s lacks the version of a majority of the witnesses",
        endpoints);
    store.checkRetained(next);
    retainedVersions = next;
  }

  private void checkBaseVersion(Intent intent) {
    Promise.RETENTION.checkKept(
        retainedVersions.containsAll(VersionSet.from(intent.baseVersion())),
        "the base version of %s has expired",
        intent);
  }

  private void checkSwap(RootPointer next, Set<String> previousAttemptIds) {
    VersionIndex versions = new VersionIndex(reader, Head.read(reader, next));
    if (root != null) {
      NodeRef previousRoot = root.root();
      Promise.DURABILITY.checkKept(
          next.getSequence() > root.getSequence()
              && versions
                  .findSnapshot(root.version())
                  .filter(snapshot -> snapshot.getRootRef().equals(previousRoot))
                  .isPresent(),
          "%s does not descend from %s",
          next,
          root);
    }
    for (long version = history.getLatestVersion() + 1; version <= next.version(); version++) {
      checkVersion(versions.findSnapshot(version).orElseThrow(), previousAttemptIds);
    }
    history.recordDatasets(next.version(), Snapshot.open(reader, next).listDatasets());
    swapListener.accept(next.version());
    store.setHead(next.version(), new HashSet<>(listObjects(next.head())));
  }

  private void checkVersion(Snapshot snapshot, Set<String> previousAttemptIds) {
    Set<String> objects = new HashSet<>(listObjects(snapshot.getRootRef()));
    List<List<Row>> rowsByTable = new ArrayList<>();
    for (int tableIndex = 0; tableIndex < Tables.TABLE_COUNT; tableIndex++) {
      List<Row> rows = new ArrayList<>();
      for (FileEntry entry : Tables.listEntries(snapshot, tableIndex)) {
        FileLocation file = Tables.getLocation(entry);
        DeletionVector vector = entry.content().findFile().orElseThrow().deletionVector();
        objects.add(file.objectKey());
        if (vector != null) {
          objects.add(vector.location().objectKey());
          deletionVectors.add(vector.location());
        }
        rows.addAll(rowsByFile.computeIfAbsent(file, _ -> Tables.readRows(store, List.of(entry))));
      }
      rowsByTable.add(rows);
      TableManifest manifest = snapshot.getTable(Tables.getTarget(tableIndex).name()).getManifest();
      entryGroups.addAll(manifest.groups());
      Stream.ofNullable(manifest.index()).forEach(fileIndexes::add);
    }
    snapshot.findTable(Tables.CLONE_NAME).ifPresent(clone -> addObjects(clone, objects));
    CommitInfo commit = snapshot.getRootManifest().commit();
    // Like maintenance, a clone must leave the rows of the other tables as they are.
    history
        .appendVersion(
            commit.message().equals(Tables.CLONE_MESSAGE) ? "" : commit.key(), rowsByTable)
        .ifPresent(
            attemptId ->
                Promise.RECOVERY.checkKept(
                    previousAttemptIds.contains(attemptId) && !openAttemptIds.contains(attemptId),
                    "attempt=%s did not commit together with the deletion of its intent",
                    attemptId));
    history.recordDatasets(snapshot.getVersion(), snapshot.listDatasets());
    store.addVersion(snapshot.getVersion(), objects);
  }

  private void addObjects(Table clone, Set<String> objects) {
    if (clone.getManifest().sharedEntries() != null) {
      sharingTableIds.add(clone.getId());
    }
    clone
        .listEntries(Filter.all())
        .forEach(
            entry -> entry.content().listFiles().forEach(file -> objects.add(file.objectKey())));
  }

  private Set<String> listObjects(NodeRef ref) {
    Set<String> objects = objectsBySubtree.get(ref);
    if (objects == null) {
      objects = new HashSet<>();
      objects.add(ref.pack().getObjectKey());
      for (NodeRef child : readNode(ref).getChildren()) {
        objects.addAll(listObjects(child));
      }
      objectsBySubtree.put(ref, objects);
    }
    return objects;
  }

  private Node readNode(NodeRef ref) {
    return nodes.computeIfAbsent(ref, new NodeFetcher(store::getRange)::readNode);
  }
}
