package dev.lockstep.format.schema;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.Set;
import java.util.regex.Pattern;

/** SQL identifier rules: case-preserving, and case-insensitive for ASCII letters, as in DuckDB. */
public final class Identifiers {
  private static final Pattern PLAIN_NAME = Pattern.compile("[A-Za-z_]\\w*");

  /** The keywords of DuckDB that cannot name a field without quotes. */
  private static final Set<String> RESERVED_WORDS =
      Set.copyOf(
          Splitter.on(CharMatcher.whitespace())
              .splitToList(
                  """
      all analyse analyze and anti any array as asc asof asymmetric at authorization binary both by
      case cast check collate collation column columns concurrently constraint create cross default
      deferrable desc describe distinct do else end except false fetch for foreign freeze from full
      generated glob group having ilike in initially inner intersect into is isnull join lambda
      lateral leading left like limit map natural not notnull null offset on only or order outer
      overlaps pivot pivot_longer pivot_wider placing positional primary qualify references returning
      right select semi show similar some struct summarize symmetric table tablesample then to
      trailing true try_cast tuple union unique unpack unpivot using variadic verbose when where
      window with"""));

  private Identifiers() {}

  /** Returns the form under which equal identifiers compare equal. */
  public static String normalize(String identifier) {
    return Ascii.toLowerCase(identifier);
  }

  public static String quote(String identifier) {
    return '"' + identifier.replace("\"", "\"\"") + '"';
  }

  static String quoteIfNeeded(String identifier) {
    return PLAIN_NAME.matcher(identifier).matches()
            && !RESERVED_WORDS.contains(normalize(identifier))
        ? identifier
        : quote(identifier);
  }
}
