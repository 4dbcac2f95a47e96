package dev.lockstep.format.change;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.lockstep.format.TestWarehouse;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ConflictScreenTest {
  private final TestWarehouse warehouse = new TestWarehouse();
  private final TableTarget table = warehouse.createTable("fleet", "vehicles");
  private final long baseVersion = warehouse.getPointer().version();

  @Test
  void clearsInterleavedKeysByTheirHashes() {
    warehouse.commit(warehouse.createWrite(table, 1, 3));
    assertThat(isUndecided(List.of(), warehouse.createWrite(table, 2, 4))).isFalse();
    assertThat(isUndecided(List.of(), warehouse.createWrite(table, 3, 4))).isTrue();
  }

  @Test
  void leavesPredicateOnOtherColumnsUndecidedAfterUpsert() {
    warehouse.commit(warehouse.createWrite(table, 1));
    assertThat(isUndecided(List.of(createEquality(1, 2)))).isFalse();
    // The upsert wrote amount = 0, but the row that it replaced may have had amount = 7.
    assertThat(isUndecided(List.of(createEquality(2, 7)))).isTrue();
  }

  @Test
  void seesChangesThatCompactionHasReplaced() {
    warehouse.commit(warehouse.createWrite(table, 1));
    List<FileEntry> entries =
        warehouse.openColdSnapshot().getTable(table.name()).listEntries(Filter.all());
    warehouse.commit(
        new Change.Compact(
            table,
            warehouse.getPointer().version(),
            Lists.transform(entries, FileEntry::getKey),
            List.of()));
    warehouse.commit(warehouse.createWrite(table, 9));
    assertThat(isUndecided(List.of(), warehouse.createWrite(table, 1))).isTrue();
  }

  private boolean isUndecided(List<RowPredicate> predicates, Change... changes) {
    TableRead read = new TableRead(table, predicates, true);
    Table latest = read.findTable(warehouse.openColdSnapshot()).orElseThrow();
    List<Change.WriteRows> writes = ChangeSet.of(changes).listWrites(latest.getId());
    return ChangeSource.MANIFESTS.listChanges(latest, baseVersion).orElseThrow().stream()
        .anyMatch(
            change ->
                ConflictScreen.mayConflict(read, writes, latest.getSchema().primaryKey(), change));
  }

  private static RowPredicate createEquality(int columnId, long value) {
    return new RowPredicate(Filter.equalTo(columnId, Value.ofLong(value)), Map.of());
  }
}
