package dev.lockstep.query.sql;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes a string such as {@code '\xdeadbeef'} mean four bytes where it is used as a BLOB, as it
 * does in files and on the PostgreSQL port. DuckDB would decode only its first two digits.
 */
public final class HexLiterals {
  /** The regular expression for the text of more than one byte. */
  private static final String HEX_TEXT = "\\\\x[0-9a-fA-F]{4,}";

  private static final String PREFIX = "'\\x";
  private static final Pattern LITERAL = Pattern.compile("'" + HEX_TEXT + "'");

  private HexLiterals() {}

  public static boolean occursIn(String sql) {
    return sql.contains(PREFIX) && LITERAL.matcher(sql).find();
  }

  /** Renders {@code textColumn} with such values in DuckDB's spelling. */
  public static String renderEscaping(String textColumn) {
    return "if(regexp_full_match(%1$s, '%2$s'), regexp_replace(%1$s[3:], '..?', '\\\\x\\0', 'g'), %1$s)"
        .formatted(textColumn, HEX_TEXT);
  }

  private static boolean isHexLiteral(String sql) {
    return sql.startsWith(PREFIX) && LITERAL.matcher(sql).matches();
  }

  /**
   * Returns {@code arguments} with those strings in DuckDB's spelling.
   *
   * @param typeInferrer returns the types of the placeholders $1, $2, ... among its arguments
   */
  public static Arguments escapeBlobs(
      Arguments arguments, Function<Arguments, List<String>> typeInferrer) {
    if (streamValues(arguments).noneMatch(HexLiterals::isHexLiteral)) {
      return arguments;
    }
    List<String> values = new ArrayList<>(streamValues(arguments).toList());
    int[] indexes =
        IntStream.range(0, values.size()).filter(i -> isHexLiteral(values.get(i))).toArray();
    List<String> types = typeInferrer.apply(insertPlaceholders(arguments, indexes));
    for (int i = 0; i < indexes.length; i++) {
      // DuckDB stops inferring at the first placeholder without a type.
      boolean isInferred = i < types.size() && List.of("BLOB", "VARCHAR").contains(types.get(i));
      if (isInferred
          ? types.get(i).equals("BLOB")
          : typeInferrer.apply(insertPlaceholders(arguments, indexes[i])).contains("BLOB")) {
        String literal = values.get(indexes[i]);
        String digits = literal.substring(PREFIX.length(), literal.length() - 1);
        values.set(
            indexes[i], PREFIX + String.join("\\x", Splitter.fixedLength(2).split(digits)) + "'");
      }
    }
    return replaceValues(arguments, values);
  }

  private static Arguments insertPlaceholders(Arguments arguments, int... indexes) {
    List<String> values = new ArrayList<>(streamValues(arguments).toList());
    for (int i = 0; i < indexes.length; i++) {
      values.set(indexes[i], "$" + (i + 1));
    }
    return replaceValues(arguments, values);
  }

  private static Stream<String> streamValues(Arguments arguments) {
    return Stream.concat(arguments.literals().stream(), arguments.parameters().stream());
  }

  private static Arguments replaceValues(Arguments arguments, List<String> values) {
    int literalCount = arguments.literals().size();
    return new Arguments(
        values.subList(0, literalCount),
        values.subList(literalCount, values.size()),
        arguments.now(),
        arguments.defaultDataset(),
        arguments.version());
  }
}
