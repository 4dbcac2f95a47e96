package dev.lockstep.server.system;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The backlog and freshness of the tables of the datasets whose first compactor is this node, so
 * that the cluster reports each table once. Thread-safe.
 */
public final class TableMetrics {
  private static final Logger LOG = LoggerFactory.getLogger(TableMetrics.class);

  static final int MAX_LABELED_TABLE_COUNT = 2_500;

  /** A scrape must succeed during an outage of the store, and then gets the previous samples. */
  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(1);

  private record Sample(TableName table, long backlog, Instant lastCommitTime) {}

  private final SnapshotResolver resolver;
  private final Membership membership;
  private volatile List<Sample> samples = List.of();
  private @Nullable Thread refresher;

  public TableMetrics(SnapshotResolver resolver, Membership membership) {
    this.resolver = resolver;
    this.membership = membership;
  }

  /** Returns the series of the readable datasets in the Prometheus text format. */
  public String formatText(Predicate<String> isReadable) {
    if (!membership.getSelf().duties().contains(Duty.MAINTENANCE)) {
      return "";
    }
    Uninterruptibles.joinUninterruptibly(startRefresh(), REFRESH_TIMEOUT);
    Instant now = InstantSource.system().instant();
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    for (Sample sample : samples) {
      if (isReadable.test(sample.table.dataset())) {
        String[] labels = {"dataset", sample.table.dataset(), "table", sample.table.name()};
        Gauge.builder("lockstep.table.backlog", sample::backlog)
            .description("Entries awaiting compaction")
            .tags(labels)
            .register(registry);
        Gauge.builder(
                "lockstep.table.idle.seconds",
                () -> Math.max(0, Duration.between(sample.lastCommitTime, now).toSeconds()))
            .description("Time since the last commit, up to about the retention period")
            .tags(labels)
            .register(registry);
      }
    }
    return registry.scrape();
  }

  private synchronized Thread startRefresh() {
    if (refresher == null || !refresher.isAlive()) {
      refresher = Thread.startVirtualThread(this::refreshSamples);
    }
    return refresher;
  }

  private void refreshSamples() {
    try (SnapshotLease lease = resolver.openSnapshot(new VersionSelector.Latest())) {
      Snapshot snapshot = lease.getSnapshot();
      VersionIndex versions = resolver.readVersionIndex();
      samples =
          snapshot.listDatasets().stream()
              .filter(
                  dataset ->
                      membership
                              .getView()
                              .listCompactors(dataset.name(), _ -> true)
                              .indexOf(membership.getSelf())
                          == 0)
              .flatMap(dataset -> snapshot.listTables(dataset).stream())
              .sorted(
                  Comparator.comparingLong(Table::getBacklog)
                      .thenComparingLong(Table::getContentVersion)
                      .reversed())
              .limit(MAX_LABELED_TABLE_COUNT)
              .map(
                  table ->
                      new Sample(
                          table.getName(), table.getBacklog(), boundCommitTime(table, versions)))
              .toList();
    } catch (LockstepException e) {
      LOG.debug("the table metrics keep their previous values", e);
    }
  }

  /** The time of an expired version is unknown, so that of the next retained one replaces it. */
  private static Instant boundCommitTime(Table table, VersionIndex versions) {
    return versions.listSnapshots(table.getContentVersion(), 1).stream()
        .flatMap(snapshot -> versions.findCommitTime(snapshot.getVersion()).stream())
        .findFirst()
        .orElse(InstantSource.system().instant());
  }
}
