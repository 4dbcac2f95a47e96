package dev.lockstep.benchmark.workload;

import dev.lockstep.benchmark.data.Operation;
import dev.lockstep.benchmark.data.Row;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.TableSpec;
import java.util.List;

/**
 * The input of one commit. Rollup rows are missing, because they depend on what the writer reads; a
 * rerun after a conflict uses the same batch.
 */
public sealed interface Batch {
  /** Returns the tenants and the periods whose rollup rows the batch changes. */
  Scope scope();

  /**
   * New facts, which go into those {@code rollupTables} that are not views, and changes to other
   * tables.
   */
  record Ingest(
      Scope scope, List<Row> facts, List<TableSpec> rollupTables, List<Operation> otherOperations)
      implements Batch {
    public Ingest {
      rollupTables = rollupTables.stream().filter(table -> !table.isView()).toList();
    }
  }

  /** Operations that change no rollup table. {@code scope} may name only some of their tenants. */
  record Complete(Scope scope, List<Operation> operations) implements Batch {}

  /** The deletion of a tenant from all tables except dimensions. */
  record Erasure(Scope scope) implements Batch {}
}
