package dev.lockstep.format.filter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.format.TestWarehouse;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

class FilterProtosTest {
  private final TestWarehouse warehouse = new TestWarehouse();
  private final TableTarget table = warehouse.createTable("d", "t");

  @Test
  void storesAndRestoresTheDeepestPredicate() {
    Change.WriteRows delete = createDelete(FilterProtos.MAX_ENCODED_DEPTH);
    warehouse.commit(delete);

    List<FileEntry> entries =
        warehouse.openColdSnapshot().getTable(table.name()).listEntries(Filter.all());
    ChangeSet restore = ChangeSet.of(new Change.RestoreEntries(table, entries));

    assertThat(ChangeSet.fromBytes(restore.toBytes()).changes().getFirst().listContents())
        .isEqualTo(delete.contents());
  }

  @Test
  void refusesPredicateThatNoReaderCouldParse() {
    assertThatThrownBy(() -> warehouse.commit(createDelete(FilterProtos.MAX_ENCODED_DEPTH + 1)))
        .hasMessageContaining("levels of AND and OR");

    assertThat(warehouse.openColdSnapshot().getTable(table.name()).listEntries(Filter.all()))
        .isEmpty();
  }

  private Change.WriteRows createDelete(int depth) {
    Filter filter = Filter.equalTo(1, Value.ofLong(0));
    for (int level = 1; level <= depth; level++) {
      List<Filter> operands = List.of(filter, Filter.equalTo(2, Value.ofLong(level)));
      filter = level % 2 == 0 ? new Filter.And(operands) : new Filter.Or(operands);
    }
    RowPredicate predicate = RowPredicate.of(filter, TestWarehouse.KEYED_SCHEMA);
    return new Change.WriteRows(table, List.of(new EntryContent.PredicateDelete(predicate)), null);
  }
}
