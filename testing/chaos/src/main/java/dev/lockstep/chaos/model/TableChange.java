package dev.lockstep.chaos.model;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** What one commit did to one table. */
public final class TableChange {
  /** How the schema changed, in order of severity. */
  public enum SchemaChange {
    NONE,
    COMPATIBLE,
    INCOMPATIBLE
  }

  private final Multiset<Row> addedRows = HashMultiset.create();
  private final Multiset<Row> removedRows = HashMultiset.create();
  private SchemaChange schemaChange = SchemaChange.NONE;

  public SchemaChange getSchemaChange() {
    return schemaChange;
  }

  /** Returns whether a matching row exists before the commit or after it, but not both. */
  public boolean hasNetChange(Filter filter) {
    return streamRows()
        .anyMatch(row -> filter.matches(row) && addedRows.count(row) != removedRows.count(row));
  }

  /**
   * Returns whether any operation added or removed a matching row, even if a later one undid it.
   */
  public boolean hasAnyChange(Filter filter) {
    return streamRows().anyMatch(filter::matches);
  }

  void recordAddedRow(Row row) {
    addedRows.add(row);
  }

  void recordRemovedRow(Row row) {
    removedRows.add(row);
  }

  void recordSchemaChange(SchemaChange change) {
    schemaChange = Collections.max(List.of(schemaChange, change));
  }

  private Stream<Row> streamRows() {
    return Stream.concat(addedRows.stream(), removedRows.stream());
  }
}
