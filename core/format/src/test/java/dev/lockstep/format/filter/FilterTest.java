package dev.lockstep.format.filter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class FilterTest {
  /** Every row of two columns over NULL and 0 to 3. */
  private static final List<Long[]> ALL_ROWS =
      Stream.of(null, 0L, 1L, 2L, 3L)
          .flatMap(
              first -> Stream.of(null, 0L, 1L, 2L, 3L).map(second -> new Long[] {first, second}))
          .toList();

  @Property(tries = 1_000, seed = "1")
  void neverRulesOutMatchingRow(@ForAll long seed) {
    Random random = new Random(seed);
    Filter filter = generateFilter(random, 2);
    Filter other = generateFilter(random, 2);
    Filter stored = RowPredicate.fromProto(new RowPredicate(filter, Map.of()).toProto()).filter();
    Bounds extraBounds = getBounds(ALL_ROWS.get(random.nextInt(ALL_ROWS.size())));
    for (Long[] row : ALL_ROWS) {
      assertThat(stored.mayMatch(getBounds(row))).isEqualTo(matches(filter, row));
      if (matches(filter, row)) {
        assertThat(filter.mayMatch(Bounds.fromProto(getBounds(row).union(extraBounds).toProto())))
            .isTrue();
        assertThat(matches(filter.restrictTo(List.of(0)), row)).isTrue();
        assertThat(matches(filter.getEnvelope().toFilter(List.of(0, 1)), row)).isTrue();
        assertThat(filter.mayOverlap(other) || !matches(other, row)).isTrue();
      }
    }
  }

  @Property(tries = 5_000, seed = "1")
  void neverProvesMatchWithoutMatchingRow(@ForAll long seed) {
    Random random = new Random(seed);
    Filter filter = generateFilter(random, 2);
    List<Long[]> rows =
        random.ints(random.nextInt(1, 4), 0, ALL_ROWS.size()).mapToObj(ALL_ROWS::get).toList();
    Bounds bounds = new Bounds(Map.of(0, listValues(rows, 0), 1, listValues(rows, 1)));
    boolean isProven = createExactPredicate(filter).mustMatchAnyRow(bounds);
    boolean hasMatch = rows.stream().anyMatch(row -> matches(filter, row));

    assertThat(isProven).isEqualTo(rows.size() == 1 ? hasMatch : isProven && hasMatch);
  }

  @Test
  void provesMatchOfListedValueOnlyForExactFilter() {
    List<Long[]> rows = List.of(new Long[] {1L, 7L}, new Long[] {5L, 8L});
    Bounds bounds = new Bounds(Map.of(0, listValues(rows, 0), 1, listValues(rows, 1)));
    Filter period = new Filter.Range(1, Value.ofLong(7), true, Value.ofLong(9), false);
    Filter filter = Filter.and(List.of(createIn(0, 2, 5), period));

    assertThat(createExactPredicate(filter).mustMatchAnyRow(bounds)).isTrue();
    assertThat(
            new RowPredicate(filter, Map.of(), new RowPredicate.TransientSql("c1 < c2"))
                .mustMatchAnyRow(bounds))
        .isFalse();
  }

  private static RowPredicate createExactPredicate(Filter filter) {
    return RowPredicate.fromProto(new RowPredicate(filter, Map.of()).toProto());
  }

  private static ColumnBounds listValues(List<Long[]> rows, int columnId) {
    List<Value> values =
        rows.stream().flatMap(row -> Stream.ofNullable(row[columnId])).map(Value::ofLong).toList();
    return values.isEmpty()
        ? ColumnBounds.ONLY_NULLS
        : ColumnBounds.ofValues(values, values.size() < rows.size());
  }

  @Test
  void provesDisjointPredicatesDisjoint() {
    Filter first = Filter.and(List.of(createIn(0, 1, 5), Filter.equalTo(1, Value.ofLong(9))));
    Filter second = Filter.and(List.of(Filter.equalTo(1, Value.ofLong(9)), createIn(0, 2, 6)));
    assertThat(first.mayOverlap(second)).isFalse();
    assertThat(first.mayOverlap(createIn(0, 5, 6))).isTrue();
  }

  @Test
  void rulesOutValueBetweenListedValues() {
    ColumnBounds listed =
        ColumnBounds.ofValues(List.of(Value.ofLong(9), Value.ofLong(1), Value.ofLong(5)), false);
    Bounds bounds = Bounds.fromProto(new Bounds(Map.of(0, listed)).toProto());
    assertThat(createIn(0, 2, 6).mayMatch(bounds)).isFalse();
    assertThat(createIn(0, 2, 5).mayMatch(bounds)).isTrue();
    assertThat(bounds.toFilter(List.of(0)).mayOverlap(createIn(0, 2, 6))).isFalse();
    assertThat(createIn(0, 2, 3).mayMatch(bounds.union(getBounds(new Long[] {3L, null})))).isTrue();
  }

  private static Filter createIn(int columnId, long first, long second) {
    return Filter.or(
        List.of(
            Filter.equalTo(columnId, Value.ofLong(first)),
            Filter.equalTo(columnId, Value.ofLong(second))));
  }

  private static Filter generateFilter(Random random, int depth) {
    int kind = random.nextInt(depth == 0 ? 4 : 8);
    if (kind >= 4) {
      List<Filter> operands =
          Stream.generate(() -> generateFilter(random, depth - 1))
              .limit(random.nextInt(4))
              .toList();
      return kind % 2 == 0 ? Filter.and(operands) : Filter.or(operands);
    }
    Supplier<Value> end = () -> random.nextInt(4) == 0 ? null : Value.ofLong(random.nextInt(4));
    return kind == 0
        ? new Filter.IsNull(random.nextInt(2))
        : new Filter.Range(
            random.nextInt(2), end.get(), random.nextBoolean(), end.get(), random.nextBoolean());
  }

  private static Bounds getBounds(Long[] row) {
    Function<Long, ColumnBounds> single =
        value ->
            value == null
                ? ColumnBounds.ONLY_NULLS
                : ColumnBounds.of(Value.ofLong(value), Value.ofLong(value), false);
    return new Bounds(Map.of(0, single.apply(row[0]), 1, single.apply(row[1])));
  }

  private static boolean matches(Filter filter, Long[] row) {
    return switch (filter) {
      case Filter.And(var operands) -> operands.stream().allMatch(operand -> matches(operand, row));
      case Filter.Or(var operands) -> operands.stream().anyMatch(operand -> matches(operand, row));
      case Filter.IsNull(int columnId) -> row[columnId] == null;
      case Filter.Range(
              int columnId,
              var lower,
              boolean lowerInclusive,
              var upper,
              boolean upperInclusive) ->
          row[columnId] != null
              && (lower == null || row[columnId] >= lower.toLong() + (lowerInclusive ? 0 : 1))
              && (upper == null || row[columnId] <= upper.toLong() - (upperInclusive ? 0 : 1));
    };
  }
}
