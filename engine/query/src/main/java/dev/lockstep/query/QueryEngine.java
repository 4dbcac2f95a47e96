package dev.lockstep.query;

import dev.lockstep.common.MemoryBudget;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.ViewSignature;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.query.fragment.FragmentMetrics;
import dev.lockstep.query.fragment.FragmentRequest;
import dev.lockstep.query.fragment.FragmentResult;
import dev.lockstep.scan.service.ShardCache;
import dev.lockstep.sql.ResultColumn;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigInteger;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Runs read-only SQL on snapshots. Blocking and thread-safe; callers may be virtual threads.
 *
 * <p>A parameter is null, a canonical Java value of a column type, a {@link BigInteger}, a {@link
 * LocalTime}, an {@link OffsetDateTime} or a {@link List} of those. A string takes the type that
 * its context needs, as a string literal does.
 *
 * <p>Failures are {@code LockstepException}s: {@code INVALID_SQL}, {@code TABLE_NOT_FOUND}, {@code
 * PERMISSION_DENIED}, {@code LIMIT_EXCEEDED} (time, memory), {@code OVERLOADED}, {@code
 * DATA_CORRUPTED} or {@code UNAVAILABLE}.
 */
public interface QueryEngine extends AutoCloseable {
  /** Runs one untrusted SELECT, SHOW, DESCRIBE, SUMMARIZE or EXPLAIN statement. */
  QueryResult execute(
      QueryContext context, String sql, List<? extends @Nullable Object> parameters);

  /**
   * Like {@link #execute}, but computes the whole result, so the snapshot is not read afterwards.
   * Returns empty unless the Java executor can run the statement and the result is small.
   */
  Optional<ColumnarResult> computeResult(
      QueryContext context, String sql, List<? extends @Nullable Object> parameters);

  /** Computes a part of a statement that another node coordinates, at the same version. */
  FragmentResult computeFragment(QueryContext context, FragmentRequest request);

  FragmentMetrics getFragmentMetrics();

  /** Writes what {@link #computeResult} has returned as an Arrow IPC stream. */
  void writeArrow(ColumnarResult result, OutputStream output) throws IOException;

  /**
   * Like {@link #execute}, but writes an Arrow IPC stream and leaves {@code output} open. Nothing
   * is written before the first batch is ready. After a later failure the caller must abort its
   * transport, because Arrow readers accept a stream without an end marker.
   */
  QueryStats writeArrow(
      QueryContext context,
      String sql,
      List<? extends @Nullable Object> parameters,
      OutputStream output)
      throws IOException;

  /** Validates an untrusted statement and returns its types without reading any data file. */
  StatementDescription describe(QueryContext context, String sql);

  /**
   * Binds an untrusted statement without reading any data file. Returns scans that cover the rows
   * that it reads on this snapshot, at whatever time it runs.
   */
  List<TableScan> listScans(
      QueryContext context, String sql, List<? extends @Nullable Object> parameters);

  /** Returns whether the query {@code sql}, or a view in it, depends on {@code now()}. */
  boolean readsNow(QueryContext context, String sql);

  /** Returns the columns of a table or a view. Only a view's first description calls DuckDB. */
  List<ResultColumn> describeRelation(QueryContext context, TableName name);

  /**
   * Translates an untrusted condition on the columns of {@code table} to an equivalent predicate.
   *
   * @param now the value of {@code now()}; if null, that function has no translation
   * @return empty if there is none; the caller then runs the condition as a query, which also
   *     validates it
   */
  Optional<RowPredicate> bindPredicate(
      TableName table, TableSchema schema, String condition, @Nullable Instant now);

  /** Returns the current time, for statements that must share one {@code now()}. */
  Instant readClock();

  /**
   * Returns the rollup of a materialized view with the query {@code sql}, or throws {@code
   * INVALID_SQL} with the reason why it has none.
   */
  default DefinedRollup defineRollup(QueryContext context, String sql) {
    return defineRollup(context, sql, /* hasArchive= */ false);
  }

  /** Throws {@code INVALID_SQL} unless the Java executor can read the archive of {@code view}. */
  void checkArchivedView(QueryContext context, TableName view);

  /** Like {@link #defineRollup(QueryContext, String)}, for a view that may have a TTL. */
  DefinedRollup defineRollup(QueryContext context, String sql, boolean hasArchive);

  /**
   * Returns the signature of the view {@code name} with the query {@code sql}, for the columns that
   * its sources have in {@code context}. It omits a source that is missing or does not bind.
   */
  ViewSignature createViewSignature(
      QueryContext context, TableName name, String sql, boolean hasFixedTypes);

  /** Opens a session for trusted SQL. The access policy applies only to its {@code bindSelect}. */
  InternalSession openSession(QueryContext context);

  /** Like {@link #openSession}, for a user's read: it runs beside queries, not beside commits. */
  InternalSession openReadSession(QueryContext context);

  /**
   * Keeps a small file in memory, so that a later read needs no store request. Content that does
   * not match the checksum of {@code location} is ignored. The caller must not modify it
   * afterwards.
   */
  void offerFile(FileLocation location, byte[] content);

  /** Returns whether {@code table} was scanned recently. */
  boolean isFollowed(TableName table);

  /** Returns whether resident rows answer the scans of {@code table} that would read new files. */
  boolean ignoresCompaction(TableName table);

  /**
   * Fetches the columns of {@code files} that recent statements read from {@code table}, if any.
   */
  void preloadFiles(TableName table, List<DataFile> files);

  /** Returns whether a short statement has ended within the last second. */
  boolean isServingShortStatements();

  /**
   * Returns whether {@code file} is small and now on this node, so that a scan needs no request.
   */
  boolean isCached(DataFile file);

  /**
   * Returns the id of the column that most recent scans of a table compare with constants, 0 if
   * most compare none, or empty if there is no majority.
   */
  OptionalInt findLookupColumn(long tableId);

  /**
   * Prepares those of {@code tables} that were queried recently for reads at {@code snapshot}.
   * Returns at once; failures only cost a later query time.
   */
  void prefetch(Snapshot snapshot, Collection<TableName> tables);

  /** Like {@link #prefetch(Snapshot, Collection)}, for every table of {@code dataset}. */
  void prefetch(Snapshot snapshot, String dataset);

  /**
   * Evicts the rows and footers of all data files from memory and disk. Running statements
   * continue.
   */
  void clearCaches();

  ShardCache getShardCache();

  QueryMetrics getMetrics();

  /** Returns the heap budget of statements and caches, which the requests of the node share. */
  MemoryBudget getMemoryBudget();

  @Override
  void close();
}
