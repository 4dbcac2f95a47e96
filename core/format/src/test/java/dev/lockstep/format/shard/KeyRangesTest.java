package dev.lockstep.format.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the operations on random sets of keys with a test of each key. */
class KeyRangesTest {
  private static final int COLUMN_ID = 1;

  private final Random random = new Random(1);

  /** NULL, and the integers at, between and beyond all bounds. */
  private static List<Value> listKeys() {
    List<Value> keys = new ArrayList<>();
    keys.add(null);
    for (long key = -7; key <= 7; key++) {
      keys.add(Value.ofLong(key));
    }
    return keys;
  }

  private static boolean matchesKey(Filter filter, Value key) {
    ColumnBounds bounds = key == null ? ColumnBounds.ONLY_NULLS : ColumnBounds.of(key, key, false);
    return filter.mayMatch(new Bounds(Map.of(COLUMN_ID, bounds)));
  }

  private KeyRange drawRange() {
    int lower = random.nextInt(-4, 4);
    int upper = random.nextInt(lower + 1, 5);
    return new KeyRange(
        lower == -4 ? null : Value.ofLong(2L * lower),
        upper == 4 ? null : Value.ofLong(2L * upper));
  }

  private List<KeyRange> drawRanges() {
    return Stream.generate(this::drawRange).limit(random.nextInt(4)).toList();
  }

  @Test
  void agreesWithEachKey() {
    for (int round = 0; round < 2_000; round++) {
      List<KeyRange> ranges = drawRanges();
      KeyRanges keys = new KeyRanges(ranges);
      KeyRanges others = new KeyRanges(drawRanges());
      Value end = Value.ofLong(random.nextInt(-6, 7));
      Filter closed = new Filter.Range(COLUMN_ID, Value.ofLong(-6), true, end, true);
      for (Value key : listKeys()) {
        boolean expected = ranges.stream().anyMatch(range -> range.containsKey(key));
        assertThat(keys.containsKey(key)).isEqualTo(expected);
        assertThat(matchesKey(keys.toFilter(COLUMN_ID), key)).isEqualTo(expected);
        assertThat(keys.computeComplement().containsKey(key)).isNotEqualTo(expected);
      }
      assertThat(keys.enclosesRanges(others))
          .isEqualTo(listKeys().stream().filter(others::containsKey).allMatch(keys::containsKey));
      for (Filter filter : List.of(others.toFilter(COLUMN_ID), closed)) {
        assertThat(keys.coversFilter(filter, COLUMN_ID))
            .isEqualTo(
                listKeys().stream()
                    .filter(key -> matchesKey(filter, key))
                    .allMatch(keys::containsKey));
      }
      assertThat(keys.coversFilter(Filter.equalTo(COLUMN_ID + 1, end), COLUMN_ID))
          .isEqualTo(keys.equals(KeyRanges.ALL));
    }
  }
}
