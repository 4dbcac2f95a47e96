package dev.lockstep.benchmark.volume;

import com.google.common.collect.DiscreteDomain;
import com.google.common.collect.Range;
import dev.lockstep.cli.cluster.ClusterFile;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.cli.cluster.Role;
import dev.lockstep.common.Futures;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.parquet.metadata.ChunkLocation;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSuffix;
import dev.lockstep.storage.ObjectSummary;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.parquet.format.RowGroup;

/** The row groups of the events table, read from the object store and not through a node. */
@SuppressWarnings("NullAway") // Thrift marks every getter nullable, even for a required field.
record StoredLayout(List<ParquetFooter> footers) {
  private static final int MAX_FOOTER_BYTES = 256 << 10;
  private static final int CONCURRENT_REQUEST_COUNT = 128;

  /** Includes replaced files until cleanup has deleted them. */
  static StoredLayout readLayout(LocalCluster cluster) {
    ClusterFile file = cluster.readClusterFile();
    try (ObjectStore store =
            S3ObjectStore.open(
                S3Config.forEndpoints(
                    cluster.getNodeConfig().get("store"),
                    file.getUrls(Role.STORE),
                    file.storeCredentials()));
        ExecutorService pool =
            Executors.newFixedThreadPool(CONCURRENT_REQUEST_COUNT, Thread.ofVirtual().factory())) {
      List<ObjectSummary> objects =
          store.streamObjects("data/").filter(object -> object.key().endsWith(".parquet")).toList();
      return new StoredLayout(
          Futures.mapConcurrently(objects, object -> readFooter(store, object.key()), pool).stream()
              .flatMap(Optional::stream)
              .filter(footer -> footer.getColumns().size() == EventColumn.values().length)
              .toList());
    }
  }

  private static Optional<ParquetFooter> readFooter(ObjectStore store, String key) {
    try {
      ObjectSuffix suffix = store.getSuffix(key, MAX_FOOTER_BYTES);
      byte[] bytes = suffix.bytes();
      int length = ParquetFooter.getTailLength(bytes, suffix.objectSize());
      return Optional.of(
          ParquetFooter.parse(
              Arrays.copyOfRange(bytes, bytes.length - length, bytes.length), suffix.objectSize()));
    } catch (ObjectNotFoundException _) {
      return Optional.empty(); // Cleanup deleted it after the listing.
    }
  }

  long countRows() {
    return footers.stream().mapToLong(ParquetFooter::getRowCount).sum();
  }

  /**
   * Returns the size of the chunks of {@code columns} in the row groups whose statistics overlap
   * {@code window}. The tenant and time columns count only where statistics do not decide the
   * filter.
   */
  long countRequiredBytes(TenantWindow window, Set<EventColumn> columns) {
    Map<EventColumn, Range<Long>> filter =
        Map.of(
            EventColumn.TENANT_ID, Range.singleton((long) window.tenant()),
            EventColumn.EVENT_TIME,
                Range.closedOpen(
                    TimeUnit.DAYS.toMicros(window.getStart().toEpochDay()),
                    TimeUnit.DAYS.toMicros(window.getEnd().toEpochDay())));
    return footers.stream()
        .flatMap(
            footer ->
                footer.getRowGroups().stream()
                    .map(rowGroup -> new StoredRowGroup(footer, rowGroup)))
        .mapToLong(rowGroup -> rowGroup.countRequiredBytes(filter, columns))
        .sum();
  }

  private record StoredRowGroup(ParquetFooter footer, RowGroup rowGroup) {
    long countRequiredBytes(Map<EventColumn, Range<Long>> filter, Set<EventColumn> columns) {
      Set<EventColumn> required = EnumSet.copyOf(columns);
      for (Map.Entry<EventColumn, Range<Long>> condition : filter.entrySet()) {
        EventColumn column = condition.getKey();
        ColumnBounds bounds =
            footer.computeBounds(rowGroup, findColumn(column), column.toColumn().type());
        Range<Long> stored = Range.closedOpen(bounds.min().toLong(), bounds.max().toLong() + 1);
        Range<Long> selected = condition.getValue().canonical(DiscreteDomain.longs());
        if (!selected.isConnected(stored) || selected.intersection(stored).isEmpty()) {
          return 0;
        }
        if (!selected.encloses(stored)) {
          required.add(column);
        }
      }
      return required.stream()
          .mapToLong(column -> ChunkLocation.of(rowGroup, findColumn(column)).length())
          .sum();
    }

    private ParquetColumn findColumn(EventColumn column) {
      return footer.getColumns().get(column.toColumn().id() - 1);
    }
  }
}
