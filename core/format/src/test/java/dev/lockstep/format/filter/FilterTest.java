package dev.lockstep.format.filter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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

  /** Comparing every pair of values would take minutes. */
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void comparesLongInListsExactly() {
    Filter tenant = Filter.equalTo(1, Value.ofLong(9));
    Filter even = createList(200_000, index -> Filter.equalTo(0, Value.ofLong(2 * index)));
    Filter odd = createList(200_000, index -> Filter.equalTo(0, Value.ofLong(2 * index + 1)));

    assertThat(even.mayOverlap(odd)).isFalse();
    assertThat(Filter.and(List.of(tenant, even)).mayOverlap(Filter.and(List.of(odd, tenant))))
        .isFalse();
    assertThat(Filter.or(List.of(odd, createIn(0, -1, 399_998))).mayOverlap(even)).isTrue();
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void leavesLongListsOfTuplesUndecided() {
    LongFunction<Filter> tuple =
        id ->
            Filter.and(
                List.of(Filter.equalTo(0, Value.ofLong(id)), Filter.equalTo(1, Value.ofLong(id))));

    assertThat(createList(100_000, tuple).mayOverlap(createList(100_000, id -> tuple.apply(~id))))
        .isTrue();
  }

  @Property(tries = 2_000, seed = "1")
  void findsSameOverlapInIndexedListAsInItsOperands(@ForAll long seed) {
    Random random = new Random(seed);
    Supplier<Filter> range =
        () -> {
          long lower = random.nextInt(4000);
          return new Filter.Range(
              0,
              Value.ofLong(lower),
              random.nextBoolean(),
              Value.ofLong(lower + random.nextInt(1, 3)),
              random.nextBoolean());
        };
    List<Filter> listed = new ArrayList<>(Stream.generate(range).limit(40).toList());
    listed.add(generateFilter(random, 1));
    List<Filter> probes = new ArrayList<>(Stream.generate(range).limit(30).toList());
    probes.add(generateFilter(random, 1));

    boolean hasOverlap =
        probes.stream().anyMatch(probe -> listed.stream().anyMatch(probe::mayOverlap));
    boolean hasCommonRow =
        ALL_ROWS.stream()
            .anyMatch(row -> matches(Filter.or(listed), row) && matches(Filter.or(probes), row));
    boolean result = Filter.or(probes).mayOverlap(Filter.or(listed));

    // The index also rules out the empty ranges, which a comparison of two operands does not.
    assertThat(!result || hasOverlap).isTrue();
    assertThat(result || !hasCommonRow).isTrue();
    assertThat(
            result
                || probes.subList(0, 30).stream()
                    .noneMatch(probe -> listed.subList(0, 40).stream().anyMatch(probe::mayOverlap)))
        .isTrue();
  }

  private static Filter createList(int length, LongFunction<Filter> operand) {
    return Filter.or(LongStream.range(0, length).mapToObj(operand).toList());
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

  @Test
  void packsLongStoredList() {
    Filter filter =
        new Filter.Or(
            IntStream.range(0, 1_000)
                .mapToObj(length -> Filter.equalTo(3, Value.ofString("x".repeat(length % 20))))
                .toList());

    Filter.Or stored = (Filter.Or) FilterProtos.fromProto(FilterProtos.toProto(filter));

    assertThat(stored).isEqualTo(filter).hasSameHashCodeAs(filter);
    assertThat(stored.operands()).isInstanceOf(ValueList.class);
    assertThat(FilterProtos.estimateBytes(stored)).isEqualTo(FilterProtos.estimateBytes(filter));
  }
}
