package dev.lockstep.client;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the SQL spelling of a struct, list or map, as a {@link TableDescription} has it. */
public final class NestedTypes {
  /** A quoted name, a parenthesis or a comma. */
  private static final Pattern DELIMITER = Pattern.compile("\"(?:[^\"]|\"\")*+\"|[(),]");

  private static final Pattern FIELD =
      Pattern.compile("(?s)(?:\"((?:[^\"]|\"\")*+)\"|(\\w+)) (.*)");

  private NestedTypes() {}

  public static boolean isNested(String type) {
    return type.endsWith("[]") || type.startsWith("STRUCT(") || type.startsWith("MAP(");
  }

  /**
   * Returns the type of a list's elements, of a map's values, or of the struct's field {@code
   * name}.
   */
  public static Optional<String> findChildType(String type, String name) {
    if (type.endsWith("[]")) {
      return Optional.of(type.substring(0, type.length() - "[]".length()));
    }
    if (type.startsWith("MAP(")) {
      return Optional.of(splitArguments(type).get(1));
    }
    for (String argument : type.startsWith("STRUCT(") ? splitArguments(type) : List.<String>of()) {
      Matcher field = FIELD.matcher(argument);
      if (field.matches()) {
        String quoted = field.group(1);
        if (Ascii.equalsIgnoreCase(
            name, quoted == null ? requireNonNull(field.group(2)) : quoted.replace("\"\"", "\""))) {
          return Optional.ofNullable(field.group(3));
        }
      }
    }
    return Optional.empty();
  }

  private static List<String> splitArguments(String type) {
    List<String> arguments = new ArrayList<>();
    int start = type.indexOf('(') + 1;
    int depth = 0;
    for (Matcher delimiter = DELIMITER.matcher(type); delimiter.find(); ) {
      char symbol = type.charAt(delimiter.start());
      if (depth == 1 && (symbol == ',' || symbol == ')')) {
        arguments.add(type.substring(start, delimiter.start()).strip());
        start = delimiter.end();
      }
      depth += symbol == '(' ? 1 : symbol == ')' ? -1 : 0;
    }
    return arguments;
  }
}
