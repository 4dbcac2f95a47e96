package dev.lockstep.differential.grammar;

import com.google.common.base.Splitter;
import java.util.List;

/**
 * Types that compare with each other without an error. A column name belongs to one family in all
 * tables and aliases, so that names often collide and every collision is well typed.
 */
enum TypeFamily {
  INTEGER("k", "x", "y", "\"null\""),
  FLOAT("f", "g"),
  DECIMAL("m", "price"),
  TEXT("v", "w", "\"Full Name\""),
  BOOLEAN("b", "flag"),
  DATE("d", "due"),
  TIMESTAMP("ts", "seen"),
  TIMESTAMPTZ("tz", "sent"),
  UUID("u", "guid"),
  BLOB("bytes", "payload"),
  JSON("j", "doc");

  private final String columnNames;

  TypeFamily(String... columnNames) {
    this.columnNames = String.join(",", columnNames);
  }

  /** Returns the names of this family that are not in {@code usedNames}, quoted where needed. */
  List<String> listUnusedNames(List<String> usedNames) {
    return Splitter.on(',')
        .splitToStream(columnNames)
        .filter(name -> !usedNames.contains(name))
        .toList();
  }
}
