package dev.lockstep.scan.column;

import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Appends one string column of successive segments to an encoded vector. Its dictionary lasts for
 * the whole scan, so operators hash, compare and transform each string once. Not thread-safe.
 */
public final class DictionaryMerger {
  private static final int MAX_ENTRY_COUNT = 1 << 14;
  private static final int MAX_VALUE_BYTES = 512;

  /** A segment with more entries than this needs several rows per entry to repay their lookups. */
  private static final int SMALL_ENTRY_COUNT = 256;

  private static final int MIN_ROWS_PER_ENTRY = 8;
  private static final int UNKNOWN = -1;

  private final Vector entries = new Vector(Layout.OBJECTS);
  private final Map<@Nullable Object, Integer> codesByValue = new HashMap<>();
  private @Nullable DictionaryColumn source;

  /** For each code of {@link #source}, the index in {@link #entries}. */
  private int[] translation = {};

  private int[] codes = {};

  /** Makes {@code column} the source of {@link #appendRows}. */
  public void openColumn(DecodedColumn column) {
    source = null;
    if (column instanceof DictionaryColumn candidate
        && candidate.getMaxValueBytes() <= MAX_VALUE_BYTES) {
      int codeCount = (int) candidate.codes.getNullCode() + 1;
      if (entries.getSize() + codeCount <= MAX_ENTRY_COUNT
          && codeCount
              <= Math.max(SMALL_ENTRY_COUNT, candidate.codes.getRowCount() / MIN_ROWS_PER_ENTRY)) {
        source = candidate;
        translation = translation.length < codeCount ? new int[2 * codeCount] : translation;
        Arrays.fill(translation, 0, codeCount, UNKNOWN);
      }
    }
  }

  /**
   * Like {@link DecodedColumn#appendRows}, for the same {@code target} in every call. Returns
   * false, and appends nothing, if the column or the earlier values cannot be encoded.
   */
  public boolean appendRows(RowSelection rows, Vector target, long[] buffer) {
    int offset = target.getSize();
    DictionaryColumn column = source;
    if (column == null || (offset > 0 && target.getDictionary() == null)) {
      return false;
    }
    int count = rows.count();
    if (codes.length < offset + count) {
      codes = Arrays.copyOf(codes, Math.max(buffer.length, offset + count));
    }
    column.codes.copyRows(rows, buffer, 0);
    int[] known = translation;
    int[] translated = codes;
    for (int i = 0; i < count; i++) {
      int code = known[(int) buffer[i]];
      translated[offset + i] = code == UNKNOWN ? translateCode(column, (int) buffer[i]) : code;
    }
    target.setCodes(entries, codes, offset + count);
    return true;
  }

  private int translateCode(DictionaryColumn column, int code) {
    Object value = code == column.codes.getNullCode() ? null : column.getEntry(code);
    Integer known = codesByValue.putIfAbsent(value, entries.getSize());
    translation[code] = known == null ? entries.getSize() : known;
    if (known == null) {
      entries.appendValue(value);
    }
    return translation[code];
  }
}
