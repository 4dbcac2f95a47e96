package dev.lockstep.format.filter;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/**
 * The operands of a long stored IN list, in about a tenth of the heap that their objects take.
 * Immutable.
 */
final class ValueList extends AbstractList<Filter> implements RandomAccess {
  private static final int MIN_SIZE = 64;

  private final int columnId;
  private final ByteString values;
  private final int[] endOffsets;

  private ValueList(int columnId, List<Filter> operands) {
    this.columnId = columnId;
    this.endOffsets = new int[operands.size()];
    ByteString.Output output = ByteString.newOutput();
    for (int i = 0; i < endOffsets.length; i++) {
      byte[] value = requireNonNull(((Filter.Range) operands.get(i)).lower()).bytes().toByteArray();
      output.write(value, 0, value.length);
      endOffsets[i] = output.size();
    }
    // The output is a rope, whose random access is slow.
    this.values = UnsafeByteOperations.unsafeWrap(output.toByteString().toByteArray());
  }

  /** Returns a packed copy if {@code operands} are many single values of one column. */
  static List<Filter> packOperands(List<Filter> operands) {
    return operands.size() >= MIN_SIZE
            && operands.getFirst() instanceof Filter.Range first
            && operands.stream()
                .allMatch(
                    operand ->
                        operand instanceof Filter.Range range
                            && range.columnId() == first.columnId()
                            && range.isSingleValue())
        ? new ValueList(first.columnId(), operands)
        : operands;
  }

  @Override
  public Filter get(int index) {
    int start = index == 0 ? 0 : endOffsets[index - 1];
    return Filter.equalTo(columnId, new Value(values.substring(start, endOffsets[index])));
  }

  @Override
  public int size() {
    return endOffsets.length;
  }

  int getValueBytes() {
    return values.size();
  }
}
