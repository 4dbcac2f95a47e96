package dev.lockstep.maintenance.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class KeyCellsTest {
  private static final int[] CODE_POINTS = {
    0, 'a', 'b', '7', 0x7F, 0xFC, 0xD7FF, 0xE000, 0xFFFF, 0x1F69A
  };

  private final Random random = new Random(1);

  @ParameterizedTest
  @EnumSource(names = {"BIGINT", "VARCHAR", "UUID"})
  void givesDifferentSamplesCellsThatAreNestedOrDisjoint(TypeKind kind) {
    List<Range<Value>> ranges = new ArrayList<>();
    for (int maxKeyCount : List.of(3, 10, 40, 150)) {
      List<Value> keys = Stream.generate(() -> generateKey(kind)).limit(300).sorted().toList();
      List<KeyCells.Cell> cells =
          KeyCells.divideCell(new KeyCells.Cell(null, null, keys), kind, maxKeyCount);

      assertThat(cells.stream().flatMap(cell -> cell.keys().stream())).isEqualTo(keys);
      for (KeyCells.Cell cell : cells) {
        assertThat(cell.keys())
            .matches(members -> members.size() <= maxKeyCount || Set.copyOf(members).size() == 1);
        assertThat(cell.lower())
            .matches(lower -> lower == null || lower.compareTo(cell.keys().getFirst()) <= 0);
        assertThat(cell.upper())
            .matches(upper -> upper == null || upper.compareTo(cell.keys().getLast()) > 0);
        ranges.add(Range.closed(cell.keys().getFirst(), cell.keys().getLast()));
      }
    }

    // A cell that overlaps a wider one has no key beyond the boundaries of that one's trie node.
    for (Range<Value> left : ranges) {
      for (Range<Value> right : ranges) {
        if (left.isConnected(right)) {
          assertThat(findTopBoundary(kind, left.span(right)))
              .isIn(findTopBoundary(kind, left), findTopBoundary(kind, right));
        }
      }
    }
  }

  private static Optional<Value> findTopBoundary(TypeKind kind, Range<Value> keys) {
    return keys.lowerEndpoint().equals(keys.upperEndpoint())
        ? Optional.empty()
        : Optional.of(KeyCells.findBoundary(kind, keys.lowerEndpoint(), keys.upperEndpoint()));
  }

  private Value generateKey(TypeKind kind) {
    if (kind == TypeKind.VARCHAR) {
      int[] codePoints =
          random
              .ints(random.nextInt(4), 0, CODE_POINTS.length)
              .map(index -> CODE_POINTS[index])
              .toArray();
      return Value.ofString(new String(codePoints, 0, codePoints.length));
    }
    long number = random.nextLong() >> random.nextInt(Long.SIZE);
    return kind == TypeKind.UUID
        ? Value.ofUuid(new UUID(number, random.nextLong()))
        : Value.ofLong(number);
  }
}
