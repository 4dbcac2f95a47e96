package dev.lockstep.benchmark.data;

import org.jspecify.annotations.Nullable;

/**
 * One table or materialized view.
 *
 * @param index its position in the dataset
 * @param view null for a table
 */
public record TableSpec(
    String dataset,
    String name,
    int index,
    TableShape shape,
    boolean hasPrimaryKey,
    @Nullable View view) {
  /** The definition of a materialized view that aggregates all rows of {@code source}. */
  public record View(TableSpec source, String sql) {}

  public boolean isView() {
    return view != null;
  }

  public String getQualifiedName() {
    return dataset + "." + name;
  }

  public TableKind getKind() {
    return shape.kind();
  }
}
