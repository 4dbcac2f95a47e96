package dev.lockstep.sql.postgres.scope;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Ascii;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.cast.Casts;
import dev.lockstep.sql.postgres.cast.Coercions;
import dev.lockstep.sql.postgres.parser.Cursor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;

/**
 * Tells which qualified column PostgreSQL takes for the same grouping key as a column of USING or
 * NATURAL. All SQL is kept in lower case.
 */
public final class MergedColumns {
  private final Map<Expression, String> sourcesByColumn = new HashMap<>();

  /** Has the outermost join for each quoted name. */
  private final Map<String, String> sourcesByName = new HashMap<>();

  /** The SQL of each quoted name whose translation is not simply one side of its join. */
  private final Map<String, String> computedForms = new HashMap<>();

  /** Has the column of a table that each merged column equals. A FULL JOIN has none. */
  private final Map<Expression, Optional<Expression>> sidesByColumn = new HashMap<>();

  /** Has the outermost merged column for each name. */
  private final Map<String, Expression> columnsByName = new HashMap<>();

  /** Records the result of a join of {@code joinKind}, whose operands have {@code pair}. */
  public void addColumn(Expression merged, String joinKind, List<Expression> pair) {
    String name = quoteLowerCase(merged.getLabel());
    Expression side = joinKind.contains("right") ? pair.getLast() : pair.getFirst();
    sidesByColumn.put(
        merged,
        joinKind.contains("full")
            ? Optional.empty()
            : sidesByColumn.getOrDefault(side, Optional.of(side)));
    columnsByName.put(Ascii.toLowerCase(merged.getLabel()), merged);
    String source = "";
    // The type varchar is stored as text, and PostgreSQL converts the right one of such a pair.
    if (pair.stream().map(each -> List.of(each.getType(), each.getMaxLength())).distinct().count()
            != 1
        || (joinKind.contains("right") && merged.getKind() == SqlType.Kind.TEXT)) {
      computedForms.putIfAbsent(name, name);
    } else if (!joinKind.contains("full")) {
      source = sourcesByColumn.getOrDefault(side, Ascii.toLowerCase(side.getSql()));
    }
    sourcesByColumn.put(merged, source);
    sourcesByName.put(name, source);
  }

  /** Returns {@code reference}, which is the unqualified {@code name}, as a column of USING. */
  static Expression convertReference(Scope scope, String name, Expression reference) {
    Expression value =
        scope
            .findOuterOwner(name)
            .filter(owner -> owner.getBranchGuards().isAfterSingleGrouping())
            .flatMap(owner -> findGroupableSide(owner, name))
            .map(
                side ->
                    Expression.of(side.getSql(), reference::getType)
                        .withLabel(name)
                        .withCommonMaxLength(List.of(reference)))
            .orElse(reference);
    Optional<Expression> cast =
        scope.findMergedType(name).map(type -> Casts.renderCast(value, type));
    // The precision or length of one side does not bound a merged column.
    return cast.isPresent() || (scope.hasMergedColumns() && scope.listLocalColumns(name).size() > 1)
        ? cast.orElse(value)
            .withElements(List.of())
            .withLabel(name)
            .withCommonMaxLength(scope.listLocalColumns(name))
        : value;
  }

  /**
   * Returns the keys to add to the only grouping set of {@code scope}, which has {@code keySqls}.
   * DuckDB lets a subquery read only a key that is a column, so it reads one side of a merged one.
   */
  public static List<String> listSideKeys(Scope scope, Context context, Set<String> keySqls) {
    return scope.getGroupingSets().getMergedColumns().columnsByName.values().stream()
        .map(Expression::getLabel)
        .sorted()
        .flatMap(
            name ->
                findGroupableSide(scope, name)
                    .filter(
                        _ -> {
                          String sql = scope.createReference(List.of(name), context).getSql();
                          return !sql.startsWith("\"") && keySqls.contains(sql);
                        })
                    .stream())
        .map(Expression::getSql)
        .toList();
  }

  /** Returns the side that forms the same groups as the merged column {@code name}. */
  private static Optional<Expression> findGroupableSide(Scope scope, String name) {
    MergedColumns merged = scope.getGroupingSets().getMergedColumns();
    Expression column = merged.columnsByName.get(Ascii.toLowerCase(name));
    if (column == null) {
      return Optional.empty();
    }
    // Different values of a bigint or a numeric can convert to one float.
    return merged
        .sidesByColumn
        .getOrDefault(column, Optional.empty())
        .filter(
            side ->
                scope.listLocalColumns(name).stream()
                    .anyMatch(local -> local.getSql().equals(side.getSql())))
        .filter(
            side ->
                !column.getType().isFloat()
                    || (side.getKind() != SqlType.Kind.BIGINT
                        && side.getKind() != SqlType.Kind.NUMERIC));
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
