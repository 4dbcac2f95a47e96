package dev.lockstep.peer;

import static java.util.Objects.requireNonNull;

import dev.lockstep.benchmark.data.Commit;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.ResultTable;
import dev.lockstep.benchmark.data.Statement;
import dev.lockstep.benchmark.data.TableSpec;
import dev.lockstep.benchmark.targets.CommitOutcome;
import dev.lockstep.benchmark.targets.DuckDbPool;
import dev.lockstep.benchmark.targets.Probe;
import dev.lockstep.benchmark.targets.Target;
import dev.lockstep.common.Futures;
import dev.lockstep.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Iceberg tables in a Nessie catalog, with one atomic commit per batch and continuous compaction.
 *
 * <p>Writers and compaction share one cache, and queries have another, as if each side were one
 * large machine. Every commit writes the dataset's fact table, so the name of that table's metadata
 * file carries the version that a query reports.
 */
final class IcebergTarget implements Target {
  /**
   * How the peer caches and compacts.
   *
   * @param compactionFileCount the number of small files at which a table is compacted
   * @param compactionPause the time between two compactions of one dataset
   */
  record Settings(
      Path cacheDirectory, long cacheBytes, int compactionFileCount, Duration compactionPause) {}

  private final ObjectStore store;
  private final NessieBranch branch;
  private final Settings settings;
  private final DuckDbPool duckDb = new DuckDbPool();

  /**
   * Iceberg runs on platform threads: its class initializers can deadlock virtual threads, whose
   * carriers they pin.
   */
  private final ExecutorService executor =
      Executors.newCachedThreadPool(WriterThreads::createThread);

  private final StoreFileIo writerIo;
  private final RowDeltaWriter rowDeltaWriter;
  private final Compactor compactor;
  private final TableReader queryReader;
  private final Map<String, DatasetWriter> writers = new ConcurrentHashMap<>();
  private final Queue<Future<?>> compactionLoops = new ConcurrentLinkedQueue<>();
  private volatile boolean isClosed;

  IcebergTarget(ObjectStore store, NessieBranch branch, Settings settings) throws IOException {
    this.store = store;
    this.branch = branch;
    this.settings = settings;
    writerIo = new StoreFileIo(store);
    rowDeltaWriter = new RowDeltaWriter(writerIo, executor);
    TableReader compactionReader =
        new TableReader(
            store,
            writerIo,
            settings.cacheDirectory().resolve("compaction"),
            settings.cacheBytes(),
            executor);
    compactor = new Compactor(compactionReader, writerIo, duckDb, settings.compactionFileCount());
    queryReader =
        new TableReader(
            store,
            new StoreFileIo(store),
            settings.cacheDirectory().resolve("query"),
            settings.cacheBytes(),
            executor);
    duckDb.runWrite(
        connection -> {
          DuckDbPool.execute(connection, "SET GLOBAL parquet_metadata_cache = true");
          return true;
        });
  }

  @Override
  public String getName() {
    return "peer";
  }

  @Override
  public void createDataset(Dataset dataset) {
    DatasetWriter writer =
        new DatasetWriter(dataset, store.getLocation().toString(), writerIo, branch, executor);
    writers.put(dataset.name(), writer);
    compactionLoops.add(
        executor.submit(
            () -> {
              while (!isClosed) {
                Thread.sleep(settings.compactionPause());
                writer.compactTables(compactor);
              }
              return writer;
            }));
  }

  @Override
  public CommitOutcome commit(Commit commit) {
    DatasetWriter writer = requireNonNull(writers.get(commit.dataset().name()));
    return Futures.await(executor.submit(() -> writer.commit(commit, rowDeltaWriter)));
  }

  @Override
  public QueryResult query(Dataset dataset, List<Statement> statements, int excludedNode) {
    List<Statement.Scan> scans =
        statements.stream().flatMap(statement -> statement.scans().stream()).toList();
    Map<TableSpec, String> locations =
        branch.readLocations(
            Stream.concat(
                    Stream.of(dataset.getFactTable()), scans.stream().map(Statement.Scan::table))
                .distinct()
                .toList());
    LongAdder fileCount = new LongAdder();
    LongAdder fetchedBytes = new LongAdder();
    List<String> relations =
        Futures.mapConcurrently(
            scans,
            scan -> {
              TableFiles files =
                  queryReader.listFiles(requireNonNull(locations.get(scan.table()))).prune(scan);
              fileCount.add(files.listAllFiles().size());
              return queryReader.prepareRelation(scan.table().shape(), files, fetchedBytes::add);
            },
            Futures.VIRTUAL_THREADS);
    List<ResultTable> results =
        duckDb.runRead(
            connection -> {
              Iterator<String> nextRelation = relations.iterator();
              List<ResultTable> tables = new ArrayList<>();
              for (Statement statement : statements) {
                String sql = statement.sql();
                for (Statement.Scan scan : statement.scans()) {
                  sql =
                      sql.replaceFirst(
                          Pattern.quote(scan.table().getQualifiedName()) + "\\b",
                          Matcher.quoteReplacement(nextRelation.next()));
                }
                tables.add(DuckDbPool.executeQuery(connection, sql, statement.parameters()));
              }
              return tables;
            });
    return new QueryResult(
        WritableTable.parseVersion(requireNonNull(locations.get(dataset.getFactTable()))),
        results,
        fileCount.sum(),
        fetchedBytes.sum(),
        List.of(),
        List.of(),
        Map.of());
  }

  @Override
  public List<Probe> listProbes() {
    return List.of(
        () ->
            Map.of(
                Probe.CLIENT_RETRIES,
                (double) branch.getRetryCount(),
                Probe.METADATA_BYTES_WRITTEN,
                (double) writerIo.getMetadataBytesWritten(),
                Probe.DATA_BYTES_WRITTEN,
                (double) (rowDeltaWriter.getBytesWritten() + compactor.getBytesWritten()),
                Probe.COMPACTED_BYTES_WRITTEN,
                (double) compactor.getBytesWritten()));
  }

  /** Throws if a compaction failed, because the run would then understate the peer. */
  @Override
  public void close() {
    isClosed = true;
    compactionLoops.forEach(Futures::await);
    executor.close();
    duckDb.close();
  }
}
