package dev.lockstep.iceberg.export;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BoundsTreeTest {
  private static final List<Integer> KEY_COLUMN_IDS = List.of(1, 2);
  private static final int DEPTH = 12;

  private final Random random = new Random(1);

  @Test
  void removesTheSameEntriesAsALinearScan() {
    for (int entryCount = 0; entryCount < 100; entryCount++) {
      List<FileEntry> entries = new ArrayList<>();
      for (int id = 0; id < entryCount; id++) {
        entries.add(createEntry(id, random.nextInt(20), generateBounds(), generateBounds()));
      }
      BoundsTree tree = new BoundsTree(entries, KEY_COLUMN_IDS);
      List<FileEntry> expected = new ArrayList<>(entries);

      for (FileEntry removal : entries) {
        Filter filter = getKeyFilter(removal);
        tree.removeOlderEntries(removal.sequence(), filter::mayMatch);
        expected.removeIf(
            entry -> entry.sequence() < removal.sequence() && entry.content().mayMatch(filter));
      }

      assertThat(tree.streamRemainingEntries()).containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void visitsLogarithmicallyManyNodesIfOneKeyColumnIsDisjoint(boolean isFirstColumnDisjoint) {
    List<FileEntry> entries = new ArrayList<>();
    for (int id = 0; id < 1 << DEPTH; id++) {
      ColumnBounds disjoint = createRange(10L * id, 10L * id + 9);
      ColumnBounds overlapping = createRange(random.nextInt(100), 100);
      entries.add(
          isFirstColumnDisjoint
              ? createEntry(id, id, disjoint, overlapping)
              : createEntry(id, id, overlapping, disjoint));
    }
    Collections.shuffle(entries, random);
    BoundsTree tree = new BoundsTree(entries, KEY_COLUMN_IDS);
    AtomicInteger visitCount = new AtomicInteger();

    for (FileEntry removal : entries) {
      Filter filter = getKeyFilter(removal);
      tree.removeOlderEntries(
          removal.sequence(),
          bounds -> {
            visitCount.incrementAndGet();
            return filter.mayMatch(bounds);
          });
    }

    assertThat(tree.streamRemainingEntries()).hasSameSizeAs(entries);
    assertThat(visitCount).hasValueLessThanOrEqualTo(2 * DEPTH * entries.size());
  }

  private ColumnBounds generateBounds() {
    int min = random.nextInt(100);
    return switch (random.nextInt(10)) {
      case 0 -> ColumnBounds.ONLY_NULLS;
      case 1 -> ColumnBounds.of(Value.ofLong(min), null, true);
      case 2 -> ColumnBounds.of(null, Value.ofLong(min), false);
      case 3 -> ColumnBounds.ofValues(List.of(Value.ofLong(min), Value.ofLong(min + 30)), false);
      default -> createRange(min, min + random.nextLong(10));
    };
  }

  private static ColumnBounds createRange(long min, long max) {
    return ColumnBounds.of(Value.ofLong(min), Value.ofLong(max), false);
  }

  private static FileEntry createEntry(
      long id, long sequence, ColumnBounds first, ColumnBounds second) {
    FileLocation location = new FileLocation("file-" + id, 0, 1, 0, null);
    Bounds bounds = new Bounds(Map.of(1, first, 2, second));
    DataFile file = new DataFile(location, 1, 0, KEY_COLUMN_IDS, List.of(), bounds);
    return new FileEntry(id, sequence, id, 0, new EntryContent.Rows(file));
  }

  private static Filter getKeyFilter(FileEntry entry) {
    return entry.content().getBounds().toFilter(KEY_COLUMN_IDS);
  }
}
