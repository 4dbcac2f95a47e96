package dev.lockstep.executor.aggregate;

import dev.lockstep.executor.expression.Ordering;
import dev.lockstep.executor.plan.AggregateCall;
import dev.lockstep.executor.rows.MemoryAccount;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Returns the first argument of one row of each group, which it chooses by the last argument. */
final class ChoiceAccumulator implements Accumulator {
  /** Which row is chosen. Only FIRST and LAST accept a row with a NULL argument. */
  enum Rule {
    LEAST_KEY,
    GREATEST_KEY,
    FIRST_NOT_NULL,
    FIRST,
    LAST
  }

  private final Rule rule;
  private final MemoryAccount memory;
  private final Vector values;

  /** The same vector as {@link #values} if the call has one argument. */
  private final Vector keys;

  private final boolean hasSeparateKey;
  private final BitSet filledGroups = new BitSet();
  private long maxTextLength;
  private long reservedBytes;

  ChoiceAccumulator(AggregateCall call, Rule rule, MemoryAccount memory) {
    this.rule = rule;
    this.memory = memory;
    this.hasSeparateKey = call.arguments().size() > 1;
    this.values = new Vector(call.type().getLayout());
    this.keys = hasSeparateKey ? new Vector(call.arguments().getLast().type().getLayout()) : values;
  }

  @Override
  public void ensureGroups(int groupCount) {
    int oldCount = values.getSize();
    if (groupCount > oldCount) {
      for (Vector vector : List.of(values, keys)) {
        vector.resize(groupCount);
        Arrays.fill(vector.getWritableNulls(), oldCount, groupCount, true);
      }
    }
  }

  @Override
  public void addRows(List<Vector> inputs, int[] groups, int start, int end) {
    Vector value = inputs.getFirst();
    Vector key = inputs.getLast();
    boolean comparesKeys = rule == Rule.LEAST_KEY || rule == Rule.GREATEST_KEY;
    // All loops but the last only skip rows that cannot be chosen.
    if (comparesKeys
        && key.getLayout() == Layout.LONGS
        && !key.mayHaveNulls()
        && !value.mayHaveNulls()
        && GroupRuns.hasLongRuns(groups, start, end)) {
      for (int row = start; row < end; ) {
        int runEnd = GroupRuns.findRunEnd(groups, row, end);
        offerRow(groups[row], value, key, findBestRow(key.getLongs(), row, runEnd));
        row = runEnd;
      }
    } else if (comparesKeys
        && key.getLayout() == Layout.LONGS
        && keys.getLayout() == Layout.LONGS) {
      long[] candidates = key.getLongs();
      long[] chosen = keys.getLongs();
      long inversion = rule == Rule.LEAST_KEY ? -1 : 0;
      for (int i = start; i < end; i++) {
        if ((candidates[i] ^ inversion) > (chosen[groups[i]] ^ inversion)
            || keys.isNull(groups[i])) {
          offerRow(groups[i], value, key, i);
        }
      }
    } else if (comparesKeys && key.getLayout() == Layout.DOUBLES) {
      double[] candidates = key.getDoubles();
      double[] chosen = keys.getDoubles();
      double sign = rule == Rule.LEAST_KEY ? -1 : 1;
      for (int i = start; i < end; i++) {
        if (!(candidates[i] * sign <= chosen[groups[i]] * sign) || keys.isNull(groups[i])) {
          offerRow(groups[i], value, key, i);
        }
      }
    } else {
      for (int i = start; i < end; i++) {
        offerRow(groups[i], value, key, i);
      }
    }
    reserveTextBytes();
  }

  private void reserveTextBytes() {
    long textBytes = maxTextLength * values.getSize();
    if (textBytes > reservedBytes) {
      memory.reserveBytes(textBytes - reservedBytes);
      reservedBytes = textBytes;
    }
  }

  /** Returns the first row with the least or greatest key. */
  private int findBestRow(long[] rowKeys, int start, int end) {
    long inversion = rule == Rule.LEAST_KEY ? -1 : 0;
    int bestRow = start;
    long bestKey = rowKeys[start] ^ inversion;
    for (int row = start + 1; row < end; row++) {
      if ((rowKeys[row] ^ inversion) > bestKey) {
        bestKey = rowKeys[row] ^ inversion;
        bestRow = row;
      }
    }
    return bestRow;
  }

  private void offerRow(int group, Vector value, Vector key, int row) {
    boolean isComplete = !value.isNull(row) && !key.isNull(row);
    boolean isChosen =
        switch (rule) {
          case LEAST_KEY ->
              isComplete && (keys.isNull(group) || Ordering.compare(key, row, keys, group) < 0);
          case GREATEST_KEY ->
              isComplete && (keys.isNull(group) || Ordering.compare(key, row, keys, group) > 0);
          case FIRST_NOT_NULL -> isComplete && keys.isNull(group);
          case FIRST -> !filledGroups.get(group);
          case LAST -> true;
        };
    if (isChosen) {
      filledGroups.set(group);
      copyValue(value, row, values, group);
      if (hasSeparateKey) {
        copyValue(key, row, keys, group);
      }
    }
  }

  private void copyValue(Vector source, int row, Vector target, int group) {
    if (source.getLayout() == Layout.OBJECTS
        || source.getLayout() != target.getLayout()
        || source.isNull(row)
        || target.isNull(group)) {
      Object value = source.getValue(row);
      target.setValue(group, value);
      if (value instanceof String text) {
        maxTextLength = Math.max(maxTextLength, text.length());
      }
    } else if (source.getLayout() == Layout.LONGS) {
      target.getLongs()[group] = source.getLongs()[row];
    } else {
      target.getDoubles()[group] = source.getDoubles()[row];
    }
  }

  @Override
  public void addGroups(Accumulator other, int[] sources, int[] targets, int groupCount) {
    ChoiceAccumulator source = (ChoiceAccumulator) other;
    for (int index = 0; index < groupCount; index++) {
      if (source.filledGroups.get(sources[index])) {
        offerRow(targets[index], source.values, source.keys, sources[index]);
      }
    }
    reserveTextBytes();
  }

  @Override
  public @Nullable Object getResult(int group) {
    return values.getValue(group);
  }
}
