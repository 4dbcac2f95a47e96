package dev.lockstep.format.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.TestWarehouse;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableChange;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ValueSignatureTest {
  private final TestWarehouse warehouse = new TestWarehouse();
  private final TableTarget target = warehouse.createTable("fleet", "vehicles");
  private final Random random = new Random(1);

  @Test
  void clearsMostDisjointChangesAndNoOverlappingOne() {
    long baseVersion = warehouse.getPointer().version();
    for (int index = 0; index < 100; index++) {
      warehouse.commit(
          index % 2 == 0
              ? createWrite()
              : new Change.WriteRows(
                  target, List.of(new EntryContent.PredicateDelete(createPredicate())), null));
    }
    Table table = warehouse.openColdSnapshot().getTable(target.name());
    List<TableChange> changes = table.listChangesSince(baseVersion, 100).orElseThrow();
    int clearedCount = 0;

    for (int index = 0; index < 200; index++) {
      Change.WriteRows write = createWrite();
      TableRead read = new TableRead(target, List.of(createPredicate()), random.nextBoolean());
      Optional<ValueSignature> signature =
          ValueSignature.findForReads(
              new ChangeSet(List.of(write), new ReadSet(baseVersion, List.of(read)), ""), table);
      for (TableChange change : changes) {
        if (signature.isPresent()
            && !signature
                .get()
                .intersects(ValueSignature.computeForChange(change, signature.get().columnId()))) {
          clearedCount++;
          assertThat(
                  ConflictScreen.mayConflict(
                      read, List.of(write), table.getSchema().primaryKey(), change))
              .isFalse();
        }
      }
    }

    assertThat(clearedCount).isGreaterThan(8000);
  }

  private Change.WriteRows createWrite() {
    return warehouse.createWrite(target, random.nextInt(20));
  }

  private RowPredicate createPredicate() {
    return new RowPredicate(createFilter(2), Map.of());
  }

  private Filter createFilter(int depth) {
    Value value = Value.ofLong(random.nextInt(20));
    return switch (random.nextInt(depth == 0 ? 16 : 24)) {
      case 0 -> new Filter.IsNull(1);
      case 1 -> new Filter.Range(1, value, true, null, false);
      case 2 -> Filter.equalTo(2, value);
      case 16, 17, 18, 19 ->
          new Filter.And(List.of(createFilter(depth - 1), createFilter(depth - 1)));
      case 20, 21, 22, 23 ->
          new Filter.Or(List.of(createFilter(depth - 1), createFilter(depth - 1)));
      default -> Filter.equalTo(1, value);
    };
  }
}
