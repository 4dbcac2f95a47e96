package dev.lockstep.query.hot;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Sequences;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.cache.FileLoader;
import dev.lockstep.query.duckdb.Execution;
import dev.lockstep.query.duckdb.Jdbc;
import dev.lockstep.query.duckdb.Lane;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one region of a table, in a DuckDB table. Each row carries the sequences that added
 * and removed it, so a read of any version since the load is a plain filtered scan. It follows user
 * commits only: compaction changes no row, and so costs it nothing. Thread-safe.
 */
public final class HotTable {
  private static final int VERSION_BYTES_PER_ROW = 2 * Long.BYTES;
  private static final int FIXED_WIDTH_BYTES = 8;
  private static final int VARIABLE_WIDTH_BYTES = 40;
  private static final int MIN_BYTES_PER_COLUMN = 64 << 10;

  /** A reload costs more than scanning this many removed rows. */
  private static final long MIN_REMOVED_ROWS_FOR_RELOAD = 20_000;

  /** Rows added since the load are not sorted, so every scan reads all of them. */
  private static final long MAX_UNSORTED_ROWS = 300_000;

  /** A version, and its entries since some version that is already applied. */
  private record Target(long version, List<FileEntry> entries) {}

  private final String sqlName;
  private final TableSchema schema;
  private final Region region;
  private final long firstVersion;
  private final Runnable onUnreferenced;
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private final AtomicReference<Target> newestTarget =
      new AtomicReference<>(new Target(0, List.of()));
  private final AtomicReference<@Nullable CompletableFuture<Boolean>> runningUpdate =
      new AtomicReference<>();
  private final AtomicLong rowCount = new AtomicLong();
  private final AtomicLong removedRowCount = new AtomicLong();
  private volatile long loadedRowCount;
  private volatile long lastVersion;
  private volatile long lastUseNanos;

  HotTable(String sqlName, Table table, Region region, Runnable onUnreferenced) {
    this.sqlName = sqlName;
    this.schema = table.getSchema();
    this.region = region;
    this.firstVersion = table.getContentVersion();
    this.lastVersion = firstVersion;
    this.onUnreferenced = onUnreferenced;
  }

  /** Fills the table from {@code liveRows}, a FROM item with the rows of the first version. */
  void load(Execution execution, List<Column> order, String liveRows) {
    HotTableSql sql = new HotTableSql(sqlName, schema, region);
    execution.execute(Lane.BACKGROUND, sql.renderCreate());
    loadedRowCount = execution.execute(Lane.BACKGROUND, sql.renderLoad(liveRows, order));
    rowCount.set(loadedRowCount);
  }

  boolean canServe(Table table, Filter filter) {
    return hasSchemaOf(table) && table.getContentVersion() >= firstVersion && region.covers(filter);
  }

  boolean hasSchemaOf(Table table) {
    return table.getSchema().id() == schema.id();
  }

  /**
   * Returns the entries to apply before {@code table} can be read; empty past {@code maxCommits}.
   */
  Optional<List<FileEntry>> listPendingEntries(Table table, int maxCommits) {
    return table
        .listChangesSince(lastVersion, maxCommits)
        .map(changes -> changes.stream().flatMap(change -> change.entries().stream()).toList());
  }

  /**
   * Returns once {@code table} can be read. {@code pending} is the result of {@link
   * #listPendingEntries} for it. One thread at a time applies the newest of all waiting requests,
   * so a backlog takes one update and not one for each waiter. Readers need no isolation from it,
   * because it writes only sequences above every readable version.
   */
  void advance(Table table, List<FileEntry> pending, Execution execution, FileLoader loader) {
    Target own = new Target(table.getContentVersion(), pending);
    newestTarget.updateAndGet(other -> other.version() > own.version() ? other : own);
    while (isBehind(table)) {
      CompletableFuture<Boolean> update = new CompletableFuture<>();
      CompletableFuture<Boolean> running = runningUpdate.compareAndExchange(null, update);
      if (running != null) {
        execution.await(running);
        continue;
      }
      try {
        apply(requireNonNull(newestTarget.get()), execution, loader);
      } catch (RuntimeException e) {
        // The table may be half updated, so the failed update stays in place and blocks later ones.
        update.completeExceptionally(e);
        throw e;
      }
      runningUpdate.set(null);
      update.complete(true);
    }
  }

  private void apply(Target target, Execution execution, FileLoader loader) {
    long appliedSequence = Sequences.getEndOfVersion(lastVersion);
    List<FileEntry> entries =
        target.entries().stream().filter(entry -> entry.sequence() > appliedSequence).toList();
    List<HotTableSql.Step> steps =
        new HotTableSql(sqlName, schema, region).renderUpdate(entries, loader);
    execution.run(
        Lane.INTERACTIVE,
        connection -> {
          for (HotTableSql.Step step : steps) {
            (step.removesRows() ? removedRowCount : rowCount)
                .addAndGet(Jdbc.execute(connection, step.sql()));
          }
          return true;
        });
    // The loader belongs to another execution, so this one has not checked its files.
    loader.checkPinnedFiles();
    lastVersion = Math.max(lastVersion, target.version());
  }

  boolean isBehind(Table table) {
    return table.getContentVersion() > lastVersion;
  }

  long getLastVersion() {
    return lastVersion;
  }

  /** Returns a FROM item and WHERE clause for the rows at {@code version}, which is applied. */
  public String render(long version) {
    checkState(version <= lastVersion, "version=%s is not applied", version);
    long sequence = Sequences.getEndOfVersion(version);
    String added = "%s WHERE %s <= %d".formatted(sqlName, HotTableSql.ADDED, sequence);
    return removedRowCount.get() == 0
        ? added
        : "%s AND %s > %d".formatted(added, HotTableSql.REMOVED, sequence);
  }

  public long getRowCount() {
    return rowCount.get();
  }

  boolean needsReload() {
    return removedRowCount.get() > Math.max(MIN_REMOVED_ROWS_FOR_RELOAD, rowCount.get() / 2)
        || rowCount.get() - loadedRowCount > MAX_UNSORTED_ROWS;
  }

  long estimateBytes() {
    return estimateBytes(schema, rowCount.get());
  }

  static long estimateBytes(TableSchema schema, long rowCount) {
    long rowBytes = VERSION_BYTES_PER_ROW;
    for (Column column : schema.columns()) {
      boolean variable =
          Set.of(TypeKind.VARCHAR, TypeKind.JSON, TypeKind.BLOB).contains(column.type().kind());
      rowBytes += variable ? VARIABLE_WIDTH_BYTES : FIXED_WIDTH_BYTES;
    }
    return rowCount * rowBytes + (long) schema.columns().size() * MIN_BYTES_PER_COLUMN;
  }

  Region getRegion() {
    return region;
  }

  long getFirstVersion() {
    return firstVersion;
  }

  long getLastUseNanos() {
    return lastUseNanos;
  }

  void recordUse(long nanos) {
    lastUseNanos = nanos;
  }

  /** Keeps the DuckDB table alive until {@code execution} ends; false if it is already gone. */
  boolean retainFor(Execution execution) {
    if (referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) == 0) {
      return false;
    }
    execution.register(this::release);
    return true;
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      onUnreferenced.run();
    }
  }
}
