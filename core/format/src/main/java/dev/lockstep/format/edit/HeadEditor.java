package dev.lockstep.format.edit;

import static com.google.common.base.Preconditions.checkState;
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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds one metadata pack from a batch of commits. Each commit applies wholly or not at all, and
 * gets the next version. Not thread-safe.
 */
public final class HeadEditor {
  /** A commit. {@code key} is its idempotency key, or empty for maintenance. */
  public record KeyedChanges(ChangeSet changeSet, String key, @Nullable AttachedPack attachedPack) {

    public KeyedChanges(ChangeSet changeSet, String key) {
      this(changeSet, key, null);
    }
  }

  private record NextPack(PackWriter writer, long firstVersion) {}

  /** Any manifest may use these, whatever its commit changes. */
  private static final FeatureSet ALWAYS_REQUIRED_FEATURES = FeatureSet.of(Feature.ENTRY_GROUPS);

  private final NodeReader reader;
  private final PackWriter pack;
  private final @Nullable RootPointer basePointer;
  private final LedgerEditor ledger;
  private final NavigableMap<ByteString, Optional<VersionIndex.VersionRecord>> newVersions =
      VersionIndex.TREE.createEdits();
  private final Map<String, Optional<Dataset>> changedDatasets = new LinkedHashMap<>();
  private final List<ChangeSet> changeSets = new ArrayList<>();
  private final List<EmbeddedFile> files = new ArrayList<>();
  private final Deque<PendingCommit> pendingCommits = new ArrayDeque<>();
  private final Map<String, PendingCommit> lastPendingByDataset = new HashMap<>();
  private @Nullable NextPack nextPack;
  private boolean mayHaveStaleCommits;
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

  /** Returns the size of the pack to which the next commit writes. */
  public int getSizeBytes() {
    PackWriter open = nextPack == null ? pack : nextPack.writer;
    return open.getPackBytes() + open.getCheckpointBytes();
  }

  /** Returns the latest version of the batch. Stored nodes are read from {@code source}. */
  public Snapshot getSnapshot(NodeReader source) {
    return state.openSnapshot(pack.openScope(PackWriter.SHARED_SCOPE, source), Map.of());
  }

  /** As {@link #apply(ChangeSet, String, Instant, NodeReader)}, blocking on cache misses. */
  public long apply(ChangeSet changeSet, String key, Instant now) {
    return apply(changeSet, key, now, reader);
  }

  /**
   * Applies {@code changeSet} and returns its version. It checks names, ids and schemas, but not
   * row conflicts; see {@link ConflictScreen}. After any exception the batch is as it was.
   *
   * @param source reads stored nodes; a cache-only reader keeps the call from blocking
   * @throws ChangeRefusedException if a change does not fit the latest version
   */
  public long apply(ChangeSet changeSet, String key, Instant now, NodeReader source) {
    PendingCommit pending =
        startCommit(new KeyedChanges(changeSet, key), Set.of(), source, _ -> {});
    pending.applyChanges();
    return finishCommit(pending, now);
  }

  /**
   * Assigns {@code commit} its version.
   *
   * @param datasets its {@link ChangeSet#findIndependentDatasets independent datasets}; without
   *     any, it must be the only pending commit
   * @param precondition fails the commit by throwing; only {@code datasets} are current in its
   *     argument
   */
  public PendingCommit startCommit(
      KeyedChanges commit,
      Set<String> datasets,
      NodeReader source,
      Consumer<Snapshot> precondition) {
    PendingCommit previous = pendingCommits.peekLast();
    checkState(
        previous == null ? nextPack == null : !previous.datasets.isEmpty() && !datasets.isEmpty(),
        "a commit to datasets=%s cannot start after version=%s",
        datasets,
        state.version());
    PendingCommit pending =
        new PendingCommit(
            commit,
            (previous == null ? state.version() : previous.version) + 1,
            datasets,
            nextPack == null
                ? createBase(pack, getPackVersion())
                : createBase(nextPack.writer, nextPack.firstVersion),
            nextPack == null ? source : pack.openScope(PackWriter.SHARED_SCOPE, source),
            precondition);
    for (String key : datasets) {
      PendingCommit predecessor = lastPendingByDataset.get(key);
      if (predecessor != null) {
        pending.predecessors.put(key, predecessor);
      }
    }
    addPending(pending);
    return pending;
  }

  private void addPending(PendingCommit pending) {
    pendingCommits.add(pending);
    pending.datasets.forEach(key -> lastPendingByDataset.put(key, pending));
  }

  private PendingCommit.Base createBase(PackWriter target, long packVersion) {
    return new PendingCommit.Base(
        target,
        packVersion,
        state,
        ledger.openNested(),
        basePointer == null ? null : basePointer.head());
  }

  /** Returns the first version of the batch. */
  private long getPackVersion() {
    return basePointer == null ? 0 : basePointer.version() + 1;
  }

  /**
   * Returns whether a pending commit may have built on a discarded result. A commit that starts now
   * could then be applied twice as well, so on a busy dataset that would never end.
   */
  public boolean mayHaveStaleCommits() {
    return mayHaveStaleCommits;
  }

  /**
   * Adds the oldest pending commit to the batch, after its {@link PendingCommit#applyChanges}, and
   * returns its version. After an exception nothing of it applies, and its version becomes an empty
   * maintenance version unless it can be assigned again.
   */
  public long finishCommit(PendingCommit pending, Instant now) {
    checkState(
        !isComplete() && pendingCommits.remove().equals(pending),
        "version=%s is not the oldest pending one of its pack",
        pending.version);
    pending.predecessors.clear();
    boolean hasSuccessor = false;
    for (String key : pending.datasets) {
      hasSuccessor |= !lastPendingByDataset.remove(key, pending);
    }
    try {
      if (pending.isStale(state)) {
        mayHaveStaleCommits |= hasSuccessor;
        pending.applyAgain(createBase(pack, getPackVersion()));
      }
      appendCommit(pending, now);
      return pending.version;
    } catch (RuntimeException e) {
      mayHaveStaleCommits |= hasSuccessor && pending.isApplied();
      pending.getResult().writer().discardNodes();
      throw e;
    } finally {
      mayHaveStaleCommits &= !pendingCommits.isEmpty();
    }
  }

  private void appendCommit(PendingCommit pending, Instant now) {
    PendingCommit.Result result = pending.getResult();
    CommitEditor editor = result.editor();
    if (editor == null) {
      throw requireNonNull(result.failure());
    }
    if (!pending.datasets.isEmpty()) {
      editor.rebase(state, ledger.openNested());
    }
    if (files.isEmpty() && !result.files().isEmpty()) {
      editor.getLedger().addPackWithFiles(pack.getPackId(), getPackVersion());
    }
    List<BatchState> emptyVersions =
        state.writeEmptyVersions(pending.openSharedWriter(), pending.version - 1);
    BatchState next =
        editor.writeRoot(
            emptyVersions.isEmpty() ? state : emptyVersions.getLast(),
            pending.commit.changeSet,
            pending.commit.key,
            now);

    pack.mergeNested(result.writer());
    editor.getLedger().mergeIntoParent();
    files.addAll(result.files());
    changedDatasets.putAll(editor.getChangedDatasets());
    changeSets.add(pending.commit.changeSet);
    emptyVersions.forEach(this::addVersion);
    addVersion(next);
  }

  /**
   * Ends the pack with the last pending commit, which must exist. Later commits write to the next
   * pack.
   */
  public void closePack() {
    checkState(nextPack == null, "pack=%s is already closed", pack.getPackId());
    nextPack = new NextPack(createNextWriter(), pendingCommits.getLast().version + 1);
  }

  private PackWriter createNextWriter() {
    return new PackWriter(pack.getPackId().epoch(), pack.getPackId().sequence() + 1);
  }

  public boolean isClosed() {
    return nextPack != null;
  }

  /** Returns whether the pack is closed, and all of its commits have finished. */
  public boolean isComplete() {
    return nextPack != null
        && (pendingCommits.isEmpty() || pendingCommits.getFirst().version >= nextPack.firstVersion);
  }

  /**
   * Writes the versions of the failed last commits of a complete pack, which the next pack cannot
   * have.
   */
  public void fillVersions() {
    checkState(isComplete(), "pack=%s is not complete", pack.getPackId());
    state
        .writeEmptyVersions(getSharedWriter(), requireNonNull(nextPack).firstVersion - 1)
        .forEach(this::addVersion);
  }

  /**
   * Returns the editor of the next pack, with the pending commits. The reader must be able to read
   * {@code sealed}.
   */
  public HeadEditor openNext(SealedPack sealed) {
    HeadEditor next =
        open(reader, sealed.getPointer(), nextPack == null ? createNextWriter() : nextPack.writer);
    pendingCommits.forEach(next::addPending);
    next.mayHaveStaleCommits = mayHaveStaleCommits;
    return next;
  }

  /** Returns an editor that starts the same pack again. No commit may be pending or finished. */
  public HeadEditor openReplacement() {
    checkState(
        pendingCommits.isEmpty() && changeSets.isEmpty(), "pack=%s has commits", pack.getPackId());
    return open(reader, requireNonNull(basePointer), pack.getPackId().epoch());
  }

  private void addVersion(BatchState next) {
    state = next;
    indexVersion();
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
    checkState(
        nextPack == null ? pendingCommits.isEmpty() : nextPack.firstVersion == state.version() + 1,
        "version=%s is not the last of its pack",
        state.version());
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
    FeatureSet features =
        changeSets.stream()
            .map(ChangeSet::getRequiredFeatures)
            .reduce(
                basePointer == null ? FeatureSet.NONE : basePointer.requiredFeatures(),
                FeatureSet::plus)
            .plus(ALWAYS_REQUIRED_FEATURES);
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
