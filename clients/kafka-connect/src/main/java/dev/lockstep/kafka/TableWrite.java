package dev.lockstep.kafka;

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
    return (row == null ? key.toString() : row).length();
  }
}
