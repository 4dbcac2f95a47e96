package dev.lockstep.maintenance.compaction;

import com.google.common.collect.Lists;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.EntrySummary;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.MergeRule;
import dev.lockstep.format.table.Sequences;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.throttle.BacklogThrottle;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The oldest deletes of a table, and the data files that they may affect. */
final class PendingDeletes {
  private static final int MAX_DELETE_COUNT = 2 * BacklogThrottle.MAX_PENDING_DELETES;
  private static final int MAX_LISTED_FILE_COUNT = 32;

  /** From this count, all deletes are applied, well before writers are throttled. */
  private static final int URGENT_DELETE_COUNT = BacklogThrottle.MAX_PENDING_DELETES / 4;

  private static final long URGENT_PREDICATE_BYTES = BacklogThrottle.MAX_PREDICATE_BYTES / 2;

  /** A delete, with a filter that all the rows that it removes satisfy. */
  record Delete(FileEntry entry, Filter filter) {
    boolean mayAffect(EntrySummary summary) {
      return MergeRule.supersedes(entry.sequence(), summary.minRowSequence())
          && filter.mayMatch(summary.bounds());
    }

    boolean mayAffect(FileEntry file) {
      return !file.isDelete()
          && MergeRule.supersedes(entry.sequence(), file.sequence())
          && filter.mayMatch(file.content().getBounds());
    }

    boolean isAged(long agedVersion) {
      return Sequences.getVersion(entry.sequence()) <= agedVersion;
    }
  }

  private final Table table;
  private final List<Delete> deletes;
  private final boolean isUrgent;

  PendingDeletes(Table table) {
    this.table = table;
    this.deletes =
        table
            .listEntries(
                summary -> summary.deleteCount() > 0, FileEntry::isDelete, MAX_DELETE_COUNT)
            .stream()
            .map(entry -> new Delete(entry, createFilter(entry)))
            .toList();
    this.isUrgent =
        deletes.size() >= URGENT_DELETE_COUNT
            || FileEntry.sumPredicateBytes(Lists.transform(deletes, Delete::entry))
                >= URGENT_PREDICATE_BYTES;
  }

  private static Filter createFilter(FileEntry delete) {
    EntryContent content = delete.content();
    return switch (content) {
      case EntryContent.EqualityDelete(DataFile file) -> file.bounds().toFilter(file.columnIds());
      // A plan tests each filter against many files.
      case EntryContent.PredicateDelete(RowPredicate predicate) ->
          predicate.isLarge()
              ? content.getBounds().toFilter(predicate.columnTypes().keySet())
              : predicate.filter();
      case EntryContent.Rows _ ->
          throw new IllegalArgumentException("entry is no delete: " + delete.id());
    };
  }

  static boolean hasDeletes(Table table) {
    return table.getBacklog() > 0
        && !table
            .listEntries(summary -> summary.deleteCount() > 0, FileEntry::isDelete, 1)
            .isEmpty();
  }

  /** Returns whether all deletes of {@code table} are due for the size of their predicates. */
  static boolean hasUrgentSize(Table table) {
    return table.getBacklog() > 0 && table.estimatePredicateBytes() >= URGENT_PREDICATE_BYTES;
  }

  List<Delete> getDeletes() {
    return deletes;
  }

  boolean isUrgent() {
    return isUrgent;
  }

  /** Returns whether further deletes would soon make all of them urgent. */
  boolean isCrowded() {
    return isUrgent || deletes.size() >= URGENT_DELETE_COUNT / 4;
  }

  boolean isTruncated() {
    return deletes.size() == MAX_DELETE_COUNT;
  }

  long countAffecting(FileEntry file) {
    return deletes.stream().filter(delete -> delete.mayAffect(file)).count();
  }

  List<FileEntry> listAffectedFiles(Delete delete, Predicate<FileEntry> filter, int limit) {
    return table.listEntries(
        delete::mayAffect,
        file -> !file.isDelete() && filter.test(file) && delete.mayAffect(file),
        limit);
  }

  /** Returns whether rows that its own commit wrote after {@code delete} may satisfy it. */
  boolean mayMatchLaterRowsOfVersion(Delete delete, Predicate<FileEntry> filter) {
    long sequence = delete.entry.sequence();
    long endSequence = Sequences.getEndOfVersion(Sequences.getVersion(sequence));
    return !table
        .listEntries(
            summary ->
                summary.minRowSequence() < endSequence && delete.filter.mayMatch(summary.bounds()),
            file ->
                !file.isDelete()
                    && file.sequence() >= sequence
                    && file.sequence() < endSequence
                    && filter.test(file)
                    && delete.filter.mayMatch(file.content().getBounds()),
            1)
        .isEmpty();
  }

  /** Returns the deletes that affect no file other than {@code inputs}. */
  List<FileEntry> listRetiredBy(List<FileEntry> inputs) {
    Predicate<FileEntry> remains = excludeEntries(inputs);
    Function<Delete, List<FileEntry>> finder = createAffectedFileFinder(remains, /* limit= */ 1);
    return deletes.stream()
        .filter(delete -> finder.apply(delete).isEmpty())
        .map(Delete::entry)
        .toList();
  }

  /** Like {@link #listRetiredBy}, without the deletes that a concurrent step may retire. */
  List<FileEntry> listResolvedBy(List<FileEntry> inputs) {
    Function<Delete, List<FileEntry>> finder =
        createAffectedFileFinder(excludeEntries(inputs), /* limit= */ 1);
    return deletes.stream()
        .filter(delete -> inputs.stream().anyMatch(delete::mayAffect))
        .filter(delete -> finder.apply(delete).isEmpty())
        .map(Delete::entry)
        .limit(CompactionPlan.MAX_INPUT_COUNT)
        .toList();
  }

  /** Like {@link #listAffectedFiles}. One listing serves all deletes, unless many files pass. */
  Function<Delete, List<FileEntry>> createAffectedFileFinder(
      Predicate<FileEntry> filter, int limit) {
    int maxFileCount = MAX_LISTED_FILE_COUNT + deletes.size();
    List<FileEntry> files =
        deletes.isEmpty()
            ? List.of()
            : table.listEntries(
                _ -> true, file -> !file.isDelete() && filter.test(file), maxFileCount);
    return files.size() < maxFileCount
        ? delete -> files.stream().filter(delete::mayAffect).limit(limit).toList()
        : delete -> listAffectedFiles(delete, filter, limit);
  }

  /** Returns whether {@code file}, which {@code delete} affects, can be dropped unread. */
  boolean removesWholeFile(Delete delete, FileEntry file) {
    return delete.entry.content() instanceof EntryContent.PredicateDelete(RowPredicate predicate)
        && !predicate.isLarge()
        && predicate.mustMatchAllRows(file.content().getBounds())
        && !maySpareOlderRows(delete);
  }

  /** Returns whether dropping a deleted row of {@code inputs} could uncover an older row. */
  boolean mayExposeOlderRows(List<FileEntry> inputs) {
    TableSchema schema = table.getSchema();
    if (!schema.hasPrimaryKey()
        || (!isTruncated() && deletes.stream().noneMatch(delete -> mayHideKey(delete, inputs)))) {
      return false;
    }
    long writeSequence = inputs.stream().mapToLong(FileEntry::writeSequence).max().orElseThrow();
    Filter keys = KeyLevels.createKeyFilter(schema, inputs);
    Predicate<FileEntry> remains = excludeEntries(inputs);
    return !table
        .listEntries(
            summary -> summary.minRowSequence() < writeSequence && keys.mayMatch(summary.bounds()),
            file ->
                !file.isDelete()
                    && file.sequence() < writeSequence
                    && remains.test(file)
                    && file.content().mayMatch(keys),
            1)
        .isEmpty();
  }

  private boolean mayHideKey(Delete delete, List<FileEntry> inputs) {
    return maySpareOlderRows(delete) && inputs.stream().anyMatch(delete::mayAffect);
  }

  // A predicate on key columns alone deletes every row of a key, and outlives the older ones.
  private boolean maySpareOlderRows(Delete delete) {
    List<Integer> primaryKey = table.getSchema().primaryKey();
    return !primaryKey.isEmpty()
        && delete.entry.content() instanceof EntryContent.PredicateDelete(RowPredicate predicate)
        && !primaryKey.containsAll(predicate.columnTypes().keySet());
  }

  static Predicate<FileEntry> excludeEntries(List<FileEntry> entries) {
    Set<Long> ids = entries.stream().map(FileEntry::id).collect(Collectors.toSet());
    return entry -> !ids.contains(entry.id());
  }
}
