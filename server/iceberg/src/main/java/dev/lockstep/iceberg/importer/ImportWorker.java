package dev.lockstep.iceberg.importer;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.common.Futures;
import dev.lockstep.common.TimeSlices;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.input.parquet.ParquetImporter;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.query.ValueCodec;
import dev.lockstep.staging.StagedFile;
import dev.lockstep.staging.Stager;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.transaction.BaseVersion;
import dev.lockstep.transaction.CommitRequest;
import dev.lockstep.transaction.Operation;
import dev.lockstep.transaction.TransactionManager;
import dev.lockstep.transaction.workspace.BoundTable;
import dev.lockstep.transaction.workspace.DatasetRights;
import dev.lockstep.transaction.workspace.Workspace;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/** Reads the files of a batch once, and commits their entries. Thread-safe. */
final class ImportWorker {
  /** Most of a small file's time is the wait for its GET. */
  static final int MAX_CONCURRENT_FILES = 16;

  static final RpcMethod<ImportBatch, Empty> IMPORT_BATCH =
      new RpcMethod<>("ImportBatch", ImportBatch.CODEC, RpcMethod.Codec.EMPTY);

  private final TransactionManager transactions;
  private final ObjectStore store;

  /**
   * On virtual threads, decoding would keep commits and queries from their carriers. Idle threads
   * end.
   */
  private final ForkJoinPool decoders =
      new ForkJoinPool(
          Runtime.getRuntime().availableProcessors(),
          pool ->
              new ForkJoinWorkerThread(pool) {
                @Override
                protected void onStart() {
                  TimeSlices.requestLongSlice();
                }
              },
          /* handler= */ null,
          /* asyncMode= */ true);

  ImportWorker(TransactionManager transactions, ObjectStore store) {
    this.transactions = transactions;
    this.store = store;
  }

  /** The coordinator has checked its caller's rights to the table and to every URI. */
  Empty importBatch(ImportBatch batch) {
    var _ =
        transactions.commit(
            new CommitRequest(
                batch.key(),
                BaseVersion.LATEST,
                "import %d files".formatted(batch.files().size()),
                List.of(
                    new Operation.Procedure(
                        batch.dataset(),
                        batch.key(),
                        (workspace, _) -> addFiles(workspace, batch))),
                List.of(),
                DatasetRights.ALL,
                /* clientAttemptId= */ null));
    return Empty.getDefaultInstance();
  }

  private void addFiles(Workspace workspace, ImportBatch batch) {
    BoundTable table =
        BoundTable.of(
            StagingTable.getTable(
                workspace.getSnapshot(),
                new TableName(batch.dataset(), batch.table()),
                batch.tableId()));
    ParquetImporter importer =
        new ParquetImporter(store, workspace.getStager(), workspace::runLoad);
    DeletedRows deletedRows = new DeletedRows(store, importer, batch);
    Stager stager = workspace.getStager().withoutPacking();
    Function<SourceFile, List<DataFile>> importFile =
        file -> {
          String uri = SourceFile.toUri(file.location());
          return importer.readCopy(
              uri,
              file.sizeBytes(),
              path -> {
                MappedFile copy = openCopy(path, file, batch);
                BitSet deleted = deletedRows.findPositions(file, copy);
                SourceMark mark =
                    new SourceMark(
                        file.computeIdentity(batch.sourceUuid()),
                        file.rowCount() - deleted.cardinality());
                return runDecoding(
                        workspace, () -> describeRows(copy, uri, deleted, table.schema(), stager))
                    .stream()
                    .map(described -> mark.markFile(described, uri))
                    .toList();
              });
        };
    workspace.addRows(
        table.toTarget(),
        batch.files().stream()
            .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_FILES, importFile))
            .flatMap(List::stream)
            .map(file -> new StagedFile(file, Optional.empty()))
            .toList());
  }

  private List<DataFile> runDecoding(Workspace workspace, Supplier<List<DataFile>> decoding) {
    return Futures.await(
        CompletableFuture.supplyAsync(() -> workspace.runLoad(decoding), decoders));
  }

  private static MappedFile openCopy(Path path, SourceFile file, ImportBatch batch)
      throws IOException {
    Object constants = ValueCodec.decodeValues(ByteString.copyFrom(file.constants())).getFirst();
    MappedFile copy =
        new MappedFile(
            path, file.location(), batch.nameMapping(), (Map<?, ?>) requireNonNull(constants));
    if (copy.getRowCount() != file.rowCount()) {
      throw new InvalidInputException(
          "the file has %d rows, but its manifest says %d"
              .formatted(copy.getRowCount(), file.rowCount()));
    }
    return copy;
  }

  private List<DataFile> describeRows(
      MappedFile copy, String uri, BitSet deleted, TableSchema schema, Stager stager) {
    Optional<DataFile> reference =
        deleted.isEmpty()
            ? copy.referenceObject(store.getLocation().toAbsoluteKey(uri), schema)
            : Optional.empty();
    return reference.isPresent()
        ? List.of(reference.get())
        : stager.stageRows(schema, copy.selectRows(deleted)).stream()
            .map(StagedFile::file)
            .toList();
  }
}
