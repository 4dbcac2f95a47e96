package dev.lockstep.server.query;

import dev.lockstep.cluster.membership.ShardReporter;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.shard.ShardKey;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.TableScan;
import dev.lockstep.query.Tenant;
import dev.lockstep.query.bind.RowPolicies;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Tells the coordinator by which column a sample of the pages could have been routed: one that the
 * scans fix to the value that an entry node would guess. Thread-safe.
 */
final class ShardKeyVoter {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(40);
  private static final MonotonicClock CLOCK = MonotonicClock.SYSTEM;

  private record Vote(ShardKey key, String claim) {}

  private final ShardReporter reporter;
  private volatile long lastSampleNanos = CLOCK.getNanos();

  ShardKeyVoter(ShardReporter reporter) {
    this.reporter = reporter;
  }

  void recordPage(
      String dataset, AccessPolicy access, QueryRequest request, List<TableScan> scans) {
    if (scans.isEmpty() || !CLOCK.hasElapsed(lastSampleNanos, SAMPLE_INTERVAL)) {
      return;
    }
    lastSampleNanos = CLOCK.getNanos();
    List<TableScan> ownScans =
        scans.stream()
            .filter(scan -> Identifiers.normalize(scan.name().dataset()).equals(dataset))
            .map(scan -> addRowFilter(scan, access))
            .toList();
    Map<String, String> claims = access.findTenant().map(Tenant::claims).orElse(Map.of());
    String keyName = reporter.getOptions().findKeyName(dataset);
    Optional<Vote> configured =
        ownScans.stream()
            .flatMap(
                scan ->
                    scan
                        .table()
                        .getSchema()
                        .findColumn(keyName)
                        .flatMap(ShardKey::fromColumn)
                        .stream())
            .findFirst()
            .map(key -> new Vote(key, ""));
    // A claim names the tenant, while a statement may fix further columns.
    ownScans.stream()
        .flatMap(
            scan ->
                scan.filter().getColumnIds().stream()
                    .sorted()
                    .flatMap(columnId -> scan.table().getSchema().findColumn(columnId).stream())
                    .flatMap(column -> createVote(scan, column, claims, request).stream()))
        .filter(vote -> configured.isEmpty() || vote.key.equals(configured.get().key))
        .min(Comparator.comparing(vote -> vote.claim.isEmpty()))
        .or(() -> configured)
        .ifPresentOrElse(
            vote -> reporter.recordVote(dataset, vote.key, vote.claim),
            () -> reporter.recordVote(dataset, null, ""));
  }

  private static TableScan addRowFilter(TableScan scan, AccessPolicy access) {
    Filter rows =
        access
            .findTenant()
            .flatMap(tenant -> new RowPolicies(tenant).findRowFilter(scan.table()))
            .orElse(Filter.all());
    return new TableScan(scan.name(), scan.table(), Filter.and(List.of(rows, scan.filter())));
  }

  private static Optional<Vote> createVote(
      TableScan scan, Column column, Map<String, String> claims, QueryRequest request) {
    ShardKey key = ShardKey.fromColumn(column).orElse(null);
    ColumnBounds bounds = scan.filter().findEnvelope(column.id());
    Value value = bounds == null ? null : bounds.min();
    if (key == null || bounds == null || value == null || !value.equals(bounds.max())) {
      return Optional.empty();
    }
    String claim =
        claims.entrySet().stream()
            .filter(entry -> key.parseValue(entry.getValue()).equals(Optional.of(value)))
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse("");
    return request
        .guessKey(key, claim, claims)
        .filter(value::equals)
        .map(_ -> new Vote(key, claim));
  }
}
