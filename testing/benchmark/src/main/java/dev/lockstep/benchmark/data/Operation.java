package dev.lockstep.benchmark.data;

import java.util.List;

/** A change to one table. */
public sealed interface Operation {
  TableSpec table();

  /** Returns the rows that the operation inserts. */
  List<Row> rows();

  /** Inserts rows. */
  record Append(TableSpec table, List<Row> rows) implements Operation {}

  /** Replaces the rows with the same keys. Keys are distinct within {@code rows}. */
  record Upsert(TableSpec table, List<Row> rows) implements Operation {}

  /** Deletes the rows in {@code scope}, then inserts {@code rows}. Without rows it is a delete. */
  record Overwrite(TableSpec table, Scope scope, List<Row> rows) implements Operation {}
}
