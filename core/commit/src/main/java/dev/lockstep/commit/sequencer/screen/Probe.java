package dev.lockstep.commit.sequencer.screen;

import dev.lockstep.commit.request.DigestLayout;
import dev.lockstep.commit.request.ScreenHints;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ConflictScreen;
import dev.lockstep.format.change.ReadDigest;
import dev.lockstep.format.change.ReadHashes;
import dev.lockstep.format.change.RecordedChange;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.TableChange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A read, with all that comparing it with a write needs. Its hashes rule out nearly all writes, so
 * its predicates are decoded only for the others. Thread-safe.
 */
public final class Probe {
  private static final int COST_PER_FILE = 8;
  private static final int KEY_HASHES_PER_COST_UNIT = 4;

  /** {@code costPerTerm} is the factor of {@link #estimateCost}. */
  private record Details(List<Change.WriteRows> writes, ReadDigest digest, long costPerTerm) {}

  private final ChangeSet changeSet;
  private final TableRead read;
  private final DigestLayout layout;

  /** See {@link ConflictChecker#hashReadKeys}. */
  private final @Nullable KeyHashes readKeys;

  private final @Nullable ReadHashes writerHashes;
  private volatile @Nullable Details details;

  Probe(
      ChangeSet changeSet,
      TableRead read,
      DigestLayout layout,
      ScreenHints hints,
      @Nullable ReadHashes writerHashes) {
    this.changeSet = changeSet;
    this.read = read;
    this.layout = layout;
    // The hints describe the rows at the base.
    this.readKeys =
        read.pendingBase() == null ? hints.readKeysByTableId().get(read.target().tableId()) : null;
    this.writerHashes = writerHashes;
  }

  /** Returns a probe for each row read of a table that {@code snapshot} has. */
  static List<Probe> createForPresentTables(ChangeSet changeSet, Snapshot snapshot) {
    List<Probe> probes = new ArrayList<>();
    for (TableRead read : changeSet.readSet().reads()) {
      if (read.coversRows()) {
        read.findTable(snapshot)
            .map(table -> DigestLayouts.createLayout(table.getSchema()))
            .ifPresent(
                layout -> probes.add(new Probe(changeSet, read, layout, ScreenHints.NONE, null)));
      }
    }
    return probes;
  }

  TableRead getRead() {
    return read;
  }

  ReadHashes getHashes() {
    return writerHashes != null ? writerHashes : getDigest().getHashes(layout.getHashedColumnId());
  }

  ReadDigest getDigest() {
    return getDetails().digest;
  }

  private Details getDetails() {
    Details current = details;
    if (current == null) {
      List<Change.WriteRows> writes = changeSet.listWrites(read.target().tableId());
      long cost = 1;
      for (RowPredicate predicate : read.predicates()) {
        cost += predicate.filter().countTerms();
      }
      for (Change.WriteRows write :
          read.readsWrittenKeys() ? writes : List.<Change.WriteRows>of()) {
        KeyHashes hashes = write.keyHashes();
        cost += (long) COST_PER_FILE * write.contents().size();
        cost += hashes == null ? 0 : hashes.countHashes() / KEY_HASHES_PER_COST_UNIT;
      }
      current = new Details(writes, layout.digestRead(changeSet, read), cost);
      details = current;
    }
    return current;
  }

  /** Bounds the work of {@link #findConflictCandidates}, in comparisons of two filter terms. */
  long estimateCost(List<RecordedChange> changes) {
    long termCount = 0;
    for (RecordedChange change : changes) {
      termCount += change.getTermCount();
    }
    return termCount == 0 ? 0 : getDetails().costPerTerm * termCount;
  }

  List<TableChange> findConflictCandidates(List<RecordedChange> changes) {
    return changes.isEmpty()
        ? List.of()
        : changes.stream()
            .filter(
                change ->
                    !read.hasSeenVersion(change.getVersion())
                        && ConflictScreen.mayConflict(
                            read,
                            readKeys,
                            getDetails().writes,
                            layout.primaryKey(),
                            change.getChange(),
                            change.getHashes()))
            .map(RecordedChange::getChange)
            .toList();
  }
}
