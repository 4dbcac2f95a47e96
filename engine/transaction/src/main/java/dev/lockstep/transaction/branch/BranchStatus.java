package dev.lockstep.transaction.branch;

import dev.lockstep.format.branch.Branch;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A branch, and what its publication would do now.
 *
 * @param conflict why {@code PUBLISH BRANCH ... KEEP NEW ROWS} would be refused, or null
 * @param newRowCount the rows that only {@code KEEP NEW ROWS} accepts; 0 with a conflict
 */
public record BranchStatus(
    Branch branch, List<TableChanges> tables, @Nullable String conflict, long newRowCount) {
  /**
   * What the branch does to one table or view.
   *
   * @param writtenRowCount the rows in its files, even if it has deleted them again
   * @param deleteCount the stored conditions, and the files of deleted rows or keys
   */
  public record TableChanges(
      TableName name, long writtenRowCount, long deleteCount, boolean changesDefinition) {
    private TableChanges merge(TableChanges other) {
      return new TableChanges(
          name,
          writtenRowCount + other.writtenRowCount,
          deleteCount + other.deleteCount,
          changesDefinition || other.changesDefinition);
    }
  }

  static List<TableChanges> summarizeChanges(List<Change> changes) {
    Map<TableName, TableChanges> tables = new LinkedHashMap<>();
    for (Change change : changes) {
      List<EntryContent> contents = change.listContents();
      findName(change)
          .map(
              name ->
                  new TableChanges(
                      name,
                      contents.stream()
                          .flatMap(content -> content.findRows().stream())
                          .mapToLong(DataFile::rowCount)
                          .sum(),
                      contents.stream().filter(EntryContent::isDelete).count(),
                      !(change instanceof Change.WriteRows)))
          .ifPresent(table -> tables.merge(table.name, table, TableChanges::merge));
    }
    return List.copyOf(tables.values());
  }

  private static Optional<TableName> findName(Change change) {
    return switch (change) {
      case Change.OnTable onTable -> Optional.of(onTable.target().name());
      case Change.CreateTable create -> Optional.of(create.name());
      case Change.PutView view -> Optional.of(view.name());
      case Change.DropView(TableName name) -> Optional.of(name);
      default -> Optional.empty();
    };
  }
}
