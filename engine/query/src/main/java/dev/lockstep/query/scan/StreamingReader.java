package dev.lockstep.query.scan;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.AbstractIterator;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.duckdb.RowBatch;
import dev.lockstep.duckdb.RowSource;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.query.cache.FileLoader;
import dev.lockstep.query.cache.Split;
import dev.lockstep.sql.SqlLiterals;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads files that do not fit the cache together. DuckDB needs all files of a scan on disk at once,
 * so a second statement reads them a batch at a time and passes the rows through Java.
 */
public final class StreamingReader implements FileScan.Reader {
  private static final long MAX_BATCH_BYTES = 256 << 20;
  private static final int MAX_BATCH_SPLITS = 256;
  private static final int BATCHES_PER_CACHE = 8;
  private static final Set<TypeKind> NATIVE_KINDS =
      Set.of(
          TypeKind.BOOLEAN,
          TypeKind.SMALLINT,
          TypeKind.INTEGER,
          TypeKind.BIGINT,
          TypeKind.FLOAT,
          TypeKind.DOUBLE);

  private final Execution execution;
  private final FileLoader loader;
  private final long batchBytes;

  public StreamingReader(Execution execution, FileLoader loader, long cacheCapacityBytes) {
    this.execution = execution;
    this.loader = loader;
    this.batchBytes = Math.min(MAX_BATCH_BYTES, cacheCapacityBytes / BATCHES_PER_CACHE);
  }

  @Override
  public String render(FileSet files, boolean withSequence) {
    List<Column> transported = new ArrayList<>();
    for (ReadColumn column : files.columns()) {
      ColumnType type = column.type();
      if (type == null) {
        throw new LockstepException(
            ErrorCode.UNAVAILABLE,
            "a scan larger than the cache cannot apply a delete that names a dropped column; retry after compaction");
      }
      // The driver cannot write every type to a vector, but every type survives a trip through
      // text.
      transported.add(
          new Column(
              column.id(),
              column.getName(),
              NATIVE_KINDS.contains(type.kind()) ? type : ColumnType.of(TypeKind.VARCHAR),
              true));
    }
    transported.add(
        new Column(Integer.MAX_VALUE, FileSet.SEQUENCE, ColumnType.of(TypeKind.BIGINT), false));
    String selectList =
        transported.stream()
            .map(column -> SqlLiterals.cast(column.name(), column.type()))
            .collect(joining(", "));
    long rowCount = files.listSplits().stream().mapToLong(Split::rowCount).sum();
    String source =
        execution.registerRowSource(
            RowSource.ofRows(transported, rowCount, () -> new BatchIterator(files, selectList)));
    return "(SELECT %s, %s FROM %s)"
        .formatted(
            files.columns().stream()
                .map(column -> column.renderAs(column.getName()))
                .collect(joining(", ")),
            FileSet.SEQUENCE,
            source);
  }

  private final class BatchIterator extends AbstractIterator<List<@Nullable Object>> {
    private final List<ReadColumn> columns;
    private final Deque<FileSet.Member> remaining;
    private final String selectList;
    private Iterator<List<@Nullable Object>> rows = Collections.emptyIterator();

    /** Returns more rows of the open batch; null if no batch is open. */
    private @Nullable Supplier<RowBatch> batchReader;

    BatchIterator(FileSet files, String selectList) {
      this.columns = files.columns();
      this.remaining = new ArrayDeque<>(files.members());
      this.selectList = selectList;
    }

    @Override
    protected @Nullable List<@Nullable Object> computeNext() {
      while (!rows.hasNext()) {
        if (batchReader == null && remaining.isEmpty()) {
          return endOfData();
        }
        Supplier<RowBatch> reader = batchReader == null ? openBatch() : batchReader;
        RowBatch batch = reader.get();
        batchReader = batch.last() ? null : reader;
        rows = batch.rows().iterator();
      }
      return rows.next();
    }

    private Supplier<RowBatch> openBatch() {
      List<FileSet.Member> members = new ArrayList<>();
      for (long byteCount = 0;
          byteCount < batchBytes && members.size() < MAX_BATCH_SPLITS && !remaining.isEmpty(); ) {
        members.add(remaining.remove());
        byteCount += members.getLast().split().byteCount();
      }
      FileSet files = new FileSet(columns, members);
      Execution child = execution.openChild();
      FileLoader childLoader = loader.withExecution(child);
      childLoader.load(files.listSplits());
      String sql = "SELECT " + selectList + " FROM " + files.render(childLoader, true);
      AtomicBoolean started = new AtomicBoolean();
      return () -> {
        RowBatch batch = started.getAndSet(true) ? child.readBatch() : child.startQuery(sql);
        if (batch.last()) {
          child.close();
        }
        return batch;
      };
    }
  }
}
