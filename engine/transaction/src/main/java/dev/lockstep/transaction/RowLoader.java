package dev.lockstep.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEncoding;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Resolution;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.value.ValueConverter;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.staging.ClientFiles;
import dev.lockstep.staging.FutureLimit;
import dev.lockstep.staging.FutureRowFilter;
import dev.lockstep.staging.LocalParquet;
import dev.lockstep.staging.RowSource;
import dev.lockstep.staging.StagedFile;
import dev.lockstep.staging.Stager;
import dev.lockstep.staging.StoredTail;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import dev.lockstep.transaction.workspace.BoundTable;
import dev.lockstep.transaction.workspace.Workspace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns the input of an operation into files that a commit may reference. */
final class RowLoader {
  private static final Logger LOG = LoggerFactory.getLogger(RowLoader.class);

  private static final int MAX_CONCURRENT_READS = 16;

  /** A quarter of the clients' request timeout, in which the keys must be checked too. */
  private static final Duration INSPECTION_TIMEOUT = Duration.ofSeconds(15);

  private final Dependencies dependencies;
  private final Workspace workspace;
  private final @Nullable String clientAttemptId;
  private final Deadline inspectionDeadline;

  /** The sizes of the objects under the client's staging prefix, by object key. */
  private final Supplier<Map<String, Long>> stagedSizes;

  private @Nullable TailPrefetcher prefetcher;

  RowLoader(Dependencies dependencies, Workspace workspace, @Nullable String clientAttemptId) {
    this.stagedSizes =
        Suppliers.memoize(
            () -> listStagedSizes(dependencies.store(), requireNonNull(clientAttemptId)));
    this.dependencies = dependencies;
    this.workspace = workspace;
    this.clientAttemptId = clientAttemptId;
    this.inspectionDeadline =
        Deadline.createAfter(dependencies.config().scheduler(), INSPECTION_TIMEOUT);
  }

  /** Returns the prefetcher for {@code operations}, which run next and in order. Close it then. */
  TailPrefetcher openPrefetcher(List<Operation> operations) {
    List<FileLocation> locations = new ArrayList<>();
    for (Operation operation : operations) {
      if (operation instanceof Operation.WithRows write
          && write.rows() instanceof RowInput.Staged staged) {
        staged.files().forEach(file -> locations.add(file.file().location()));
      }
    }
    prefetcher =
        new TailPrefetcher(
            dependencies.store(),
            workspace.getEngine().getMemoryBudget(),
            locations,
            this::isUploaded);
    return prefetcher;
  }

  List<StagedFile> loadRows(BoundTable table, RowInput rows) {
    return switch (rows) {
      case RowInput.Unstaged(RowSource source) -> stageRowsWithinLimit(table, source);
      case RowInput.Staged(long tableId, List<StagedFile> files) -> {
        files.forEach(file -> checkStagedFile(table, tableId, file.file()));
        files.forEach(file -> checkUploaded(table, file.file().location()));
        List<StagedFile> described =
            Lists.partition(files, MAX_CONCURRENT_READS).stream()
                .flatMap(batch -> describeFiles(table, tableId, batch).stream())
                .toList();
        workspace.checkFutureLimit(
            table,
            described.stream().filter(file -> !isOutdated(table, tableId, file.file())).toList());
        yield described;
      }
    };
  }

  Map<String, ColumnType> inferNewColumns(
      BoundTable table, RowSource source, Set<Integer> addedColumnIds) {
    try {
      return workspace.runLoad(() -> source.inferNewColumns(table.schema(), addedColumnIds));
    } catch (InvalidInputException e) {
      throw e.withPosition("table " + table.name());
    }
  }

  private List<StagedFile> stageRowsWithinLimit(BoundTable table, RowSource source) {
    FutureLimit limit = workspace.findFutureLimit(table).orElse(null);
    if (limit == null) {
      return stageRows(table, source);
    }
    FutureRowFilter filter = new FutureRowFilter(source, limit);
    List<StagedFile> files = stageRows(table, filter);
    workspace.recordSkippedRows(filter.getSkippedRowCount());
    return files;
  }

  private List<StagedFile> stageRows(BoundTable table, RowSource source) {
    // Without keys to deduplicate, the stager's columnar path is faster than DuckDB.
    Optional<LocalParquet> parquet =
        table.schema().hasPrimaryKey()
            ? workspace.runLoad(() -> source.findLocalParquet(table.schema()))
            : Optional.empty();
    if (parquet.isPresent() && BulkParquetLoader.canLoad(parquet.get())) {
      try {
        return BulkParquetLoader.stageFile(workspace, table, parquet.get());
      } catch (LockstepException e) {
        // The row reader needs less memory, and for bad input it names the row and column.
        if (e.getCode().isRetryable()) {
          throw e;
        }
        // The message can quote a value, which must not reach the log.
        LOG.info("loading table={} row by row after code={}", table.name(), e.getCode());
      }
    }
    Stager stager = workspace.getStager();
    try {
      return workspace.runLoad(
          () ->
              stager.stageRows(
                  table.schema(),
                  source,
                  () -> dependencies.lookupKeys().findColumnId(table),
                  dependencies.config().writeLayouts().apply(table.name().dataset()),
                  FileEncoding.BATCH));
    } catch (InvalidInputException e) {
      throw e.withPosition("table " + table.name());
    }
  }

  private static Map<String, Long> listStagedSizes(ObjectStore store, String attemptId) {
    return store
        .streamObjects(new StagingPrefix(attemptId).getPrefix())
        .collect(Collectors.toMap(ObjectSummary::key, ObjectSummary::size));
  }

  /** Returns whether an object under the client's staging prefix holds {@code location}. */
  private boolean isUploaded(FileLocation location) {
    Long size = stagedSizes.get().get(location.objectKey());
    return size != null && location.length() <= size - location.offset();
  }

  private void checkUploaded(BoundTable table, FileLocation location) {
    if (!isUploaded(location)) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "table %s: staged file %s with length=%d is missing or truncated in the warehouse's store; check the client's store endpoint"
              .formatted(table.name(), location, location.length()));
    }
  }

  private List<StagedFile> describeFiles(BoundTable table, long tableId, List<StagedFile> files) {
    List<Supplier<StagedFile>> tasks = new ArrayList<>();
    for (StagedFile file : files) {
      FileLocation location = file.file().location();
      Supplier<StoredTail> tailReader =
          prefetcher == null
              ? () -> StoredTail.read(dependencies.store(), location)
              : prefetcher.takeTail(location);
      tasks.add(() -> describeFile(table, tableId, file.file(), tailReader));
    }
    return Futures.mapConcurrently(tasks, Supplier::get, Futures.VIRTUAL_THREADS);
  }

  private StagedFile describeFile(
      BoundTable table, long tableId, DataFile file, Supplier<StoredTail> tailReader) {
    ClientFiles clientFiles =
        new ClientFiles(
            dependencies.store(),
            dependencies.config().scratchDirectory(),
            workspace.getEngine().getMemoryBudget().getLoadQueue(),
            new ValueConverter(table.schema(), InputOptions.DEFAULT)::convertValue,
            workspace.getCancellation()::checkActive,
            inspectionDeadline::hasPassed);
    try {
      // The schema of an outdated file is unknown here, and the sequencer refuses its commit.
      return isOutdated(table, tableId, file)
          ? clientFiles.describeWithoutSchema(file, tailReader)
          : dependencies
              .clientFileCache()
              .describeFile(clientFiles, table.schema(), file, tailReader);
    } catch (InvalidInputException e) {
      throw e.withPosition("table %s, staged file %s".formatted(table.name(), file.location()));
    }
  }

  private static boolean isOutdated(BoundTable table, long tableId, DataFile file) {
    return tableId != table.id() || file.schemaId() < table.schema().minCompatibleId();
  }

  private void checkStagedFile(BoundTable table, long tableId, DataFile file) {
    // Any other object may hold the rows of a dataset that the client cannot read.
    if (!file.importedNames().isEmpty()
        || StagingPrefix.findOwner(file.location().objectKey())
            .filter(prefix -> prefix.attemptId().equals(clientAttemptId))
            .isEmpty()) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "table %s: file %s is not under the staging prefix of attempt=%s"
              .formatted(table.name(), file.location(), clientAttemptId));
    }
    TableSchema schema = table.schema();
    if (schema.hasLatestBy()
        && file.resolution() == Resolution.NONE
        && !isOutdated(table, tableId, file)) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "table %s has LATEST BY, but the client that staged file %s keeps the last row of each key; upgrade the client"
              .formatted(table.name(), file.location()));
    }
    boolean fitsSchema =
        file.schemaId() <= schema.id()
            && schema.getColumnIds().containsAll(file.columnIds())
            && schema.columns().stream()
                .allMatch(column -> column.nullable() || file.columnIds().contains(column.id()));
    if (!fitsSchema && !isOutdated(table, tableId, file)) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "table %s: file %s has schemaId=%d and columnIds=%s, which do not fit schemaId=%d"
              .formatted(
                  table.name(), file.location(), file.schemaId(), file.columnIds(), schema.id()));
    }
  }
}
