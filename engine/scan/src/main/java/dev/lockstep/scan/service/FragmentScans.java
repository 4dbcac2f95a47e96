package dev.lockstep.scan.service;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.FileSlice;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.cache.CacheBudget;
import dev.lockstep.scan.cache.SlotMap;
import dev.lockstep.scan.resident.ResidentPeriods;
import dev.lockstep.scan.resident.ResidentTables;
import dev.lockstep.scan.table.LiveRowScan;
import dev.lockstep.scan.table.SliceSelection;
import dev.lockstep.scan.table.TableView;
import java.util.Collection;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The scans of a node for statements that several nodes share. It follows no table. Thread-safe.
 */
public final class FragmentScans {
  /** A key holds a file's bounds and a statement's expressions. */
  private static final int KEY_BYTES = 2 << 10;

  private final BiFunction<ScanContext, Table, TableView> viewOpener;
  private final LookupColumns lookupColumns;
  private final ResidentTables residentTables;
  private final SlotMap<Object, byte[]> results;

  FragmentScans(
      BiFunction<ScanContext, Table, TableView> viewOpener,
      LookupColumns lookupColumns,
      ResidentTables residentTables,
      CacheBudget memory) {
    this.residentTables = residentTables;
    this.viewOpener = viewOpener;
    this.lookupColumns = lookupColumns;
    this.results = new SlotMap<>(memory);
  }

  public SliceSelection selectFiles(ScanContext context, ScanRequest request) {
    return new SliceSelection(
        context, viewOpener.apply(context, request.table()), request.filter());
  }

  /** Returns the first sort column and the lookup column, as far as the table has them. */
  public Set<Integer> findKeyColumnIds(Table table) {
    Set<Integer> columnIds = new HashSet<>();
    table.getSchema().getSortColumns().stream().limit(1).map(Column::id).forEach(columnIds::add);
    lookupColumns.findColumn(table.getId()).ifPresent(columnIds::add);
    return columnIds;
  }

  /** Scans those rows of {@code request} that are in {@code slices}. All deletes apply. */
  public Scan openScan(ScanContext context, ScanRequest request, Collection<FileSlice> slices) {
    return LiveRowScan.openSlices(
        context, viewOpener.apply(context, request.table()), request, slices);
  }

  /** See {@link ResidentTables#findPeriods}. */
  public Optional<ResidentPeriods> findPeriods(
      ScanContext context, ScanRequest request, long minRowCount) {
    return residentTables.findPeriods(context, request, minRowCount);
  }

  /** Returns what {@link #cacheResult} has kept, or null. */
  public byte @Nullable [] findResult(Object key) {
    return results.findValue(key);
  }

  /** Keeps {@code result} like decoded columns, so it is evicted and erased as they are. */
  public void cacheResult(Object key, byte[] result) {
    results.getSlot(key).set(result, KEY_BYTES + result.length);
  }
}
