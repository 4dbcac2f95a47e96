package dev.lockstep.scan.filter;

import static java.util.Objects.requireNonNull;

import dev.lockstep.scan.column.CodeRanges;
import dev.lockstep.scan.column.KeyBitmap;
import dev.lockstep.scan.file.ColumnRef;
import java.util.Arrays;
import java.util.List;

/** Evaluates filters on {@link CodedRows}. */
public final class RowMasks {
  private RowMasks() {}

  /** Clears the bits of the rows that fail {@code filter}, and returns whether any bit remains. */
  public static boolean retainMatches(CompiledFilter filter, CodedRows rows, long[] mask) {
    return switch (filter) {
      case ColumnFilter column -> retainValues(column, rows, mask);
      case Junction(boolean isConjunction, List<CompiledFilter> operands) ->
          isConjunction ? retainAll(operands, rows, mask) : retainAny(operands, rows, mask);
      case KeyFilter(ColumnRef column, KeyBitmap keys) -> retainKeys(column.id(), keys, rows, mask);
      case KeyList list ->
          retainMatches(list.getEnvelope(), rows, mask) && retainListedKeys(list, rows, mask);
    };
  }

  private static int countWords(CodedRows rows) {
    return Math.ceilDiv(rows.getRowCount(), Long.SIZE);
  }

  private static boolean retainAll(List<CompiledFilter> operands, CodedRows rows, long[] mask) {
    for (int i = 0; i < operands.size(); i++) {
      if (!retainMatches(operands.get(i), rows, mask)) {
        return false;
      }
    }
    return true;
  }

  private static boolean retainAny(List<CompiledFilter> operands, CodedRows rows, long[] mask) {
    int wordCount = countWords(rows);
    long[] undecided = Arrays.copyOf(mask, wordCount);
    long[] matches = new long[wordCount];
    for (CompiledFilter operand : operands) {
      System.arraycopy(undecided, 0, matches, 0, wordCount);
      if (retainMatches(operand, rows, matches)) {
        for (int word = 0; word < wordCount; word++) {
          undecided[word] &= ~matches[word];
        }
      }
    }
    long union = 0;
    for (int word = 0; word < wordCount; word++) {
      mask[word] &= ~undecided[word];
      union |= mask[word];
    }
    return union != 0;
  }

  private static boolean retainValues(ColumnFilter filter, CodedRows rows, long[] mask) {
    int columnId = filter.getColumnId();
    long min = rows.getMinCode(columnId);
    long max = rows.getMaxCode(columnId);
    CodeRanges ranges =
        rows.hasEntries(columnId)
            ? CodeRanges.ofMatchingCodes(
                min, max, code -> filter.containsValue(rows.decodeValue(columnId, code)))
            : filter.getPlainCodes();
    boolean matchesAll = ranges.containsAll(min, max);
    long[] codes = matchesAll || !ranges.overlaps(min, max) ? null : rows.unpackCodes(columnId);
    long union = 0;
    for (int word = 0, wordCount = countWords(rows); word < wordCount; word++) {
      long matches = matchesAll ? -1 : 0;
      if (codes != null && mask[word] != 0) {
        int start = word * Long.SIZE;
        matches = ranges.matchCodes(codes, start, Math.min(Long.SIZE, rows.getRowCount() - start));
      }
      long nulls = rows.getNullMask(columnId, word);
      mask[word] &= filter.matchesNull() ? matches | nulls : matches & ~nulls;
      union |= mask[word];
    }
    return union != 0;
  }

  private static boolean retainKeys(int columnId, KeyBitmap keys, CodedRows rows, long[] mask) {
    if (rows.hasEntries(columnId)) {
      return true; // The filter may match further rows.
    }
    long[] codes =
        keys.mayOverlap(rows.getMinCode(columnId), rows.getMaxCode(columnId))
            ? rows.unpackCodes(columnId)
            : null;
    long union = 0;
    for (int word = 0, wordCount = countWords(rows); word < wordCount; word++) {
      long matches = 0;
      int end = codes == null ? 0 : Math.min((word + 1) * Long.SIZE, rows.getRowCount());
      for (int row = word * Long.SIZE; row < end; row++) {
        matches |= keys.testKey(requireNonNull(codes)[row]) << row;
      }
      mask[word] &= matches;
      union |= mask[word];
    }
    return union != 0;
  }

  private static boolean retainListedKeys(KeyList list, CodedRows rows, long[] mask) {
    long union = 0;
    for (int word = 0, wordCount = countWords(rows); word < wordCount; word++) {
      for (long bits = mask[word]; bits != 0; bits &= bits - 1) {
        int row = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        if (!list.containsKey(id -> rows.decodeValue(id, rows.getCode(id, row)))) {
          mask[word] &= ~(1L << row);
        }
      }
      union |= mask[word];
    }
    return union != 0;
  }
}
