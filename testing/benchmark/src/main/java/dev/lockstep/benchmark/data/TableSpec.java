package dev.lockstep.benchmark.data;

/** One table. {@code index} is its position in the dataset. */
public record TableSpec(
    String dataset, String name, int index, TableShape shape, boolean hasPrimaryKey) {
  public String getQualifiedName() {
    return dataset + "." + name;
  }

  public TableKind getKind() {
    return shape.kind();
  }
}
