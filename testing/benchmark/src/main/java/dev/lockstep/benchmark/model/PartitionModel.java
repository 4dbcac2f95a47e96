package dev.lockstep.benchmark.model;

import dev.lockstep.benchmark.data.Commit;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Operation;
import dev.lockstep.benchmark.data.Row;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.TableKind;
import dev.lockstep.benchmark.data.TableSpec;
import dev.lockstep.benchmark.data.Timeline;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A model with a {@link Partition} for each table and tenant, which also finds conflicts. */
public final class PartitionModel implements DatasetModel {
  /** Indexed by table, then by tenant. A view shares the partitions of its source. */
  private final Partition[][] partitions;

  public PartitionModel(Dataset dataset) {
    partitions = new Partition[dataset.tables().size()][dataset.tenantCount()];
    for (TableSpec table : dataset.tables()) {
      TableSpec.View view = table.view();
      if (view == null) {
        boolean servesPanels =
            table.getKind() != TableKind.FACT || dataset.getRollupTable().isView();
        Arrays.setAll(
            partitions[table.index()],
            tenant -> new Partition(table.getKind(), tenant, servesPanels));
      } else {
        partitions[table.index()] = partitions[view.source().index()];
      }
    }
  }

  @Override
  public List<Cell> listCells(TableSpec table, Scope scope) {
    return scope.tenants().stream()
        .flatMap(
            tenant ->
                getPartition(table, tenant).listCells(scope.fromTime(), scope.toTime()).stream())
        .toList();
  }

  @Override
  public SortedMap<Long, Totals> sumByInterval(TableSpec table, Scope scope, long intervalMicros) {
    SortedMap<Long, Totals> sums = new TreeMap<>();
    for (int tenant : scope.tenants()) {
      getPartition(table, tenant)
          .visitBuckets(
              scope.fromTime(),
              scope.toTime(),
              (totals, bucket) ->
                  sums.merge(Timeline.roundDown(bucket, intervalMicros), totals, Totals::add));
    }
    return sums;
  }

  @Override
  public long countRows(TableSpec table, @Nullable Scope scope) {
    if (scope == null) {
      return Stream.of(partitions[table.index()])
          .mapToLong(partition -> partition.countRows(0, Long.MAX_VALUE))
          .sum();
    }
    return scope.tenants().stream()
        .mapToLong(
            tenant -> getPartition(table, tenant).countRows(scope.fromTime(), scope.toTime()))
        .sum();
  }

  @Override
  public void applyCommit(Commit commit, long version) {
    for (Operation operation : commit.operations()) {
      if (operation instanceof Operation.Overwrite(TableSpec table, Scope scope, _)) {
        scope
            .tenants()
            .forEach(
                tenant ->
                    getPartition(table, tenant)
                        .deleteRows(scope.fromTime(), scope.toTime(), version));
      }
      for (Row row : operation.rows()) {
        Partition partition = getPartition(operation.table(), row.tenant());
        if (operation instanceof Operation.Upsert) {
          partition.replaceRow(row, version);
        } else {
          partition.addRow(row, version);
        }
      }
    }
  }

  @Override
  public Optional<String> findConflict(Commit commit) {
    if (commit.baseVersion().isEmpty()) {
      return Optional.empty();
    }
    for (Operation operation : commit.operations()) {
      long version = getLastOverlappingVersion(operation);
      if (version > commit.baseVersion().getAsLong()) {
        return Optional.of(
            "version %d changed the same rows of %s"
                .formatted(version, operation.table().getQualifiedName()));
      }
    }
    return Optional.empty();
  }

  private long getLastOverlappingVersion(Operation operation) {
    LongStream versions =
        switch (operation) {
          case Operation.Append _ -> LongStream.empty();
          case Operation.Upsert(TableSpec table, List<Row> rows) ->
              rows.stream()
                  .mapToLong(row -> getPartition(table, row.tenant()).getKeyVersion(row.member()));
          case Operation.Overwrite(TableSpec table, Scope scope, _) ->
              scope.tenants().stream()
                  .mapToLong(
                      tenant ->
                          getPartition(table, tenant)
                              .getRangeVersion(scope.fromTime(), scope.toTime()));
        };
    return versions.max().orElse(0);
  }

  private Partition getPartition(TableSpec table, int tenant) {
    return partitions[table.index()][tenant];
  }
}
