package dev.lockstep.scan.filter;

import com.google.common.collect.Iterables;
import dev.lockstep.format.filter.Value;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.column.DecodedColumn;
import dev.lockstep.scan.file.BoundsSource;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rows that match all operands, or any of them. */
record Junction(boolean isConjunction, List<CompiledFilter> operands) implements CompiledFilter {
  /** Flattens nested junctions of the same kind, and merges the operands on each column. */
  static CompiledFilter combine(boolean isConjunction, List<CompiledFilter> operands) {
    Map<Integer, List<ColumnFilter>> filtersByColumn = new LinkedHashMap<>();
    List<CompiledFilter> nested = new ArrayList<>();
    for (CompiledFilter operand : operands) {
      List<CompiledFilter> members =
          operand instanceof Junction junction && junction.isConjunction == isConjunction
              ? junction.operands
              : List.of(operand);
      for (CompiledFilter member : members) {
        if (member instanceof ColumnFilter filter) {
          filtersByColumn.computeIfAbsent(filter.getColumnId(), _ -> new ArrayList<>()).add(filter);
        } else {
          nested.add(member);
        }
      }
    }
    List<CompiledFilter> combined = new ArrayList<>();
    filtersByColumn
        .values()
        .forEach(filters -> combined.add(ColumnFilter.merge(isConjunction, filters)));
    combined.addAll(nested);
    return combined.size() == 1 ? combined.getFirst() : new Junction(isConjunction, combined);
  }

  @Override
  public @Nullable CompiledFilter findLookup() {
    List<CompiledFilter> lookups =
        operands.stream().filter(operand -> operand.equals(operand.findLookup())).toList();
    return isConjunction && !lookups.isEmpty() ? combine(true, lookups) : null;
  }

  @Nullable List<Value> findOperandValues(int columnId) {
    List<Value> union = new ArrayList<>();
    for (CompiledFilter operand : operands) {
      List<Value> values = operand.findValues(columnId);
      if (isConjunction == (values != null)) {
        return values;
      }
      if (values != null) {
        union.addAll(values);
      }
    }
    return isConjunction ? null : union;
  }

  @Override
  public long estimateHeapBytes() {
    return operands.stream().mapToLong(CompiledFilter::estimateHeapBytes).sum();
  }

  @Override
  public boolean mayMatch(BoundsSource rows) {
    for (int i = 0; i < operands.size(); i++) {
      if (operands.get(i).mayMatch(rows) != isConjunction) {
        return !isConjunction;
      }
    }
    return isConjunction;
  }

  @Override
  public boolean mustMatch(BoundsSource rows) {
    return isConjunction
        ? Iterables.all(operands, operand -> operand.mustMatch(rows))
        : Iterables.any(operands, operand -> operand.mustMatch(rows));
  }

  @Override
  public void collectColumns(BoundsSource rows, Collection<ColumnRef> target) {
    operands.forEach(operand -> operand.collectColumns(rows, target));
  }

  @Override
  public RowMatcher bindSegment(
      ScanContext context, Segment segment, Map<ColumnRef, DecodedColumn> loadedColumns) {

    RowMatcher[] matchers = new RowMatcher[operands.size()];
    RowMatcher neutral = isConjunction ? RowMatcher.Constant.ALL : RowMatcher.Constant.NONE;
    int count = 0;
    for (int i = 0; i < matchers.length; i++) {
      matchers[count] = operands.get(i).bindSegment(context, segment, loadedColumns);
      count += neutral.equals(matchers[count]) ? 0 : 1;
    }
    return switch (count) {
      case 0 -> neutral;
      case 1 -> matchers[0];
      default ->
          new JunctionMatcher(
              isConjunction, Arrays.asList(matchers).subList(0, count).toArray(RowMatcher[]::new));
    };
  }

  private static final class JunctionMatcher implements RowMatcher {
    private static final int BLOCKS_PER_REORDERING = 256;

    /** A shorter segment would not repay the extra tests. */
    private static final int FIRST_REORDERED_BLOCK = 16;

    private final boolean isConjunction;
    private final RowMatcher[] matchers;
    private int blockCount;

    JunctionMatcher(boolean isConjunction, RowMatcher[] matchers) {
      this.isConjunction = isConjunction;
      this.matchers = matchers;
    }

    @Override
    public boolean mayMatchGroup(int group) {
      for (RowMatcher matcher : matchers) {
        if (matcher.mayMatchGroup(group) != isConjunction) {
          return !isConjunction;
        }
      }
      return isConjunction;
    }

    @Override
    public long matchBlock(int block, long candidates) {
      if (isConjunction && ++blockCount % BLOCKS_PER_REORDERING == FIRST_REORDERED_BLOCK) {
        reorderMatchers(block, candidates);
      }
      long undecided = candidates;
      for (int i = 0; i < matchers.length && undecided != 0; i++) {
        long matches = matchers[i].matchBlock(block, undecided);
        undecided = isConjunction ? matches : undecided & ~matches;
      }
      return isConjunction ? undecided : candidates & ~undecided;
    }

    /** Sorts the matchers by their matches in one block, so that later ones test fewer rows. */
    private void reorderMatchers(int block, long candidates) {
      int[] matchCounts = new int[matchers.length];
      for (int i = 0; i < matchers.length; i++) {
        RowMatcher matcher = matchers[i];
        int matchCount = Long.bitCount(matcher.matchBlock(block, candidates));
        int index = i;
        for (; index > 0 && matchCounts[index - 1] > matchCount; index--) {
          matchers[index] = matchers[index - 1];
          matchCounts[index] = matchCounts[index - 1];
        }
        matchers[index] = matcher;
        matchCounts[index] = matchCount;
      }
    }
  }
}
