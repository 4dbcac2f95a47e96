package dev.lockstep.scan.filter;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.column.DecodedColumn;
import dev.lockstep.scan.column.PackedCodes;
import dev.lockstep.scan.file.BoundsSource;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.Segment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A long list of composite keys, {@code (a = 1 AND b = 2) OR ...}, in which a row is found by
 * binary search. It shares the operands of its filter, and so needs no object for each.
 */
final class KeyList implements CompiledFilter {
  /** A shorter list stays a junction, which prunes by each combination of values. */
  private static final int MIN_KEY_COUNT = 257;

  private static final long BYTES_PER_KEY = 8;
  private static final Comparator<Iterable<Value>> KEY_ORDER =
      Comparators.lexicographical(Comparator.<Value>naturalOrder());

  private final List<ColumnRef> columns;

  /** Ascending. */
  private final List<List<Value>> keys;

  /** The rows whose value in each column occurs in some key. */
  private final CompiledFilter envelope;

  private KeyList(List<Integer> columnIds, List<Filter> operands, IntFunction<ColumnType> types) {
    List<Filter> sorted = new ArrayList<>(operands);
    sorted.sort(Comparator.comparing(KeyList::getValues, KEY_ORDER));
    columns = columnIds.stream().map(id -> new ColumnRef(id, types.apply(id).scale())).toList();
    keys = Lists.transform(sorted, KeyList::getValues);
    envelope =
        new Junction(
            true,
            IntStream.range(0, columns.size())
                .<CompiledFilter>mapToObj(
                    index ->
                        ColumnFilter.ofRanges(
                            Lists.transform(sorted, key -> getRanges(key).get(index)), types))
                .toList());
  }

  /**
   * Compiles the operands of an OR. The keys on the same columns become one list, if it is long.
   */
  static List<CompiledFilter> compileOperands(
      List<Filter> operands, IntFunction<ColumnType> types) {
    Map<List<Integer>, List<Filter>> operandsByColumnIds = new LinkedHashMap<>();
    for (Filter operand : operands) {
      List<Integer> columnIds =
          operands.size() < MIN_KEY_COUNT ? List.of() : findKeyColumns(operand);
      operandsByColumnIds.computeIfAbsent(columnIds, _ -> new ArrayList<>()).add(operand);
    }
    List<CompiledFilter> compiled = new ArrayList<>();
    operandsByColumnIds.forEach(
        (columnIds, group) -> {
          if (columnIds.size() > 1 && group.size() >= MIN_KEY_COUNT) {
            compiled.add(new KeyList(columnIds, group, types));
          } else {
            group.forEach(operand -> compiled.add(CompiledFilter.compile(operand, types)));
          }
        });
    return compiled;
  }

  /** Returns the ids of the columns of {@code filter}, or none if it is not a composite key. */
  private static List<Integer> findKeyColumns(Filter filter) {
    return filter instanceof Filter.And(var tests)
            && Iterables.all(
                tests, test -> test instanceof Filter.Range range && range.isSingleValue())
        ? List.copyOf(Lists.transform(getRanges(filter), Filter.Range::columnId))
        : List.of();
  }

  private static List<Filter.Range> getRanges(Filter key) {
    return Lists.transform(((Filter.And) key).operands(), Filter.Range.class::cast);
  }

  private static List<Value> getValues(Filter key) {
    return Lists.transform(getRanges(key), range -> requireNonNull(range.lower()));
  }

  CompiledFilter getEnvelope() {
    return envelope;
  }

  /** {@code values} returns a row's value, which is not NULL, by the id of its column. */
  boolean containsKey(IntFunction<Value> values) {
    List<Value> key = columns.stream().map(column -> values.apply(column.id())).toList();
    return Collections.binarySearch(keys, key, KEY_ORDER) >= 0;
  }

  @Override
  public @Nullable CompiledFilter findLookup() {
    return null;
  }

  @Override
  public long estimateHeapBytes() {
    return envelope.estimateHeapBytes() + keys.size() * BYTES_PER_KEY;
  }

  @Override
  public boolean mayMatch(BoundsSource rows) {
    return envelope.mayMatch(rows);
  }

  @Override
  public boolean mustMatch(BoundsSource rows) {
    return false;
  }

  @Override
  public void collectColumns(BoundsSource rows, Collection<ColumnRef> target) {
    if (mayMatch(rows)) {
      columns.stream().filter(column -> !target.contains(column)).forEach(target::add);
    }
  }

  @Override
  public RowMatcher bindSegment(
      ScanContext context, Segment segment, Map<ColumnRef, DecodedColumn> loadedColumns) {
    if (!mayMatch(segment)) {
      return RowMatcher.Constant.NONE;
    }
    RowMatcher candidates = envelope.bindSegment(context, segment, loadedColumns);
    List<DecodedColumn> decoded = new ArrayList<>();
    for (ColumnRef column : columns) {
      decoded.add(
          loadedColumns.computeIfAbsent(column, _ -> segment.loadOrderedColumn(context, column)));
    }
    return new KeyMatcher(keys, candidates, decoded);
  }

  /** {@code envelope} matches no NULL. */
  private record KeyMatcher(
      List<List<Value>> keys, RowMatcher envelope, List<DecodedColumn> columns)
      implements RowMatcher {
    @Override
    public boolean mayMatchGroup(int group) {
      return envelope.mayMatchGroup(group);
    }

    @Override
    public long matchBlock(int block, long candidates) {
      long matches = 0;
      for (long rows = envelope.matchBlock(block, candidates); rows != 0; rows &= rows - 1) {
        int row = block * PackedCodes.BLOCK_ROWS + Long.numberOfTrailingZeros(rows);
        List<Value> key = columns.stream().map(column -> column.encodeRow(row)).toList();
        if (Collections.binarySearch(keys, key, KEY_ORDER) >= 0) {
          matches |= Long.lowestOneBit(rows);
        }
      }
      return matches;
    }
  }
}
