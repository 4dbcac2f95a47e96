package dev.lockstep.format.change;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.lockstep.format.TestWarehouse;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableChange;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WriteDigestTest {
  private final TestWarehouse warehouse = new TestWarehouse();
  private final TableTarget target = warehouse.createTable("fleet", "vehicles");
  private final Random random = new Random(1);

  @Test
  void clearsMostDisjointChangesAndNoOverlappingOneAlsoWhenMerged() {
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
    List<WriteDigest> digests = changes.stream().map(this::createDigest).toList();
    int clearedCount = 0;
    int mergedClearedCount = 0;

    for (int count = 0; count < 200; count++) {
      List<Change.WriteRows> writes = List.of(createWrite());
      TableRead read = new TableRead(target, List.of(createPredicate()), random.nextBoolean());
      ReadDigest readDigest = ReadDigest.create(read, writes, List.of(1));
      for (int index = 0; index < changes.size(); index++) {
        boolean mayConflict =
            ConflictScreen.mayConflict(read, writes, List.of(1), changes.get(index));
        if (digests.get(index).findCandidateAge(readDigest).isEmpty()) {
          clearedCount++;
          assertThat(mayConflict).isFalse();
        }
        WriteDigest merged =
            WriteDigest.mergeAll(
                digests.subList(index / 4 * 4, index / 4 * 4 + 4), new int[] {3, 2, 1, 0});
        if (WriteDigest.fromBytes(merged.toBytes()).findCandidateAge(readDigest).orElse(4)
            > 3 - index % 4) {
          mergedClearedCount++;
          assertThat(mayConflict).isFalse();
        }
      }
    }

    assertThat(clearedCount).isGreaterThan(8000);
    assertThat(mergedClearedCount).isGreaterThan(8000);
  }

  /** Some digests hash the other column, or have too many values. */
  private WriteDigest createDigest(TableChange change) {
    return WriteDigest.create(
        new Change.WriteRows(
            target, Lists.transform(change.entries(), FileEntry::content), change.keyHashes()),
        random.nextInt(10) == 0 ? List.of(2, 1) : List.of(1),
        /* maxHashCount= */ 2);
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
