package dev.lockstep.kafka;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The change of one row.
 *
 * @param key the values of the primary key, from {@link KeyValues}, or empty
 * @param row a JSON object in ASCII, or null to delete {@code key}
 */
record TableWrite(TargetTable table, List<Object> key, @Nullable String row) {
  int estimateBytes() {
    if (row != null) {
      return row.length();
    }
    return key.stream()
        .mapToInt(
            value ->
                value instanceof ByteBuffer bytes ? bytes.remaining() : value.toString().length())
        .sum();
  }
}
