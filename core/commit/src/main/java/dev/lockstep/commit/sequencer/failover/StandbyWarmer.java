package dev.lockstep.commit.sequencer.failover;

import com.google.protobuf.ByteString;
import dev.lockstep.commit.outcome.FilterCache;
import dev.lockstep.commit.outcome.OutcomeWriter;
import dev.lockstep.commit.proto.CommitProtos.SealedPacks;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.sequencer.SequencerContext;
import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.format.edit.DatasetUpdate;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * Fills a standby's caches with what a term needs. The {@link StandbyFeed} brings only new nodes,
 * so this loads the older ones of the outcomes and of the tables that change. All of them are
 * immutable, so a takeover trusts nothing that it would not read from the store. Thread-safe.
 */
public final class StandbyWarmer {
  public static final Duration INTERVAL = Duration.ofSeconds(1);

  /** A standby without the feed keeps only the outcome filters, which take longest to load. */
  private static final Duration COLD_INTERVAL = Duration.ofMinutes(1);

  private static final int MAX_KNOWN_TABLE_COUNT = 100_000;

  /** Bounds the requests of a standby that has just become hot. */
  private static final int MAX_TABLES_PER_STEP = 1024;

  private final SequencerContext context;
  private final FilterCache filterCache;
  private final Set<TableName> knownTables = new HashSet<>();
  private final Queue<TableName> unloadedTables = new ArrayDeque<>();
  private final AtomicBoolean hasNewPacks = new AtomicBoolean();
  private Deadline nextColdStep;

  public StandbyWarmer(SequencerContext context, FilterCache filterCache) {
    this.context = context;
    this.filterCache = filterCache;
    this.nextColdStep = Deadline.createAfter(context.scheduler(), COLD_INTERVAL);
  }

  public void addPacks(SealedPacks packs) {
    for (ByteString encodedUpdate : packs.getUpdatesList()) {
      DatasetUpdate update = DatasetUpdate.fromBytes(encodedUpdate);
      context.nodeCache().add(update.nodes());
      addTables(update.changedTables());
    }
    context.candidateLoader().index().refreshCache(RootPointer.fromBytes(packs.getLastPointer()));
    hasNewPacks.set(true);
  }

  /** Blocks on the store. One thread calls it every {@link #INTERVAL}. */
  public void runStep() {
    boolean isHot = hasNewPacks.getAndSet(false);
    if (!isHot && !nextColdStep.hasPassed()) {
      return;
    }
    nextColdStep = Deadline.createAfter(context.scheduler(), COLD_INTERVAL);
    NodeCache nodes = context.nodeCache();
    RootPointer root = RootEntry.readLatest(context.catalog()).pointer();
    Head head = Head.read(nodes, root);
    filterCache.prefetchFilters(nodes, head);
    if (isHot) {
      // Cached nodes keep their decoded form, so the next term need not decode the recent outcomes.
      var _ =
          new OutcomeWriter(nodes, head.outcomes(), context.outcomePolicy(), context.scheduler());
      loadTables(Snapshot.open(nodes, root), removeUnloadedTables());
    }
  }

  private void loadTables(Snapshot snapshot, List<TableName> names) {
    snapshot.prefetchTables(names);
    context
        .nodeCache()
        .readNodes(
            names.stream()
                .flatMap(name -> snapshot.findTable(name).stream())
                .flatMap(
                    table ->
                        context.nodeCache().readNode(table.getManifestRef()).getChildren().stream())
                .toList());
  }

  private synchronized void addTables(List<TableName> names) {
    if (knownTables.size() > MAX_KNOWN_TABLE_COUNT) {
      knownTables.clear();
      unloadedTables.clear();
    }
    names.stream().filter(knownTables::add).forEach(unloadedTables::add);
  }

  private synchronized List<TableName> removeUnloadedTables() {
    return Stream.generate(unloadedTables::remove)
        .limit(Math.min(unloadedTables.size(), MAX_TABLES_PER_STEP))
        .toList();
  }
}
