package dev.lockstep.format.schema;

import com.google.common.base.Ascii;

/** SQL identifier rules: case-preserving, and case-insensitive for ASCII letters, as in DuckDB. */
public final class Identifiers {
  private Identifiers() {}

  /** Returns the form under which equal identifiers compare equal. */
  public static String normalize(String identifier) {
    return Ascii.toLowerCase(identifier);
  }

  public static String quote(String identifier) {
    return '"' + identifier.replace("\"", "\"\"") + '"';
  }
}
