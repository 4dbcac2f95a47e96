package dev.lockstep.transaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.predicate.PolicyCondition;
import dev.lockstep.transaction.workspace.BoundTable;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The columns by which compaction will probably sort tables that declare no order: those that this
 * node's queries look up, or else those of row policies. No commit waits for one. Thread-safe.
 */
final class LookupKeys {
  private static final Logger LOG = LoggerFactory.getLogger(LookupKeys.class);
  private static final Duration RELOAD_INTERVAL = Duration.ofMinutes(1);

  private record PolicyColumn(Optional<Integer> id, Deadline nextReload) {}

  private final QueryEngine engine;
  private final SnapshotResolver resolver;
  private final Scheduler scheduler;
  private final Cache<Long, PolicyColumn> policyColumns =
      Caffeine.newBuilder().maximumSize(SchemaCache.MAX_TABLE_COUNT).build();

  LookupKeys(QueryEngine engine, SnapshotResolver resolver, Scheduler scheduler) {
    this.engine = engine;
    this.resolver = resolver;
    this.scheduler = scheduler;
  }

  Optional<Integer> findColumnId(BoundTable table) {
    OptionalInt queriedId = engine.findLookupColumn(table.id());
    if (queriedId.isPresent()) {
      return Optional.of(queriedId.getAsInt());
    }
    PolicyColumn known = policyColumns.getIfPresent(table.id());
    Optional<Integer> columnId = known == null ? Optional.empty() : known.id();
    if (known == null || known.nextReload().hasPassed()) {
      recordColumn(table, columnId);
      scheduler.execute(() -> loadPolicyColumn(table));
    }
    return columnId;
  }

  private void loadPolicyColumn(BoundTable table) {
    try (SnapshotLease lease = resolver.openSnapshot(new VersionSelector.Latest())) {
      Snapshot snapshot = lease.getSnapshot();
      recordColumn(
          table,
          snapshot
              .findTable(table.name())
              .flatMap(found -> PolicyCondition.findClaimColumnId(snapshot, found)));
    } catch (RuntimeException e) {
      LOG.debug("cannot read the policies of table={}", table.name(), e);
    }
  }

  private void recordColumn(BoundTable table, Optional<Integer> columnId) {
    policyColumns.put(
        table.id(), new PolicyColumn(columnId, Deadline.createAfter(scheduler, RELOAD_INTERVAL)));
  }
}
