package dev.lockstep.scan.table;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.shard.TableShard;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.cache.SlotMap;
import dev.lockstep.scan.file.FileHandle;
import dev.lockstep.scan.file.FileStore;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.RowCollector;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The groups of one shard in stored partial aggregates. A new file has those of all shards in the
 * same row groups, so every node would otherwise cache the views of its whole dataset. Thread-safe.
 */
public final class ShardPartials {
  /** Larger files have many row groups, of which a scan reads only those of its keys. */
  private static final int MAX_GROUP_COUNT = 1 << 19;

  private static final int SLOT_BYTES = 1 << 10;

  private record Copy(TableShard shard, FileHandle groups) {}

  private final FileStore store;
  private final SlotMap<FileLocation, Copy> copies;

  ShardPartials(FileStore store) {
    this.store = store;
    this.copies = new SlotMap<>(store.getMemoryBudget());
  }

  /** Returns the cached part of {@code partial} if it has all groups of {@code filter}, or null. */
  @Nullable FileHandle findGroups(DataFile partial, Filter filter) {
    Copy copy = copies.findValue(partial.location());
    return copy != null && copy.shard.coversFilter(filter) ? copy.groups : null;
  }

  /**
   * Caches the groups of {@code shard}, and returns false if {@code partial}, which has {@code
   * schema}, is better cached as it is. It may block.
   */
  public boolean tryCacheGroups(
      ScanContext context, TableView view, TableSchema schema, DataFile partial, TableShard shard) {
    Column key = schema.findColumn(shard.columnId()).orElse(null);
    if (key == null
        || !key.type().equals(view.getSchema().getColumn(key.id()).type())
        || partial.rowCount() > MAX_GROUP_COUNT
        || !shard.keys().computeComplement().toFilter(key.id()).mayMatch(partial.bounds())) {
      return false;
    }
    Copy known = copies.peekValue(partial.location());
    if (known == null || !known.shard.enclosesShard(shard)) {
      Batch rows = readGroups(context, view, schema, partial, shard.toFilter());
      if (hasWideDecimals(schema, rows)) {
        return false;
      }
      FileHandle groups =
          FileHandle.ofRows(
              store,
              new DataFile(
                  partial.location(),
                  rows.rowCount(),
                  schema.id(),
                  schema.getColumnIds(),
                  List.of(),
                  partial.bounds()),
              rows);
      copies
          .getSlot(partial.location())
          .set(new Copy(shard, groups), SLOT_BYTES + groups.countDecodedBytes());
      store.releaseFile(view.getTable().getId(), partial);
    }
    return true;
  }

  /** A scan expects them in the form in which its files are decoded. */
  public static boolean hasWideDecimals(TableSchema schema, Batch rows) {
    return IntStream.range(0, rows.vectors().size())
        .anyMatch(
            index ->
                schema.columns().get(index).type().kind() == TypeKind.DECIMAL
                    && rows.getVector(index).getLayout() != Layout.LONGS);
  }

  private static Batch readGroups(
      ScanContext context, TableView view, TableSchema schema, DataFile partial, Filter keys) {
    FileEntry entry = new FileEntry(0, 0, 0, 0, new EntryContent.Rows(partial));
    RowCollector groups = new RowCollector();
    try (LiveRowScan scan =
        new LiveRowScan(
            context,
            view.replaceEntries(schema, List.of()),
            ScanRequest.of(view.getTable(), schema.columns(), keys).withEntries(List.of(entry)))) {
      groups.addRows(scan);
    }
    return groups.takeRows();
  }
}
