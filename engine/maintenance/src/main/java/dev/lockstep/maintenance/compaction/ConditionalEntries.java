package dev.lockstep.maintenance.compaction;

import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.MergeRule;
import dev.lockstep.format.table.Resolution;
import dev.lockstep.format.table.Sequences;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.compaction.CompactionPlan.Merge;
import dev.lockstep.maintenance.compaction.CompactionPlan.Output;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Keeps compaction from changing the rows that a {@link MergeRule#isConditional conditional} entry
 * is compared with. A plan sees a prefix of the table, removes every conditional entry of that
 * prefix, and gives its outputs the prefix's last sequence. See journal/latest-by.md.
 */
final class ConditionalEntries {
  private final Table table;
  private final FileWeights weights;

  /** In sequence order. */
  private final List<FileEntry> entries;

  ConditionalEntries(Table table, FileWeights weights) {
    this.table = table;
    this.weights = weights;
    this.entries = listEntries(table);
  }

  static List<FileEntry> listEntries(Table table) {
    TableSchema schema = table.getSchema();
    return schema.hasLatestBy()
        ? table.listEntries(
            summary -> summary.layout().uncompactedCount() > 0,
            entry -> MergeRule.isConditional(schema, entry),
            Integer.MAX_VALUE)
        : List.of();
  }

  /** Returns the versions before the first conditional entry. */
  Table getResolvedPrefix() {
    return truncateBefore(0);
  }

  /** Returns the versions whose conditional entries fit into one minor merge. */
  Table getMergeablePrefix(Predicate<FileEntry> isAvailable) {
    return truncateBefore(countMergeableEntries(isAvailable));
  }

  private Table truncateBefore(int index) {
    return index == entries.size()
        ? table
        : table.truncateAfter(Sequences.getEndOfVersion(getVersion(entries.get(index)) - 1));
  }

  private int countMergeableEntries(Predicate<FileEntry> isAvailable) {
    List<FileEntry> smallEntries =
        entries.stream()
            .takeWhile(entry -> weights.isSmall(entry) && isAvailable.test(entry))
            .limit(CompactionPlan.MAX_INPUT_COUNT)
            .toList();
    return weights.takePrefix(smallEntries, MinorPlanner.getFullWeight(weights)).size();
  }

  /** Returns the entries that no minor merge can take: large files, and those of a large commit. */
  List<FileEntry> listBlockingEntries() {
    int mergeableCount = countMergeableEntries(_ -> true);
    boolean isFirstCommitLarge =
        mergeableCount < entries.size()
            && getVersion(entries.get(mergeableCount)) == getVersion(entries.getFirst());
    return entries.stream()
        .filter(
            entry ->
                !weights.isSmall(entry)
                    || (isFirstCommitLarge && getVersion(entry) == getVersion(entries.getFirst())))
        .toList();
  }

  Optional<CompactionPlan> findResolutionPlan(Predicate<FileEntry> isAvailable) {
    List<FileEntry> inputs =
        listBlockingEntries().stream()
            .filter(isAvailable)
            .limit(CompactionPlan.MAX_INPUT_COUNT)
            .toList();
    List<Merge> merges =
        weights.takePrefix(inputs, weights.getMaxOutputWeight()).stream()
            .map(input -> new Merge(List.of(input), Output.RESOLVED_INPUT, /* level= */ 0))
            .toList();
    return merges.isEmpty() ? Optional.empty() : Optional.of(new CompactionPlan(table, merges));
  }

  /**
   * Returns the change that replaces {@code entry} with those of its rows that took effect.
   *
   * @param rewriter stages the outputs of a plan with one merge
   */
  static Change.Compact resolveEntry(
      Table table, FileEntry entry, Function<CompactionPlan, List<EntryContent>> rewriter) {
    CompactionPlan plan =
        new CompactionPlan(
            table.truncateAfter(entry.sequence()),
            List.of(entry),
            Output.INPUT_IF_LIVE,
            /* level= */ 0);
    return Change.Compact.replaceEntry(
        TableTarget.of(table),
        entry,
        rewriter.apply(plan).stream()
            .map(output -> ((EntryContent.Rows) output).file())
            .map(
                file ->
                    new EntryContent.Rows(
                        file.withLevel(0).withResolution(Resolution.WITHIN_TABLE)))
            .toArray(EntryContent[]::new));
  }

  private static long getVersion(FileEntry entry) {
    return Sequences.getVersion(entry.sequence());
  }
}
