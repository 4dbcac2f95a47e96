package dev.lockstep.query.scan;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.cache.FileLoader;
import dev.lockstep.query.cache.Split;
import dev.lockstep.sql.SqlLiterals;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;

/** The raw rows of some entries: chosen columns and each row's sequence, with no delete applied. */
public record FileSet(List<ReadColumn> columns, List<Member> members) {
  public static final String SEQUENCE = InternalSession.SEQUENCE_COLUMN;

  /** Opening every file while binding gives DuckDB exact row counts for its join order. */
  private static final int MAX_FILES_OPENED_FOR_PLANNING = 256;

  /** A split and the sequence of its entry. */
  public record Member(Split split, long sequence) {}

  private record Layout(Set<Integer> columnIds, String types) {
    static Layout of(Member member) {
      return new Layout(member.split().columnIds(), member.split().layout());
    }
  }

  /** Selects the row groups of {@code entries} that may satisfy {@code filter}. */
  public static FileSet create(
      FileLoader loader,
      Collection<FileEntry> entries,
      List<ReadColumn> columns,
      List<Column> filterColumns,
      Filter filter) {
    List<Integer> columnIds = columns.stream().map(ReadColumn::id).toList();
    List<Member> members = new ArrayList<>();
    for (List<FileEntry> batch : Iterables.partition(entries, FileLoader.MAX_FOOTERS_PER_LOAD)) {
      loader.loadFooters(Lists.transform(batch, ScanPlan::getFile));
      for (FileEntry entry : batch) {
        loader
            .listSplits(ScanPlan.getFile(entry), columnIds, filterColumns, filter)
            .forEach(split -> members.add(new Member(split, entry.sequence())));
      }
    }
    return new FileSet(columns, members);
  }

  /** Selects all rows of {@code entries}. */
  public static FileSet create(
      FileLoader loader, Collection<FileEntry> entries, List<ReadColumn> columns) {
    return create(loader, entries, columns, List.of(), Filter.all());
  }

  public List<Split> listSplits() {
    return members.stream().map(Member::split).toList();
  }

  /** Returns a subquery over the local copies, which {@code loader} must have loaded. */
  public String render(FileLoader loader, boolean withSequence) {
    if (members.isEmpty()) {
      return renderEmpty(columns);
    }
    // Files of different layouts never share a reader, which would cast them to a common type.
    Map<Layout, List<Member>> groups =
        members.stream().collect(groupingBy(Layout::of, LinkedHashMap::new, toList()));
    return groups.values().stream()
        .map(group -> renderGroup(group, loader, withSequence))
        .collect(joining(" UNION ALL ", "(", ")"));
  }

  /** Like {@link #render} with the sequence, but leaves casts to the INSERT where it can. */
  public String renderForInsert(FileLoader loader) {
    boolean uniform = members.stream().map(Layout::of).distinct().count() == 1;
    List<ReadColumn> uncast =
        columns.stream().map(column -> new ReadColumn(column.id(), null, false)).toList();
    return (uniform ? new FileSet(uncast, members) : this).render(loader, true);
  }

  /** Returns a subquery with no rows. */
  public static String renderEmpty(List<ReadColumn> columns) {
    return "(SELECT %s, 0::BIGINT AS %s LIMIT 0)"
        .formatted(
            columns.stream().map(column -> column.renderAs("NULL")).collect(joining(", ")),
            SEQUENCE);
  }

  private String renderGroup(List<Member> group, FileLoader loader, boolean withSequence) {
    Set<Integer> presentIds = group.getFirst().split().columnIds();
    StringJoiner items = new StringJoiner(", ");
    columns.forEach(
        column ->
            items.add(
                column.renderAs(presentIds.contains(column.id()) ? column.getName() : "NULL")));
    if (withSequence) {
      List<Long> sequences = Lists.transform(group, Member::sequence);
      boolean constant = sequences.stream().distinct().count() == 1;
      items.add(
          SqlLiterals.cast(
                  constant
                      ? sequences.getFirst().toString()
                      : sequences + "[file_index::BIGINT + 1]",
                  "BIGINT")
              + " AS "
              + SEQUENCE);
    }
    // Without can_have_nan, DuckDB prunes with statistics that leave NaN out.
    return "SELECT %s FROM read_parquet(%s, hive_partitioning = false, can_have_nan = true%s)"
        .formatted(
            items,
            Lists.transform(
                group, member -> SqlLiterals.quote(loader.getPath(member.split()).toString())),
            group.size() > 1 && group.size() <= MAX_FILES_OPENED_FOR_PLANNING
                ? ", union_by_name = true"
                : "");
  }
}
