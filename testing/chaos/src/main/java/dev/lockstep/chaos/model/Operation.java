package dev.lockstep.chaos.model;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.stream.LongStream;

/** One step of a commit. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "op")
public sealed interface Operation {
  /** Returns the table that the operation changes. */
  Table table();

  record CreateTable(Table table) implements Operation {}

  /** An upsert if the table has a primary key, and an append otherwise. */
  record Insert(Table table, List<Row> rows) implements Operation {}

  /** Adds the Parquet file {@code uri}, which holds {@code rows}, to a table without a key. */
  record Import(Table table, String uri, List<Row> rows) implements Operation {}

  /** Inserts computed rows, enough for a file that is read in parts. */
  record InsertRange(Table table, int rowCount) implements Operation {
    /** The columns of row {@code i}, as {@link #listRows} computes them. */
    public static final String COLUMNS_SQL = "i, i % 24, i * i * 7919 % 549755813881, NULL";

    public List<Row> listRows() {
      return LongStream.range(0, rowCount)
          .mapToObj(i -> new Row(i, i % 24, i * i * 7919 % 549_755_813_881L, null))
          .toList();
    }
  }

  record Overwrite(Table table, Filter filter, List<Row> rows) implements Operation {}

  record Delete(Table table, Filter filter) implements Operation {}

  /** {@code UPDATE table SET amount = amount + delta WHERE filter}. */
  record Increment(Table table, Filter filter, long delta) implements Operation {}

  /** {@code INSERT INTO table SELECT ... FROM source}. */
  record Copy(Table table, Scan source) implements Operation {}

  /** Adds a nullable column, which is compatible with every concurrent writer. */
  record AddColumn(Table table, String name) implements Operation {}

  /** Drops the column {@code note} and adds it again, which must make it NULL in every row. */
  record ReplaceColumn(Table table) implements Operation {}

  /** Drops the table and creates it again, which must leave it empty. */
  record ReplaceTable(Table table) implements Operation {}
}
