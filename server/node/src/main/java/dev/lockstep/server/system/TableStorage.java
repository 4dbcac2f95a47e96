package dev.lockstep.server.system;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.cluster.rpc.RpcMethod.Codec;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.format.table.EntrySummary;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.ValueCodec;
import dev.lockstep.query.live.LiveRows;
import dev.lockstep.query.live.LiveTable;
import dev.lockstep.server.proto.QueryLogPart;
import dev.lockstep.server.proto.TableStorageRequest;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@link LiveTable#TABLE_STORAGE}. A dataset's compactor computes them, because it has
 * the newest entries of its tables in memory. Any other node would fetch one pack for each commit.
 */
final class TableStorage {
  private static final RpcMethod<TableStorageRequest, QueryLogPart> READ_TABLE_STORAGE =
      new RpcMethod<>(
          "ReadTableStorage",
          Codec.forMessage(TableStorageRequest.parser()),
          Codec.forMessage(QueryLogPart.parser()));
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_CONCURRENT_READS = 32;

  /** These need a table's entries, and the others only its manifest. */
  private static final List<String> SIZE_COLUMNS =
      List.of(
          "stored_row_count",
          "stored_bytes",
          "file_count",
          "deleted_row_count",
          "pending_delete_count");

  private final SnapshotResolver resolver;
  private final Membership membership;
  private final RpcClient rpcClient;

  TableStorage(
      SnapshotResolver resolver, Membership membership, RpcServer rpcServer, RpcClient rpcClient) {
    this.resolver = resolver;
    this.membership = membership;
    this.rpcClient = rpcClient;
    rpcServer.registerMethod(
        READ_TABLE_STORAGE, request -> ClusterRows.encodeRows(describeTables(request)));
  }

  List<List<@Nullable Object>> readRows(List<String> datasets, LiveRows.Selection selection) {
    TableStorageRequest request =
        TableStorageRequest.newBuilder()
            .setVersion(selection.version())
            .setIncludesSizes(SIZE_COLUMNS.stream().anyMatch(selection.columnFilter()))
            .build();
    return mapInBatches(
            datasets, dataset -> readDataset(request.toBuilder().setDataset(dataset).build()))
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  private List<List<@Nullable Object>> readDataset(TableStorageRequest request) {
    Optional<Member> compactor =
        membership.getView().listCompactors(request.getDataset(), _ -> true).stream()
            .findFirst()
            .filter(member -> !member.equals(membership.getSelf()));
    if (compactor.isEmpty()) {
      return describeTables(request);
    }
    try {
      return Lists.transform(
          rpcClient
              .call(
                  compactor.get().rpcAddress(),
                  READ_TABLE_STORAGE,
                  request,
                  TIMEOUT,
                  SILENCE_TIMEOUT)
              .getRowsList(),
          ValueCodec::decodeValues);
    } catch (LockstepException _) {
      // A backlog matters most while its compactor is down.
      return describeTables(request);
    }
  }

  private List<List<@Nullable Object>> describeTables(TableStorageRequest request) {
    try (SnapshotLease lease =
        resolver.openSnapshot(new VersionSelector.Exact(request.getVersion()))) {
      Snapshot snapshot = lease.getSnapshot();
      List<Table> tables =
          snapshot.listTables(snapshot.findDataset(request.getDataset()).orElseThrow());
      if (request.getIncludesSizes()) {
        Table.prefetchGroups(snapshot.getReader(), tables);
      }
      VersionIndex versions = resolver.readVersionIndex();
      // A past version is described as of the next one, so its tables have not stalled since.
      Instant now =
          versions
              .findCommitTime(request.getVersion() + 1)
              .orElse(InstantSource.system().instant());
      return mapInBatches(
          tables, table -> describeTable(table, versions, now, request.getIncludesSizes()));
    }
  }

  private static List<@Nullable Object> describeTable(
      Table table, VersionIndex versions, Instant now, boolean includesSizes) {
    List<@Nullable Object> row =
        new ArrayList<>(
            Arrays.<@Nullable Object>asList(
                table.getName().dataset(),
                table.getName().name(),
                Ascii.toLowerCase(TableState.classifyTable(table, versions, now).name()),
                table.getBacklog(),
                table.getContentVersion(),
                versions.findCommitTime(table.getContentVersion()).orElse(null)));
    row.addAll(includesSizes ? listSizes(table) : NodeRows.listNulls(SIZE_COLUMNS.size()));
    return row;
  }

  private static List<Long> listSizes(Table table) {
    EntrySummary summary = table.findSummary().orElse(null);
    return summary == null
        ? Collections.nCopies(SIZE_COLUMNS.size(), 0L)
        : List.of(
            summary.rowCount(),
            summary.byteCount(),
            summary.deleteCount() == 0 ? summary.entryCount() : table.countFiles(),
            summary.deletions().rowCount(),
            summary.deleteCount());
  }

  private static <T, R> List<R> mapInBatches(List<T> inputs, Function<T, R> reader) {
    List<R> results = new ArrayList<>();
    for (List<T> batch : Lists.partition(inputs, MAX_CONCURRENT_READS)) {
      results.addAll(Futures.mapConcurrently(batch, reader, Futures.VIRTUAL_THREADS));
    }
    return results;
  }
}
