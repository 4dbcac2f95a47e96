package dev.lockstep.executor.aggregate;

import dev.lockstep.executor.rows.MemoryAccount;
import dev.lockstep.scan.vector.Vector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Joins strings with a separator. */
final class StringAccumulator implements Accumulator {
  private final String separator;
  private final MemoryAccount memory;
  private final Map<Integer, StringBuilder> textsByGroup = new HashMap<>();

  StringAccumulator(String separator, MemoryAccount memory) {
    this.separator = separator;
    this.memory = memory;
  }

  @Override
  public void ensureGroups(int groupCount) {}

  @Override
  public void addRows(List<Vector> inputs, int[] groups, int start, int end) {
    for (int i = start; i < end; i++) {
      if (inputs.getFirst().getValue(i) instanceof String text) {
        appendText(groups[i], text);
      }
    }
  }

  private void appendText(int group, CharSequence text) {
    memory.reserveBytes(4L * (separator.length() + text.length()));
    textsByGroup.compute(
        group,
        (_, joined) ->
            joined == null ? new StringBuilder(text) : joined.append(separator).append(text));
  }

  @Override
  public void addGroups(Accumulator other, int[] sources, int[] targets, int groupCount) {
    for (int index = 0; index < groupCount; index++) {
      StringBuilder text = ((StringAccumulator) other).textsByGroup.get(sources[index]);
      if (text != null) {
        appendText(targets[index], text);
      }
    }
  }

  @Override
  public @Nullable Object getResult(int group) {
    StringBuilder joined = textsByGroup.get(group);
    return joined == null ? null : joined.toString();
  }
}
