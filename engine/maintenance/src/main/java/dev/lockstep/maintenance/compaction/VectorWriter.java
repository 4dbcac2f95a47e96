package dev.lockstep.maintenance.compaction;

import static java.util.stream.Collectors.toCollection;

import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.DeletionVector;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.PartialAggregate;
import dev.lockstep.format.table.Sequences;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.InternalSession;
import dev.lockstep.staging.Stager;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * Compacts files without rewriting them. Each gets a deletion vector of the rows that are not live
 * at {@code snapshotVersion}, and the last sequence of that version, as its rewrite would.
 */
record VectorWriter(
    Table table,
    long snapshotVersion,
    InternalSession session,
    Stager stager,
    PartialAggregates partials) {
  private record Marking(FileEntry entry, RoaringBitmap positions) {
    DataFile getFile() {
      return FileWeights.getFile(entry);
    }

    boolean hasLiveRows() {
      return positions.getLongCardinality() < getFile().rowCount();
    }

    /** A row that is in a vector stays deleted, so equal counts mean equal positions. */
    boolean needsNewVector() {
      return hasLiveRows() && positions.getLongCardinality() > getFile().getDeletedRowCount();
    }
  }

  /**
   * Returns changes that must commit together. Each file has its own, which keeps its position.
   *
   * @param deadKeys deletes the older rows that the newly deleted ones have replaced
   */
  List<Change.Compact> markFiles(List<FileEntry> entries, List<EntryContent> deadKeys) {
    Iterator<RoaringBitmap> positions = session.findDeletedPositions(table, entries).iterator();
    List<Marking> markings =
        entries.stream().map(entry -> new Marking(entry, positions.next())).toList();
    Iterator<FileLocation> locations = stageVectors(markings).iterator();
    PendingDeletes deletes = new PendingDeletes(table);
    List<Change.Compact> changes = new ArrayList<>();
    for (Marking marking : markings) {
      List<EntryContent> outputs = new ArrayList<>(changes.isEmpty() ? deadKeys : List.of());
      if (marking.needsNewVector()) {
        outputs.add(replaceVector(marking, locations.next(), deletes));
      } else if (marking.hasLiveRows()) {
        outputs.add(marking.entry.content());
      }
      changes.add(
          new Change.Compact(
              TableTarget.of(table), snapshotVersion, List.of(marking.entry.getKey()), outputs));
    }
    return changes;
  }

  private List<FileLocation> stageVectors(List<Marking> markings) {
    List<byte[]> vectors =
        markings.stream()
            .filter(Marking::needsNewVector)
            .map(marking -> DeletionVector.encodePositions(marking.positions))
            .toList();
    // In the attempt's pack, a vector would keep the rows of other files from being erased.
    return vectors.isEmpty() ? List.of() : stager.stageSeparatePack(vectors);
  }

  private EntryContent replaceVector(
      Marking marking, FileLocation location, PendingDeletes deletes) {
    FileEntry entry = marking.entry;
    List<FileEntry> causes =
        deletes.getDeletes().stream()
            .filter(delete -> delete.mayAffect(entry))
            .map(PendingDeletes.Delete::entry)
            .collect(toCollection(ArrayList::new));
    // The entry stands for the changes that are not listed, since they all followed it.
    boolean hasOtherCauses =
        causes.isEmpty() || deletes.isTruncated() || KeyLevels.mayHaveReplacedRows(table, entry);
    if (hasOtherCauses) {
      causes.add(entry);
    }
    DataFile file =
        marking.getFile().toBuilder()
            .setDeletionVector(describeVector(marking, location, causes))
            .build();
    List<PartialAggregate> validPartials =
        new ArrayList<>(hasOtherCauses ? List.of() : partials.patchPartials(file, causes));
    // Fewer rows are no more worth aggregating.
    file.partials().stream().filter(partial -> partial.file() == null).forEach(validPartials::add);
    return partials.aggregateOutput(new EntryContent.Rows(file.withPartials(validPartials)));
  }

  /** Dates the vector by the oldest change that may have deleted one of its rows. */
  private static DeletionVector describeVector(
      Marking marking, FileLocation location, List<FileEntry> causes) {
    DeletionVector previous = marking.getFile().deletionVector();
    long version = previous == null ? Long.MAX_VALUE : previous.deleteVersion();
    long epochSecond = previous == null ? Long.MAX_VALUE : previous.deleteEpochSecond();
    for (FileEntry cause : causes) {
      version = Math.min(version, Sequences.getVersion(cause.sequence()));
      epochSecond = Math.min(epochSecond, cause.epochSecond());
    }
    return new DeletionVector(
        location,
        marking.positions.getLongCardinality(),
        /* objectVersion= */ 0,
        version,
        epochSecond);
  }
}
