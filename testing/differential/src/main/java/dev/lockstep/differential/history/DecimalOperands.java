package dev.lockstep.differential.history;

import static java.util.Objects.requireNonNull;

import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Comments around the DECIMAL operands that get a common type, such as the branches of a CASE. They
 * tell the reference where it may need casts.
 */
public final class DecimalOperands {
  /** Each operand has its group's id, and a column name if it is a select item without an alias. */
  private static final Pattern MARK = Pattern.compile("/\\*(begin|end) (\\d+) ?(\\w*)\\*/");

  /** Follows text that is compared with a number. */
  public static final String TEXT_MARK = "/*text*/";

  /** The text before and after an operand. */
  public record Wrapper(String prefix, String suffix) {
    public static final Wrapper NONE = new Wrapper("", "");
  }

  private DecimalOperands() {}

  public static String markOperand(int groupId, String sql, String columnName) {
    return "/*begin %1$d*/%2$s/*end %1$d %3$s*/".formatted(groupId, sql, columnName);
  }

  public static String removeMarks(String sql) {
    return MARK.matcher(sql).replaceAll("");
  }

  /** Replaces the marks with the wrapper of their group. */
  public static String wrapOperands(String sql, IntFunction<Wrapper> wrappers) {
    return MARK.matcher(sql)
        .replaceAll(
            mark -> {
              Wrapper wrapper = wrappers.apply(Integer.parseInt(requireNonNull(mark.group(2))));
              String name = requireNonNull(mark.group(3));
              return Matcher.quoteReplacement(
                  "begin".equals(mark.group(1))
                      ? wrapper.prefix
                      : wrapper.suffix
                          + (name.isEmpty() || wrapper.equals(Wrapper.NONE) ? "" : " AS " + name));
            });
  }
}
