package dev.lockstep.sql.postgres;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Ascii;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;

/**
 * Tells which qualified column PostgreSQL takes for the same grouping key as a column of USING or
 * NATURAL. All SQL is kept in lower case.
 */
final class MergedColumns {
  private final Map<Expression, String> sourcesByColumn = new HashMap<>();

  /** Has the outermost join for each quoted name. */
  private final Map<String, String> sourcesByName = new HashMap<>();

  /** The SQL of each quoted name whose translation is not simply one side of its join. */
  private final Map<String, String> computedForms = new HashMap<>();

  /** Records the result of a join of {@code joinKind}, whose operands have {@code pair}. */
  void addColumn(Expression merged, String joinKind, List<Expression> pair) {
    String name = quoteLowerCase(merged.getLabel());
    String source = "";
    // The type varchar is stored as text, and PostgreSQL converts the right one of such a pair.
    if (pair.stream().map(side -> List.of(side.getType(), side.getMaxLength())).distinct().count()
            != 1
        || (joinKind.contains("right") && merged.getKind() == SqlType.Kind.TEXT)) {
      computedForms.putIfAbsent(name, name);
    } else if (!joinKind.contains("full")) {
      Expression side = joinKind.contains("right") ? pair.getLast() : pair.getFirst();
      source = sourcesByColumn.getOrDefault(side, Ascii.toLowerCase(side.getSql()));
    }
    sourcesByColumn.put(merged, source);
    sourcesByName.put(name, source);
  }

  /** Returns the value of the unqualified {@code name}, which matches all of {@code sides}. */
  static Expression mergeSides(String name, List<Expression> sides, boolean hasMergedColumns) {
    if (sides.size() == 1) {
      return sides.getFirst().withAlias(name);
    }
    if (!hasMergedColumns) {
      throw new DialectException("42702", "column reference \"%s\" is ambiguous".formatted(name));
    }
    // The columns of USING are equal wherever they are not NULL.
    return Expression.of(
            "coalesce(" + Expression.joinSql(sides) + ")", () -> Coercions.findCommonType(sides))
        .withAlias(name);
  }

  /** Records that {@code sql} replaces the column {@code name}, which an alias hides. */
  void addComputedForm(String name, String sql) {
    computedForms.put(quoteLowerCase(name), Ascii.toLowerCase(sql));
  }

  /** Returns whether the column {@code quotedName} is the column {@code quotedPath}. */
  boolean isSource(String quotedName, String quotedPath) {
    return Ascii.toLowerCase(quotedPath).equals(sourcesByName.get(Ascii.toLowerCase(quotedName)));
  }

  /**
   * Refuses a computed column in the SQL of {@code keys} or of {@code groupedValues}, if the keys
   * have it in two spellings.
   */
  void checkKeys(List<String> keys, List<String> groupedValues) {
    for (String name : computedForms.keySet()) {
      Set<String> spellings = collectSpellings(name, keys);
      if (spellings.size() > 1
          && (spellings.contains(name) || collectSpellings(name, groupedValues).contains(name))) {
        throw DialectException.createUnsupported(
            "the column %s of USING beside grouping sets of its qualified name".formatted(name),
            "qualify it everywhere");
      }
    }
  }

  private Set<String> collectSpellings(String name, List<String> values) {
    String sql = Ascii.toLowerCase(String.join(", ", values));
    return GroupingSets.COLUMN
        .matcher(sql.replace(computedForms.getOrDefault(name, name), name))
        .results()
        .map(MatchResult::group)
        .filter(column -> column.endsWith(name))
        .collect(toSet());
  }

  private static String quoteLowerCase(String name) {
    return Cursor.quoteName(Ascii.toLowerCase(name));
  }
}
