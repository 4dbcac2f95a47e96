package dev.lockstep.query.heap;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.query.cache.Split;
import dev.lockstep.query.scan.ScanPlan;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The decoded columns of small files and row groups. Thread-safe. */
public final class DecodedFiles {
  /** Decoding a column of this many rows takes a few milliseconds, once. */
  static final long MAX_ROWS_DECODED_INLINE = 50_000;

  private static final int MAX_ENTRIES_PER_SCAN = 512;

  /** Each needs its footer, and adds at least a row group to the scan. */
  private static final int MAX_LARGE_FILES_PER_SCAN = 32;

  private static final int BYTES_PER_CACHE_ENTRY = 400;

  /** Most files are replaced within seconds, and would otherwise stay until the cache is full. */
  private static final Duration MAX_IDLE_TIME = Duration.ofMinutes(2);

  /** Decodes on every use. */
  public static final DecodedFiles UNCACHED = new DecodedFiles(0);

  private record Key(FileLocation location, int rowGroupIndex, int columnId, ColumnType type) {
    Key(Split split, Column column) {
      this(split.file().location(), split.rowGroupIndex(), column.id(), column.type());
    }
  }

  private final long capacityBytes;
  private final Cache<Key, ColumnVector> vectors;

  public DecodedFiles(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    vectors =
        CacheBuilder.newBuilder()
            .maximumWeight(capacityBytes)
            .weigher(
                (Key _, ColumnVector vector) ->
                    Ints.saturatedCast(BYTES_PER_CACHE_ENTRY + vector.estimateBytes()))
            .expireAfterAccess(MAX_IDLE_TIME)
            .build();
  }

  /** Returns whether {@code plan} reads few enough files, all written by this system. */
  public boolean accepts(ScanPlan plan) {
    if (capacityBytes == 0
        || plan.rows().size() + plan.keyDeletes().size() + plan.predicateDeletes().size()
            > MAX_ENTRIES_PER_SCAN) {
      return false;
    }
    List<DataFile> files = plan.listFiles();
    return files.stream().filter(file -> file.location().tail() != null).count()
            <= MAX_LARGE_FILES_PER_SCAN
        && files.stream().allMatch(file -> file.importedNames().isEmpty());
  }

  /** Returns whether {@code plan} is accepted, and so small that a scan decodes it itself. */
  public boolean acceptsInline(ScanPlan plan) {
    return accepts(plan)
        && plan.listFiles().stream().allMatch(file -> file.location().tail() == null)
        && plan.listFiles().stream().mapToLong(DataFile::rowCount).sum() <= MAX_ROWS_DECODED_INLINE;
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  Optional<ColumnVector> findVector(Split split, Column column) {
    return Optional.ofNullable(vectors.getIfPresent(new Key(split, column)));
  }

  void addVector(Split split, Column column, ColumnVector vector) {
    if (capacityBytes > 0) {
      vectors.put(new Key(split, column), vector);
    }
  }
}
