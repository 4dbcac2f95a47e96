package dev.lockstep.benchmark.data;

import java.util.List;
import java.util.OptionalLong;

/**
 * One atomic batch, with at most one operation per table.
 *
 * @param baseVersion the version that the writer read, or empty if it read nothing
 * @param tenants the tenants whose rows the operations change
 */
public record Commit(
    String key,
    Dataset dataset,
    OptionalLong baseVersion,
    List<Integer> tenants,
    List<Operation> operations) {
  public Commit {
    tenants = List.copyOf(tenants);
    operations = List.copyOf(operations);
  }

  public int countRows() {
    return operations.stream().mapToInt(operation -> operation.rows().size()).sum();
  }
}
