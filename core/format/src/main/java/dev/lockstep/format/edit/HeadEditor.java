package dev.lockstep.format.edit;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.lockstep.format.Feature;
import dev.lockstep.format.FeatureSet;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ChangeSource;
import dev.lockstep.format.change.ConflictScreen;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.ledger.LedgerEditor;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.NodeWriter;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.pack.PackWriter;
import dev.lockstep.format.root.CommitInfo;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Definition;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.PackSummary;
import dev.lockstep.format.root.RootManifest;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.format.table.Table;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds one metadata pack from a batch of commits. Each commit applies wholly or not at all, and
 * gets the next version. Not thread-safe.
 */
public final class HeadEditor {
  /**
   * A commit. Its creation takes work that the serial section should not do.
   *
   * @param key its idempotency key, or empty for maintenance
   * @param plan null if the commit is not of that kind
   */
  public record KeyedChanges(
      ChangeSet changeSet,
      String key,
      @Nullable AttachedPack attachedPack,
      @Nullable AppendPlan plan) {
    public KeyedChanges(ChangeSet changeSet, String key, @Nullable AttachedPack attachedPack) {
      this(changeSet, key, attachedPack, AppendPlan.tryCreate(changeSet, attachedPack));
    }

    public KeyedChanges(ChangeSet changeSet, String key) {
      this(changeSet, key, null);
    }
  }

  /** From this mean number of commits in a pack on, see {@link TableEditor#writeManifest}. */
  private static final int MIN_BUSY_PACK_COMMITS = 4;

  /** The weight of the latest pack in that mean. */
  private static final double PACK_WEIGHT = 0.125;

  /** Any manifest may use these, whatever its commit changes. */
  private static final FeatureSet ALWAYS_REQUIRED_FEATURES = FeatureSet.of(Feature.ENTRY_GROUPS);

  private final NodeReader reader;
  private final PackWriter pack;
  private final String packKey;
  private final @Nullable RootPointer basePointer;
  private final LedgerEditor ledger;
  private final NavigableMap<ByteString, Optional<VersionIndex.VersionRecord>> newVersions =
      VersionIndex.TREE.createEdits();
  private final Map<String, Optional<Dataset>> changedDatasets = new LinkedHashMap<>();
  private final List<ChangeSet> changeSets = new ArrayList<>();
  private final List<Supplier<List<EmbeddedFile>>> files = new ArrayList<>();
  private FeatureSet features = ALWAYS_REQUIRED_FEATURES;
  private double meanPackCommits;
  private BatchState state;
  private @Nullable NodeRef conflictIndex;
  private OptionalLong publishedVersion = OptionalLong.empty();

  private HeadEditor(
      NodeReader reader,
      PackWriter pack,
      @Nullable RootPointer basePointer,
      BatchState state,
      @Nullable NodeRef ledgerRoot) {
    this.reader = reader;
    this.pack = pack;
    this.packKey = pack.getPackId().getObjectKey();
    this.basePointer = basePointer;
    this.state = state;
    this.ledger = LedgerEditor.open(ledgerRoot);
  }

  /**
   * Starts the pack that follows {@code base}. {@code reader} must be able to read the nodes of
   * {@code base}.
   */
  public static HeadEditor open(NodeReader reader, RootPointer base, long epoch) {
    return open(reader, base, new PackWriter(epoch, base.getSequence() + 1));
  }

  private static HeadEditor open(NodeReader reader, RootPointer base, PackWriter pack) {
    Head head = Head.read(reader, base);
    return new HeadEditor(reader, pack, base, BatchState.of(head), head.ledger());
  }

  /** Returns the first pack of a warehouse, with the empty version 0. */
  public static SealedPack createWarehouse(long epoch, Instant now) {
    NodeReader noNodes =
        refs -> {
          throw new IllegalStateException("an empty warehouse has no stored node: " + refs);
        };
    PackWriter pack = new PackWriter(epoch, 1);
    long timestampMicros = Timestamps.toMicros(now);
    CommitInfo commit =
        new CommitInfo(
            0, Timestamps.toInstant(timestampMicros), "", "create the warehouse", true, List.of());
    NodeRef root =
        pack.openScope(PackWriter.SHARED_SCOPE, noNodes)
            .write(RootManifest.CODEC, new RootManifest(commit, null, null));
    HeadEditor editor =
        new HeadEditor(
            noNodes,
            pack,
            null,
            new BatchState(0, timestampMicros, root, null, null, null, null),
            null);
    editor.indexVersion();
    return editor.seal();
  }

  /**
   * Fills the cache behind {@code reader} with the nodes that screening and applying {@code
   * changeSet} on {@code base} read. It blocks, so it runs outside the serial section.
   */
  public static void warmUp(
      NodeReader reader, RootPointer base, ChangeSet changeSet, long validatedVersion) {
    Snapshot snapshot = Snapshot.open(reader, base);
    snapshot.prefetchTables(changeSet.listUsedTables());
    snapshot.prefetchTables(
        changeSet.readSet().definitions().stream()
            .flatMap(
                read ->
                    read.definition() instanceof Definition.Schema(TableName name)
                        ? Stream.of(name)
                        : Stream.empty())
            .toList());
    Table.prefetchGroups(
        reader,
        changeSet.changes().stream()
            .flatMap(
                change ->
                    change instanceof Change.Compact compact
                        ? snapshot.findTable(compact.target().name()).stream()
                        : Stream.empty())
            .toList());
    for (TableRead read : changeSet.readSet().reads()) {
      if (read.coversRows()) {
        var _ =
            read.findTable(snapshot)
                .flatMap(table -> ChangeSource.MANIFESTS.listChanges(table, validatedVersion));
      }
    }
    HeadEditor dryRun = open(reader, base, 0);
    try {
      dryRun.apply(changeSet, "", Instant.EPOCH);
    } catch (ChangeRefusedException expected) {
      // The real run is refused at the same point, and needs no other node.
      return;
    }
    dryRun.seal();
  }

  /** Returns the latest version of the batch, which is not yet published. */
  public long getVersion() {
    return state.version();
  }

  public int getSizeBytes() {
    return pack.getPackBytes() + pack.getCheckpointBytes();
  }

  /** Returns the latest version of the batch. Stored nodes are read from {@code source}. */
  public Snapshot getSnapshot(NodeReader source) {
    return state.openSnapshot(pack.openScope(PackWriter.SHARED_SCOPE, source));
  }

  /** As {@link #apply(KeyedChanges, Instant, NodeReader)}, blocking on cache misses. */
  public long apply(ChangeSet changeSet, String key, Instant now) {
    return apply(new KeyedChanges(changeSet, key), now, reader);
  }

  /**
   * Applies {@code commit} and returns its version. It checks names, ids and schemas, but not row
   * conflicts; see {@link ConflictScreen}. After any exception the batch is as it was.
   *
   * @param source reads stored nodes; a cache-only reader keeps the call from blocking
   * @throws ChangeRefusedException if a change does not fit the latest version
   */
  public long apply(KeyedChanges commit, Instant now, NodeReader source) {
    PackWriter.Savepoint savepoint = pack.createSavepoint();
    try {
      if (commit.plan == null || !tryAppend(commit, commit.plan, now, source)) {
        pack.rollBack(savepoint);
        applyChanges(commit, now, source);
      }
      return state.version();
    } catch (RuntimeException e) {
      pack.rollBack(savepoint);
      throw e;
    }
  }

  private boolean tryAppend(KeyedChanges commit, AppendPlan plan, Instant now, NodeReader source) {
    AttachedPack attached = plan.attachedPack;
    AppendEditor.Placement placement =
        attached == null
            ? new AppendEditor.Placement(plan.objectKey, /* packOffset= */ 0, state.version() + 1)
            : new AppendEditor.Placement(
                packKey, pack.reserveBytes(attached.content().size()), getPackVersion());
    CommitEditor editor = openCommitEditor(source);
    if (!editor.tryAppend(plan, placement, isBusy())) {
      return false;
    }
    finishCommit(
        editor,
        commit,
        now,
        attached == null ? null : () -> plan.listEmbeddedFiles(packKey, placement.packOffset()));
    features = features.plus(plan.requiredFeatures);
    return true;
  }

  private void applyChanges(KeyedChanges commit, Instant now, NodeReader source) {
    FeatureSet requiredFeatures = commit.changeSet.getRequiredFeatures();
    List<EmbeddedFile> embedded = new ArrayList<>();
    AttachedPack attached = commit.attachedPack;
    CommitEditor editor = openCommitEditor(source);
    editor.applyChanges(
        attached == null ? commit.changeSet : attached.embedFiles(commit.changeSet, pack, embedded),
        basePointer == null ? null : basePointer.head(),
        isBusy());
    finishCommit(editor, commit, now, embedded.isEmpty() ? null : () -> embedded);
    features = features.plus(requiredFeatures);
  }

  private CommitEditor openCommitEditor(NodeReader source) {
    return new CommitEditor(pack, source, state, getPackVersion(), ledger.openNested());
  }

  private boolean isBusy() {
    return meanPackCommits >= MIN_BUSY_PACK_COMMITS;
  }

  /** Only the writing of the root can fail. */
  private void finishCommit(
      CommitEditor editor,
      KeyedChanges commit,
      Instant now,
      @Nullable Supplier<List<EmbeddedFile>> embeddedFiles) {
    if (files.isEmpty() && embeddedFiles != null) {
      editor.getLedger().addPackWithFiles(pack.getPackId(), getPackVersion());
    }
    state = editor.writeRoot(commit.changeSet, commit.key, now);
    editor.getLedger().mergeIntoParent();
    if (embeddedFiles != null) {
      files.add(embeddedFiles);
    }
    changedDatasets.putAll(editor.getChangedDatasets());
    changeSets.add(commit.changeSet);
    indexVersion();
  }

  /** Returns the first version of the batch. */
  private long getPackVersion() {
    return basePointer == null ? 0 : basePointer.version() + 1;
  }

  /** Returns the editor of the next pack. The reader must be able to read {@code sealed}. */
  public HeadEditor openNext(SealedPack sealed) {
    PackId id = pack.getPackId();
    HeadEditor next =
        open(
            reader,
            sealed.getPointer(),
            new PackWriter(id.epoch(), id.sequence() + 1, pack.getNodeBytes()));
    next.meanPackCommits = meanPackCommits + PACK_WEIGHT * (newVersions.size() - meanPackCommits);
    return next;
  }

  private void indexVersion() {
    newVersions.put(
        VersionIndex.toKey(state.version()),
        Optional.of(new VersionIndex.VersionRecord(state.timestampMicros(), state.root())));
  }

  /** Returns the writer for the nodes under {@link #setOutcomes}. */
  public NodeWriter getSharedWriter() {
    return pack.openScope(PackWriter.SHARED_SCOPE, reader);
  }

  /**
   * Returns the current outcomes. A checkpoint moves them, so read this just before updating them.
   */
  public @Nullable NodeRef getOutcomes() {
    return state.outcomes();
  }

  public void setOutcomes(@Nullable NodeRef outcomes) {
    state = state.withOutcomes(outcomes);
  }

  /** {@code root} must cover {@link #getVersion}, so a later pack does not inherit it. */
  public void setConflictIndex(NodeRef root) {
    conflictIndex = root;
  }

  /** Makes {@code version} the next one. The skipped ones read as expired. */
  public void skipVersionsBefore(long version) {
    state = state.withRoot(version - 1, state.root());
  }

  /** Records in the pack that a catalog restore must not discard {@code version}. */
  public void setPublishedVersion(long version) {
    publishedVersion = OptionalLong.of(version);
  }

  /** Finishes the pack. Call it once. */
  public SealedPack seal() {
    NodeWriter writer = getSharedWriter();
    long firstVersion = basePointer == null ? 0 : basePointer.version();
    if (files.isEmpty()) {
      ledger.addPack(pack.getPackId(), firstVersion, 0);
    }
    if (pack.getCheckpointBytes() > 0) {
      ledger.addPack(pack.getCheckpointId(), firstVersion, pack.getCheckpointBytes());
    }
    NodeRef versionIndex =
        requireNonNull(VersionIndex.TREE.update(writer, state.versionIndex(), newVersions));
    Head head =
        new Head(
            state.version(),
            state.timestampMicros(),
            state.root(),
            versionIndex,
            ledger.writeTree(writer),
            state.droppedTables(),
            state.outcomes(),
            conflictIndex,
            state.sourceHolds());
    if (basePointer != null) {
      writer.supersede(basePointer.head());
    }
    features =
        features.plus(basePointer == null ? FeatureSet.NONE : basePointer.requiredFeatures());
    RootPointer pointer =
        new RootPointer(state.version(), state.root(), writer.write(Head.CODEC, head), features);
    return new SealedPack(
        pack,
        new PackSummary(pointer, basePointer, publishedVersion),
        changedDatasets,
        changeSets,
        files);
  }
}
