package dev.lockstep.scan.table;

import dev.lockstep.format.table.DeletionVector;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.cache.CacheBudget;
import dev.lockstep.scan.cache.CacheSlot;
import dev.lockstep.scan.cache.SlotMap;
import dev.lockstep.scan.column.RowSet;
import dev.lockstep.scan.file.FileRange;
import dev.lockstep.scan.file.Segment;
import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.ImmutableBitmapDataProvider;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.buffer.ImmutableRoaringBitmap;

/**
 * Reads stored deletion vectors. All versions of a table share the segments of a file, so the
 * vector always comes from the entry, and is cached by its own location. Thread-safe.
 */
final class StoredVectors {
  private final SlotMap<FileLocation, ImmutableRoaringBitmap> positionsByLocation;

  StoredVectors(CacheBudget budget) {
    this.positionsByLocation = new SlotMap<>(budget);
  }

  /** Returns what a scan reads first: the footer and the vector, unless they are in memory. */
  List<FileRange> listRequiredRanges(ScanEntry entry) {
    List<FileRange> footer = entry.getHandle().listRequiredRanges();
    DeletionVector vector = entry.getFile().deletionVector();
    if (vector == null || positionsByLocation.findValue(vector.location()) != null) {
      return footer;
    }
    List<FileRange> ranges = new ArrayList<>(footer);
    ranges.addAll(entry.getHandle().listVectorRanges());
    return ranges;
  }

  /** Returns the rows of {@code segment} that the vector of {@code entry} has. It may block. */
  RowSet findRows(ScanContext context, ScanEntry entry, Segment segment) {
    DeletionVector vector = entry.getFile().deletionVector();
    if (vector == null) {
      return RowSet.EMPTY;
    }
    RowSet rows = segment.getDeletionMemos().findIgnoredRows(vector.location());
    if (rows == null) {
      rows = selectRows(loadPositions(context, entry, vector), segment);
      segment.getDeletionMemos().setIgnoredRows(vector.location(), rows);
    }
    return rows;
  }

  private ImmutableRoaringBitmap loadPositions(
      ScanContext context, ScanEntry entry, DeletionVector vector) {
    CacheSlot<ImmutableRoaringBitmap> slot = positionsByLocation.getSlot(vector.location());
    ImmutableRoaringBitmap positions = slot.get();
    if (positions == null) {
      positions = DeletionVector.decodePositions(entry.getHandle().readDeletionVector(context));
      slot.set(positions, vector.location().length());
    }
    return positions;
  }

  static void addPositions(RowSet rows, Segment segment, RoaringBitmap positions) {
    int firstPosition = Math.toIntExact(segment.getFirstPosition());
    rows.toBitSet().stream().forEach(row -> positions.add(firstPosition + row));
  }

  static RowSet selectRows(ImmutableBitmapDataProvider positions, Segment segment) {
    int firstPosition = Math.toIntExact(segment.getFirstPosition());
    RowSet.Builder rows = new RowSet.Builder(RowSet.EMPTY, segment.getRowCount());
    PeekableIntIterator iterator = positions.getIntIterator();
    iterator.advanceIfNeeded(firstPosition);
    while (iterator.hasNext() && iterator.peekNext() - firstPosition < segment.getRowCount()) {
      rows.addRow(iterator.next() - firstPosition);
    }
    return rows.build();
  }
}
