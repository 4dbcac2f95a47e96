package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.DefinitionRead;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.root.Definition;
import dev.lockstep.transaction.conflict.ExactConflictChecker;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A revalidated catalog query gives a commit definitions of a version after its base. */
class RecurringDefinitionTest extends WarehouseTestBase {
  /** No conflict would skip the check of rows, and a later DROP would let the commit through. */
  @Test
  void reportsAConflictIfTheDefinitionsMatchNeitherTheBaseNorTheCheckedVersion() {
    long revalidatedVersion = warehouse.execute("CREATE TABLE fleet.first (id INT)");
    DefinitionRead listing =
        DefinitionRead.of(
            new Definition.RelationList("fleet"), warehouse.getSnapshot(revalidatedVersion));
    ChangeSet changeSet =
        new ChangeSet(List.of(), new ReadSet(initialVersion, List.of(), List.of(listing)), "");
    long checkedVersion = warehouse.execute("CREATE TABLE fleet.second (id INT)");
    long finalVersion = warehouse.execute("DROP TABLE fleet.second");
    ExactConflictChecker checker =
        new ExactConflictChecker(
            warehouse.getEngine(), warehouse.getResolver(), Map.of(), SystemScheduler.INSTANCE);

    assertThat(listing.findChange(warehouse.getSnapshot(finalVersion))).isEmpty();
    assertThat(
            checker.findConflict(changeSet, initialVersion, warehouse.getSnapshot(checkedVersion)))
        .hasValueSatisfying(conflict -> assertThat(conflict).contains("has changed"));
  }
}
