package dev.lockstep.query;

import dev.lockstep.format.data.LocalFile;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.ImportIds;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Runs trusted SQL, which bypasses the allowlist and must never contain a user's text unquoted. Not
 * thread-safe.
 *
 * <p>The {@code bind} methods return a parenthesized subquery that is valid until the session is
 * closed. Its columns have their physical names ({@code cN}) and the types of the current schema.
 * The context's timeout covers the whole session.
 */
public interface InternalSession extends AutoCloseable {
  /** The column of {@link #bindFiles} that holds the sequence of a row's entry. */
  String SEQUENCE_COLUMN = "entry_sequence";

  /**
   * Returns the live rows of {@code table} that satisfy {@code filter}, and possibly other rows,
   * live or not, that fail it.
   */
  String bindTable(Table table, Filter filter);

  /** Opens exactly the live rows that satisfy {@code filter}. The caller closes the source. */
  BatchSource openTable(Table table, List<Column> columns, Filter filter);

  /**
   * Returns the live rows of {@code table}, except some that are live in the same file of {@code
   * other}. The reverse call omits the same rows.
   */
  default String bindChangedRows(Table table, Table other) {
    return bindChangedRows(table, other, Filter.all());
  }

  /** Returns exactly those of these rows that satisfy {@code filter}. */
  String bindChangedRows(Table table, Table other, Filter filter);

  /**
   * Returns those rows of the {@code Rows} entries among {@code entries} that are live in {@code
   * table}. Their columns are those of {@link ImportIds#extendSchema}.
   */
  default String bindLiveRows(Table table, Collection<FileEntry> entries) {
    return bindLiveRows(
        table, ImportIds.extendSchema(table.getSchema(), entries).columns(), entries);
  }

  /** Like {@link #bindLiveRows(Table, Collection)}, where a JSON column may be given as VARCHAR. */
  String bindLiveRows(Table table, List<Column> columns, Collection<FileEntry> entries);

  /** Opens the rows of {@link #bindLiveRows} without SQL. The caller closes the source. */
  default BatchSource openLiveRows(
      Table table, List<Column> columns, Collection<FileEntry> entries) {
    return openLiveRows(table, columns, entries, Filter.all());
  }

  /** Opens exactly those of these rows that satisfy {@code filter}. */
  BatchSource openLiveRows(
      Table table, List<Column> columns, Collection<FileEntry> entries, Filter filter);

  /**
   * Returns {@code columns} and {@link #SEQUENCE_COLUMN} for every row in the files of {@code
   * entries}, equality deletes included. No delete is applied.
   */
  String bindFiles(List<Column> columns, Collection<FileEntry> entries);

  /**
   * Returns the groups of {@code rollup} over the rows of a stored file that satisfy {@code filter}
   * and are not in its vector. It is empty if an expression fails on a row, or if the groups need
   * more than {@code maxHeapBytes}.
   */
  Optional<Batch> aggregateFile(
      Table table, DataFile file, Filter filter, Rollup rollup, long maxHeapBytes);

  /** Opens the groups in {@code partial}, which has {@code schema}, that fail {@code touched}. */
  BatchSource openUntouchedGroups(
      Table table, TableSchema schema, DataFile partial, Filter touched);

  /** Like {@link #aggregateFile}, for the rows of {@code entry} that are live in {@code table}. */
  Optional<Batch> aggregateLiveRows(Table table, FileEntry entry, Rollup rollup, long maxHeapBytes);

  /**
   * Returns the groups of the archive of {@code rollup} over the live {@code rows} of {@code
   * table}, merged with the {@code groups} of {@code archive}. It is empty as {@link
   * #aggregateFile} is.
   */
  Optional<Batch> mergeWithArchive(
      Table table, Filter rows, Rollup rollup, Table archive, Filter groups, long maxHeapBytes);

  /** Returns, for each of {@code files}, the positions of the rows that are not live. */
  List<RoaringBitmap> findDeletedPositions(Table table, List<FileEntry> files);

  /** Validates an untrusted SELECT and returns it as a subquery with its own column names. */
  String bindSelect(String sql, List<? extends @Nullable Object> parameters);

  /**
   * Like {@link #bindSelect}, but narrows the scans by joins, subqueries and limits, for which it
   * reads their smaller inputs. {@link #getScans} reports the narrower filters.
   *
   * @param pruningSql {@code sql}, or a query with the same scans that depends on the same rows
   */
  String bindPrunedSelect(String sql, String pruningSql);

  /**
   * Returns whether an untrusted SELECT or one of its views calls a random function or draws a
   * sample. It does not count as a {@link #bindSelect}.
   */
  boolean hasRandomValue(String sql);

  /**
   * Lets later {@link #bindSelect} calls read the temporary table or view {@code name}, which this
   * session created, by that unqualified name.
   */
  void exposeRelation(String name);

  /** Like {@link QueryEngine#bindPredicate}, with the {@code now()} of {@link #bindSelect}. */
  Optional<RowPredicate> bindPredicate(TableName table, TableSchema schema, String condition);

  /** Returns whether the text and the scanned rows determine every {@link #bindSelect} so far. */
  boolean isDeterministic();

  /**
   * Returns whether a {@link #bindSelect} can differ between runs with the same rows and {@code
   * now()}.
   */
  boolean hasVolatileValue();

  /** Returns whether a {@link #bindSelect} so far has a whole row, a pattern, NATURAL or PIVOT. */
  boolean mayReadUnwrittenNames();

  /** Returns whether a {@link #bindSelect} so far depends on {@code now()}. */
  boolean readsNow();

  /** Returns the scans of base tables in every {@link #bindSelect} so far. */
  List<TableScan> getScans();

  /**
   * Returns an expression over physical names that is true where {@code predicate} is true and
   * false elsewhere. It is never NULL, and only transient SQL can raise an error.
   */
  String renderPredicate(RowPredicate predicate);

  /** Runs a query. Close its result before the next call on this session. */
  QueryResult query(String sql);

  /** Like {@link #query}, but only binds {@code sql}, so the result has no rows. */
  QueryResult describeQuery(String sql);

  /** Runs a statement without a result. Temporary tables are private to the session. */
  void execute(String sql);

  /**
   * Writes the result of {@code sql}, in its order, to a zstd Parquet file with field ids. The
   * result must have the physical names of {@code columns}. The file is deleted with the session.
   */
  ParquetOutput copyToParquet(
      String sql, List<Column> columns, int rowGroupRowCount, boolean usesDictionaries);

  default ParquetOutput copyToParquet(String sql, List<Column> columns, int rowGroupRowCount) {
    return copyToParquet(sql, columns, rowGroupRowCount, /* usesDictionaries= */ true);
  }

  /**
   * Runs later statements on several threads. They can read local files, but no relation that this
   * session has bound or created.
   */
  void switchToParallel();

  /** Keeps {@link #copyToParquet} out of the queue of loads, so that users cannot delay it. */
  void bypassLoadQueue();

  /** Returns an unused path that SQL may read and write. It is deleted with the session. */
  Path createTemporaryPath();

  @Override
  void close();

  /** A local Parquet file. */
  record ParquetOutput(LocalFile file, long rowCount) {}
}
