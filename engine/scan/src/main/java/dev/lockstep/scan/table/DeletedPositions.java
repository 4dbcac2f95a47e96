package dev.lockstep.scan.table;

import com.google.common.collect.Lists;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.column.RowSet;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.FileRange;
import dev.lockstep.scan.file.Segment;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the positions of all deleted rows of files. It reads only the columns that the pending
 * changes compare, in the row groups that their bounds admit. Not thread-safe.
 */
public final class DeletedPositions {
  private static final int SEGMENTS_PER_LOAD = 64;

  private final ScanContext context;
  private final TableView view;
  private final DeletionVectors deletions;

  private record Target(ScanEntry entry, Segment segment, RoaringBitmap positions) {}

  private DeletedPositions(ScanContext context, TableView view) {
    this.context = context;
    this.view = view;
    this.deletions = new DeletionVectors(context, view);
  }

  /** Returns, for each of {@code files}, the rows that are not live in {@code view}. */
  public static List<RoaringBitmap> findPositions(
      ScanContext context, TableView view, List<FileEntry> files) {
    DeletedPositions finder = new DeletedPositions(context, view);
    try {
      return finder.findPositions(
          files.stream()
              .map(file -> new ScanEntry(view.getStore(), view.getTable().getId(), file))
              .toList());
    } finally {
      finder.deletions.releaseMemory();
    }
  }

  private List<RoaringBitmap> findPositions(List<ScanEntry> files) {
    view.getStore()
        .loadRanges(
            context,
            files.stream()
                .flatMap(file -> view.getStoredVectors().listRequiredRanges(file).stream())
                .toList());
    deletions.resolveKeysTogether(files, Filter.all());
    List<RoaringBitmap> positionsByFile = new ArrayList<>();
    List<Target> targets = new ArrayList<>();
    for (ScanEntry file : files) {
      positionsByFile.add(new RoaringBitmap());
      for (Segment segment : file.getHandle().loadSegments(context, view.getSchema().columns())) {
        targets.add(new Target(file, segment, positionsByFile.getLast()));
      }
    }
    for (List<Target> batch : Lists.partition(targets, SEGMENTS_PER_LOAD)) {
      view.getStore()
          .loadRanges(
              context,
              batch.stream().flatMap(target -> listComparedRanges(target).stream()).toList());
      batch.forEach(this::addPositions);
    }
    return positionsByFile;
  }

  private List<FileRange> listComparedRanges(Target target) {
    Set<ColumnRef> columns = new LinkedHashSet<>();
    for (ScanEntry change : deletions.listOverlappingChanges(target.entry, target.segment)) {
      if (!change.hasFile()) {
        change.getDeleteFilter().collectColumns(target.segment, columns);
      } else if (view.getPrimaryKey().isEmpty()) {
        change.getFile().columnIds().forEach(id -> columns.add(new ColumnRef(id, /* scale= */ 0)));
      } else if (deletions.findReplacedPositions(target.entry) == null) {
        columns.addAll(view.getPrimaryKey());
      }
    }
    return target.segment.listRequiredRanges(List.copyOf(columns));
  }

  private void addPositions(Target target) {
    context.checkActive();
    // The columns of history that no statement reads must not displace others from the cache.
    Segment pinned = target.segment.createPinnedView(Map.of());
    RowSet rows = deletions.findDeletedRows(target.entry, pinned, /* filter= */ null);
    pinned.releaseKeyIndexes();
    StoredVectors.addPositions(rows, pinned, target.positions);
  }
}
