package dev.lockstep.chaos.model;

import dev.lockstep.chaos.model.Operation.AddColumn;
import dev.lockstep.chaos.model.Operation.Copy;
import dev.lockstep.chaos.model.Operation.CreateTable;
import dev.lockstep.chaos.model.Operation.Delete;
import dev.lockstep.chaos.model.Operation.Import;
import dev.lockstep.chaos.model.Operation.Increment;
import dev.lockstep.chaos.model.Operation.Insert;
import dev.lockstep.chaos.model.Operation.InsertRange;
import dev.lockstep.chaos.model.Operation.Overwrite;
import dev.lockstep.chaos.model.Operation.ReplaceColumn;
import dev.lockstep.chaos.model.Operation.ReplaceTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The content of a commit request.
 *
 * @param baseVersion meaningful only if {@link #hasNumericBase}
 * @param reads the declared reads
 */
public record Commit(Base base, long baseVersion, List<Operation> operations, List<Scan> reads) {
  /** The forms of {@code base_version}. */
  public enum Base {
    NUMERIC,
    LATEST,
    OMITTED,
    /** The version of a PostgreSQL transaction, whose reads are queries. */
    INTERACTIVE
  }

  public Commit {
    operations = List.copyOf(operations);
    reads = List.copyOf(reads);
  }

  public static Commit forLatest(List<Operation> operations) {
    return new Commit(Base.LATEST, 0, operations, List.of());
  }

  public boolean hasNumericBase() {
    return base == Base.NUMERIC || base == Base.INTERACTIVE;
  }

  public Commit withBase(Base newBase, long newBaseVersion) {
    return new Commit(newBase, newBaseVersion, operations, reads);
  }

  /** Returns the rows on which the commit depends: declared reads, predicates and written keys. */
  public List<Scan> listDependencies() {
    List<Scan> scans = new ArrayList<>(reads);
    for (Operation operation : operations) {
      switch (operation) {
        case Insert(Table table, List<Row> rows) -> addKeys(table, rows, scans);
        case Overwrite(Table table, Filter filter, List<Row> rows) -> {
          scans.add(new Scan(table, filter));
          addKeys(table, rows, scans);
        }
        case Delete(Table table, Filter filter) -> scans.add(new Scan(table, filter));
        case Increment(Table table, Filter filter, _) -> scans.add(new Scan(table, filter));
        case Copy(_, Scan source) -> scans.add(source);
        case ReplaceTable(Table table) -> scans.add(new Scan(table, Filter.ALL));
        case CreateTable _, Import _, InsertRange _, AddColumn _, ReplaceColumn _ -> {}
      }
    }
    return scans;
  }

  /** Returns the tables that the commit reads or writes. */
  public Set<Table> listTables() {
    return Stream.concat(
            operations.stream().map(Operation::table), listDependencies().stream().map(Scan::table))
        .collect(Collectors.toSet());
  }

  private static void addKeys(Table table, List<Row> rows, List<Scan> scans) {
    if (table.hasPrimaryKey()) {
      rows.forEach(row -> scans.add(new Scan(table, Filter.forValue(Filter.Column.ID, row.id()))));
    }
  }
}
