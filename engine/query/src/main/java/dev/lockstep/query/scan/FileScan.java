package dev.lockstep.query.scan;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.query.cache.FileLoader;
import dev.lockstep.query.cache.Split;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Merge-on-read: the live rows of a {@link ScanPlan} as SQL over files.
 *
 * <p>A row is live unless a newer entry removes it: a row with its key, an equality delete, or a
 * predicate that is true for it. Each test looks only at the row itself, so their order does not
 * matter, and deleting the newest row of a key cannot expose an older one.
 */
public final class FileScan {
  /** With more pairs of files than this, every newer delete is assumed to overlap. */
  private static final long MAX_OVERLAP_TESTS = 4_000_000;

  /** Data files that are merged with the same deletes. */
  private record Branch(FileSet rows, List<FileSet> keyDeletes, List<FileEntry> predicateDeletes) {
    boolean hasDeletes() {
      return !keyDeletes.isEmpty() || !predicateDeletes.isEmpty();
    }
  }

  /**
   * A large file is kept apart, so that its rows are not tested against the deletes of small ones.
   */
  private enum BranchKind {
    UNAFFECTED,
    LARGE,
    SMALL
  }

  /** Renders the raw rows of files. */
  @FunctionalInterface
  public interface Reader {
    String render(FileSet files, boolean withSequence);
  }

  private final ScanPlan plan;
  private final List<Column> columns;
  private final List<Branch> branches = new ArrayList<>();

  public FileScan(ScanPlan plan, List<Column> columns, FileLoader loader) {
    this.plan = plan;
    this.columns = columns;

    List<FileEntry> deletes =
        ImmutableList.copyOf(Iterables.concat(plan.keyDeletes(), plan.predicateDeletes()));
    List<Filter> deleteFilters = deletes.stream().map(this::getDeleteFilter).toList();
    boolean testsOverlap = (long) plan.rows().size() * deletes.size() <= MAX_OVERLAP_TESTS;
    Map<BranchKind, List<FileEntry>> rowsByKind = new EnumMap<>(BranchKind.class);
    Map<BranchKind, BitSet> deletesByKind = new EnumMap<>(BranchKind.class);
    for (FileEntry entry : plan.rows()) {
      DataFile file = ScanPlan.getFile(entry);
      BitSet applicable = new BitSet();
      if (testsOverlap) {
        IntStream.range(0, deletes.size())
            .filter(
                i ->
                    deletes.get(i).sequence() > entry.sequence()
                        && deleteFilters.get(i).mayMatch(file.bounds()))
            .forEach(applicable::set);
      } else {
        applicable.set(0, deletes.size());
      }
      BranchKind kind =
          applicable.isEmpty()
              ? BranchKind.UNAFFECTED
              : file.location().tail() == null ? BranchKind.SMALL : BranchKind.LARGE;
      rowsByKind.computeIfAbsent(kind, _ -> new ArrayList<>()).add(entry);
      deletesByKind.computeIfAbsent(kind, _ -> new BitSet()).or(applicable);
    }
    rowsByKind.forEach(
        (kind, rows) ->
            branches.add(
                createBranch(
                    rows,
                    requireNonNull(deletesByKind.get(kind)).stream()
                        .mapToObj(deletes::get)
                        .toList(),
                    loader)));
  }

  /** Returns a filter that every row that {@code delete} removes satisfies. */
  private Filter getDeleteFilter(FileEntry delete) {
    return delete.content() instanceof EntryContent.PredicateDelete(RowPredicate predicate)
        ? predicate.filter()
        : delete.content().getBounds().toFilter(DeleteSql.getKeyIds(delete, plan.schema()));
  }

  private Branch createBranch(List<FileEntry> rows, List<FileEntry> deletes, FileLoader loader) {
    TableSchema schema = plan.schema();
    Map<Boolean, List<FileEntry>> byHavingFile =
        deletes.stream()
            .collect(Collectors.partitioningBy(entry -> entry.content().findFile().isPresent()));
    List<FileEntry> predicateDeletes = requireNonNull(byHavingFile.get(false));
    Map<Integer, ReadColumn> readColumns = new TreeMap<>();
    ReadColumn.of(columns).forEach(column -> readColumns.put(column.id(), column));
    for (FileEntry delete : predicateDeletes) {
      // Deletes are in sequence order, so the last type of a dropped column is the widest.
      DeleteSql.getPredicate(delete)
          .columnTypes()
          .forEach(
              (id, type) ->
                  readColumns.put(
                      id,
                      schema.findColumn(id).isPresent()
                          ? ReadColumn.of(schema, id)
                          : new ReadColumn(id, type, true)));
    }
    List<FileSet> keyDeletes = new ArrayList<>();
    DeleteSql.groupByKey(requireNonNull(byHavingFile.get(true)), schema)
        .forEach(
            (ids, entries) -> {
              List<ReadColumn> keys = ids.stream().map(id -> ReadColumn.of(schema, id)).toList();
              keys.forEach(key -> readColumns.put(key.id(), key));
              keyDeletes.add(
                  FileSet.create(
                      loader, entries, keys, schema.columns(), plan.filter().restrictTo(ids)));
            });
    return new Branch(
        FileSet.create(
            loader, rows, List.copyOf(readColumns.values()), schema.columns(), plan.filter()),
        keyDeletes,
        predicateDeletes);
  }

  public List<Split> listSplits() {
    return branches.stream()
        .flatMap(branch -> Stream.concat(Stream.of(branch.rows()), branch.keyDeletes().stream()))
        .flatMap(files -> files.listSplits().stream())
        .toList();
  }

  /** Returns the rows in the data files to read, before deletes. */
  public long getRowCount() {
    return branches.stream()
        .flatMap(branch -> branch.rows().listSplits().stream())
        .mapToLong(Split::rowCount)
        .sum();
  }

  /** Returns a FROM item that has at least the requested columns, under their physical names. */
  public String render(Reader reader) {
    if (branches.isEmpty()) {
      return FileSet.renderEmpty(ReadColumn.of(columns));
    }
    if (branches.size() == 1 && !branches.getFirst().hasDeletes()) {
      return reader.render(branches.getFirst().rows(), false);
    }
    return branches.stream()
        .map(branch -> renderBranch(branch, reader))
        .collect(joining(" UNION ALL ", "(", ")"));
  }

  private String renderBranch(Branch branch, Reader reader) {
    StringBuilder sql =
        new StringBuilder("SELECT ")
            .append(columns.stream().map(Column::getPhysicalName).collect(joining(", ")))
            .append(" FROM ")
            .append(reader.render(branch.rows(), branch.hasDeletes()))
            .append(" AS data");
    for (int i = 0; i < branch.keyDeletes().size(); i++) {
      FileSet keys = branch.keyDeletes().get(i);
      String alias = "deleted_" + i;
      sql.append(
          " ANTI JOIN %s AS %s ON %s AND data.%s < %s.%s"
              .formatted(
                  reader.render(keys, true),
                  alias,
                  DeleteSql.renderKeyMatch(
                      Lists.transform(keys.columns(), ReadColumn::id),
                      plan.schema(),
                      "data",
                      alias),
                  FileSet.SEQUENCE,
                  alias,
                  FileSet.SEQUENCE));
    }
    return sql.append(PredicateDeletes.group(branch.predicateDeletes()).renderClauses()).toString();
  }
}
