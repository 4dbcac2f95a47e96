package dev.lockstep.format.edit;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.ledger.LedgerEditor;
import dev.lockstep.format.ledger.ReferenceChange;
import dev.lockstep.format.pack.NodeEvacuator;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.NodeRelocator;
import dev.lockstep.format.pack.NodeWriter;
import dev.lockstep.format.pack.PackWriter;
import dev.lockstep.format.root.CommitInfo;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.root.RootManifest;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.SharedEntries;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableEditor;
import dev.lockstep.format.tree.Tree;
import dev.lockstep.format.tree.TreeType;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies one change set on top of a {@link BatchState}. It is discarded if anything throws. */
final class CommitEditor {
  /**
   * The most records that one maintenance step edits, which bounds its time in the serial section.
   */
  private static final int MAX_STEP_RECORDS = 4_096;

  /** Manifests of dropped tables by table id. Dropping costs the same for any number of files. */
  private static final Tree<Relation, TreeType.NoSummary> DROPPED_TABLES = Relation.TREE;

  private final PackWriter pack;
  private final NodeReader source;
  private final NodeWriter writer;
  private final BatchState base;
  private final long version;
  private final NamespaceEditor namespace;
  private final RootEditor root;
  private final LedgerEditor ledger;
  private @Nullable AppendPlan appendedPlan;
  private @Nullable NodeRef versionIndex;
  private @Nullable NodeRef droppedTables;
  private @Nullable NodeRef outcomes;
  private @Nullable NodeRef sourceHolds;
  private @Nullable NodeRef branchIndex;

  CommitEditor(
      PackWriter pack, NodeReader source, BatchState base, long packVersion, LedgerEditor ledger) {
    this.pack = pack;
    this.source = source;
    this.writer = pack.openScope(PackWriter.SHARED_SCOPE, source);
    this.base = base;
    this.version = base.version() + 1;
    RootManifest baseRoot = writer.read(base.root(), RootManifest.CODEC);
    this.namespace = new NamespaceEditor(pack, source, baseRoot.datasets());
    this.branchIndex = baseRoot.branchIndex();
    this.root =
        new RootEditor(
            namespace,
            version,
            packVersion,
            Timestamps.toInstant(base.timestampMicros()).getEpochSecond());
    this.ledger = ledger;
    this.versionIndex = base.versionIndex();
    this.droppedTables = base.droppedTables();
    this.outcomes = base.outcomes();
    this.sourceHolds = base.sourceHolds();
  }

  /**
   * Applies the changes and writes everything below the dataset tree.
   *
   * @param storedHead the head that the batch started from
   * @param isBusy see {@link TableEditor#writeManifest}
   */
  void applyChanges(ChangeSet changeSet, @Nullable NodeRef storedHead, boolean isBusy) {
    root.checkReads(changeSet.readSet(), base.openSnapshot(writer));
    for (Change change : changeSet.changes()) {
      switch (change) {
        case Change.Checkpoint checkpoint ->
            applyCheckpoint(checkpoint, requireNonNull(storedHead));
        case Change.RetireCheckpoints retire ->
            retireCheckpoints(retire, requireNonNull(storedHead));
        case Change.Expire expire -> applyExpire(expire);
        case Change.ReleaseDroppedTables _ -> releaseDroppedTables();
        default -> root.apply(change);
      }
    }
    root.writeTables(isBusy);
  }

  /** Like {@link #applyChanges}; see {@link AppendEditor#tryApply} for a result of false. */
  boolean tryAppend(AppendPlan plan, AppendEditor.Placement placement, boolean isBusy) {
    Dataset dataset = namespace.findDataset(plan.dataset).orElse(null);
    if (dataset == null || !dataset.name().equals(plan.dataset)) {
      return false;
    }
    long epochSecond = Timestamps.toInstant(base.timestampMicros()).getEpochSecond();
    NodeRef relations =
        new AppendEditor(
                plan, placement, namespace.getWriter(plan.dataset), version, epochSecond, isBusy)
            .tryApply(Relation.openTree(writer, dataset.relations()));
    if (relations == null) {
      return false;
    }
    namespace.putDataset(new Dataset(dataset.name(), relations));
    if (plan.fileCount > 0) {
      root.addedReferences.addReference(
          placement.objectKey(), placement.objectVersion(), plan.fileCount);
    }
    appendedPlan = plan;
    return true;
  }

  /** A shared entry was never counted. Its objects only learn that they were needed until now. */
  private static List<ReferenceChange> listReleases(
      List<FileEntry> ownEntries, List<FileEntry> sharedEntries) {
    List<ReferenceChange> changes = ReferenceChange.listForEntries(ownEntries, -1);
    return sharedEntries.isEmpty()
        ? changes
        : Stream.concat(changes.stream(), ReferenceChange.listForEntries(sharedEntries, 0).stream())
            .toList();
  }

  LedgerEditor getLedger() {
    return ledger;
  }

  /** Writes the root and returns the state after the commit. */
  BatchState writeRoot(ChangeSet changeSet, String key, Instant now) {
    NodeRef datasets = namespace.writeDatasetTree();
    if (!ledger.addReferences(writer, root.addedReferences.listChanges(), version)) {
      throw new ChangeRefusedException("the version to restore", "has expired");
    }
    releaseReferences(root.removedReferences.listChanges());
    releaseReferences(root.removedSharedReferences.listChanges());
    HoldEditor holds = new HoldEditor(writer, versionIndex, version);
    sourceHolds =
        holds.endHolds(
            holds.addHolds(sourceHolds, root.sourceVersionsByTableId), root.adoptedTableIds);
    var dropped = DROPPED_TABLES.createEdits();
    root.droppedTables.forEach(
        (tableId, manifest) ->
            dropped.put(Value.ofLong(tableId).bytes(), linkDroppedTable(manifest)));
    droppedTables = DROPPED_TABLES.update(writer, droppedTables, dropped);

    long timestampMicros = Math.max(base.timestampMicros(), Timestamps.toMicros(now));
    if (appendedPlan == null) {
      editBranches(changeSet, Timestamps.toInstant(timestampMicros));
    }
    CommitInfo commit =
        new CommitInfo(
            version,
            Timestamps.toInstant(timestampMicros),
            key,
            changeSet.message(),
            appendedPlan == null && changeSet.isMaintenance(),
            appendedPlan == null ? List.copyOf(root.changedTables) : appendedPlan.changedTables);
    writer.supersede(base.root());
    NodeRef rootRef =
        writer.write(RootManifest.CODEC, new RootManifest(commit, datasets, branchIndex));
    return new BatchState(
        version, timestampMicros, rootRef, versionIndex, droppedTables, outcomes, sourceHolds);
  }

  /** Runs after the tables have taken their references, so that a published file keeps one. */
  private void editBranches(ChangeSet changeSet, Instant now) {
    BranchEditor editor = new BranchEditor(writer, version, now, versionIndex);
    NodeRef edited = editor.applyChanges(branchIndex, changeSet);
    if (!Objects.equals(edited, branchIndex)) {
      if (!ledger.addReferences(
          writer, ReferenceChange.listForEntries(editor.addedEntries, 1), version)) {
        throw new ChangeRefusedException("the previous check of the branch", "has expired");
      }
      releaseReferences(ReferenceChange.listForEntries(editor.removedEntries, -1));
      branchIndex = edited;
    }
  }

  Map<String, Optional<Dataset>> getChangedDatasets() {
    return namespace.getChangedDatasets();
  }

  private void releaseReferences(List<ReferenceChange> changes) {
    checkState(
        ledger.addReferences(writer, changes, version),
        "the ledger lacks an object of %s",
        changes);
  }

  private void applyCheckpoint(Change.Checkpoint checkpoint, NodeRef storedHead) {
    // What the stored head does not use, no later head can.
    ledger.dropUnreferencedPacks(writer, storedHead, version, MAX_STEP_RECORDS);
    NodeRelocator relocator =
        new NodeRelocator(pack, source, checkpoint.packsBefore(), checkpoint.checkpointsBefore());
    namespace.relocate(relocator);
    moveSharedTrees(
        ref -> {
          relocator.prefetch(List.of(ref));
          return relocator.relocate(PackWriter.SHARED_SCOPE, ref);
        });
  }

  private void retireCheckpoints(Change.RetireCheckpoints retire, NodeRef storedHead) {
    // Only within one epoch is the stored head certain to descend from the one that was searched.
    if (retire.plan().headPack().epoch() != storedHead.pack().epoch()) {
      throw new ChangeRefusedException("the plan to retire checkpoints", "is of another epoch");
    }
    ledger.dropPacks(writer, retire.unusedCheckpoints(), version);
    NodeEvacuator evacuator = new NodeEvacuator(pack, source, retire.plan());
    namespace.evacuateNodes(evacuator);
    moveSharedTrees(ref -> evacuator.evacuateSubtree(PackWriter.SHARED_SCOPE, ref, Set.of()));
  }

  /** Replaces each tree outside the namespace with the equivalent that {@code mover} returns. */
  private void moveSharedTrees(UnaryOperator<NodeRef> mover) {
    versionIndex = moveTree(mover, versionIndex);
    ledger.setRelocatedRoot(moveTree(mover, ledger.getRoot()));
    droppedTables = moveTree(mover, droppedTables);
    outcomes = moveTree(mover, outcomes);
    sourceHolds = moveTree(mover, sourceHolds);
    branchIndex = moveTree(mover, branchIndex);
  }

  private static @Nullable NodeRef moveTree(UnaryOperator<NodeRef> mover, @Nullable NodeRef ref) {
    return ref == null ? null : mover.apply(ref);
  }

  private void applyExpire(Change.Expire expire) {
    if (!ledger.removeObjects(writer, expire.objects())) {
      throw new ChangeRefusedException("an expired object", "was restored or already released");
    }
    var edits = VersionIndex.TREE.createEdits();
    for (Range<Long> range : expire.versions()) {
      checkArgument(
          range.upperEndpoint() <= base.version(), "versions %s include the latest one", range);
      LongStream.range(range.lowerEndpoint(), range.upperEndpoint())
          .forEach(expired -> edits.put(VersionIndex.toKey(expired), Optional.empty()));
    }
    VersionIndex.TREE.prefetch(writer, versionIndex, edits.keySet());
    // The time of an expired version tells until when its predecessor was the latest.
    for (Range<Long> range : expire.versions()) {
      ByteString keptKey = VersionIndex.toKey(range.lowerEndpoint() - 1);
      var kept = VersionIndex.TREE.find(writer, versionIndex, keptKey);
      var expired =
          VersionIndex.TREE.find(writer, versionIndex, VersionIndex.toKey(range.lowerEndpoint()));
      if (!range.isEmpty() && kept.isPresent() && expired.isPresent()) {
        edits.putIfAbsent(
            keptKey,
            Optional.of(
                new VersionIndex.VersionRecord(
                    kept.get().timestampMicros(),
                    kept.get().root(),
                    expired.get().timestampMicros())));
      }
    }
    versionIndex = VersionIndex.TREE.update(writer, versionIndex, edits);
    sourceHolds =
        new HoldEditor(writer, versionIndex, version).expireHolds(sourceHolds, expire.objects());
  }

  private void releaseDroppedTables() {
    var edits = DROPPED_TABLES.createEdits();
    int remainingRecords = MAX_STEP_RECORDS;
    for (var item :
        DROPPED_TABLES.list(
            writer, droppedTables, ByteString.EMPTY, _ -> true, _ -> true, MAX_STEP_RECORDS / 64)) {
      NodeRef manifest = ((Relation.TableLink) item.getValue()).manifest();
      Table table = new Table(writer, new TableName("dropped", "table"), manifest);
      List<FileEntry> entries = table.listEntries(_ -> true, remainingRecords);
      SharedEntries shared = table.getManifest().sharedEntries();
      Map<Boolean, List<FileEntry>> entriesByIsShared =
          entries.stream()
              .collect(
                  Collectors.partitioningBy(entry -> shared != null && shared.contains(entry)));
      releaseReferences(
          listReleases(
              requireNonNull(entriesByIsShared.get(false)),
              requireNonNull(entriesByIsShared.get(true))));
      remainingRecords -= entries.size();
      if (remainingRecords == 0) {
        TableEditor editor = TableEditor.open(writer, version, /* epochSecond= */ 0, manifest);
        editor.removeEntries(entries.stream().map(FileEntry::getKey).toList());
        edits.put(item.getKey(), linkDroppedTable(editor.writeManifest(/* isBusy= */ false)));
        break;
      }
      edits.put(item.getKey(), Optional.empty());
      if (shared != null) {
        root.adoptedTableIds.add(table.getId());
      }
    }
    droppedTables = DROPPED_TABLES.update(writer, droppedTables, edits);
  }

  private static Optional<Relation> linkDroppedTable(NodeRef manifest) {
    return Optional.of(new Relation.TableLink("", manifest));
  }
}
