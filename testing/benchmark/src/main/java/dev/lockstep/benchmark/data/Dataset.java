package dev.lockstep.benchmark.data;

import java.util.List;

/**
 * One dataset. Its first fact table and its first rollup agree at every version.
 *
 * @param index the popularity rank; zero is the hottest dataset
 */
public record Dataset(
    int index,
    String name,
    List<TableSpec> tables,
    int writerCount,
    int tenantCount,
    TenantAccess tenantAccess) {
  public Dataset {
    tables = List.copyOf(tables);
  }

  public TableSpec getFactTable() {
    return tables.get(0);
  }

  public TableSpec getRollupTable() {
    return tables.get(1);
  }

  public TableSpec getDimensionTable() {
    return tables.get(2);
  }

  /** Returns the value that stands for {@code tenant} in the tables. */
  public Object getTenantId(int tenant) {
    return getFactTable().shape().getColumn(Row.Field.TENANT).encoder().apply(tenant);
  }

  public List<TableSpec> listTables(TableKind kind) {
    return tables.stream().filter(table -> table.getKind() == kind).toList();
  }
}
