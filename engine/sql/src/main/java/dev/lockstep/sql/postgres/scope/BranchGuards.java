package dev.lockstep.sql.postgres.scope;

import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType.Kind;
import dev.lockstep.sql.postgres.function.FunctionRules;
import dev.lockstep.sql.postgres.parser.Cursor;
import dev.lockstep.sql.postgres.parser.QueryParser;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a correlated subquery from failing for rows that do not take its branch of CASE or {@code
 * coalesce}. DuckDB computes it as a join for all rows, but within {@code (SELECT subquery WHERE
 * guard)} only for those that pass the guard.
 *
 * <p>A guard is true for each row that takes the branch, so omitting one changes no value.
 */
public final class BranchGuards {
  /** A guard changes the plan, so only a subquery with one of these tokens gets it. */
  private static final Set<String> FALLIBLE_TOKENS =
      Set.of("/", "%", "^", "::", "cast", "div", "mod", "sqrt", "ln", "log", "power", "to_date");

  /** Calls that evaluate their arguments for the current row, unlike an aggregate or a window. */
  private static final Set<String> ROW_FUNCTIONS =
      Set.of(
          "coalesce",
          "nullif",
          "greatest",
          "least",
          "round",
          "trunc",
          "abs",
          "floor",
          "ceil",
          "concat",
          "concat_ws",
          "format",
          "to_char",
          "lower",
          "upper",
          "length",
          "trim",
          "replace",
          "substring",
          "date_trunc",
          "extract",
          "cardinality",
          "array_to_string",
          "to_json",
          "to_jsonb",
          "json_build_object",
          "jsonb_build_object");

  private static final Set<String> SET_KEYWORDS = Set.of("rollup", "cube", "grouping", "sets");
  private static final Set<String> NAME_TERMINATORS = Set.of(",", ".", ")");

  /** What a guard may call. TRY refuses a volatile function, and a macro that has a subquery. */
  private static final Set<String> GUARD_FUNCTIONS =
      Set.of(
          "CAST",
          "DECIMAL",
          "abs",
          "coalesce",
          "nullif",
          "length",
          "lower",
          "upper",
          "trim",
          "regexp_matches",
          "regexp_full_match",
          "json_extract_string",
          "now");

  /** Matches the name of a called function, a subquery or a positional reference. */
  private static final Pattern CALL = Pattern.compile("[\\w\"]++(?=\\()|(?i:\\bselect\\b)|#\\d");

  /** A subquery can get one value in place of another equal one, such as 30 days for a month. */
  private static final Set<Kind> UNGUARDED_KINDS = Set.of(Kind.INTERVAL, Kind.ARRAY, Kind.OTHER);

  /**
   * An expression and the paths of the columns that it reads.
   *
   * @param isRowValue whether it has no aggregate, window or set-returning function
   */
  public record Operand(Expression value, List<List<String>> paths, boolean isRowValue) {
    List<String> listUnqualifiedNames() {
      return paths.stream().filter(path -> path.size() == 1).map(List::getFirst).toList();
    }

    boolean readsColumn(List<String> path) {
      return paths.stream()
          .anyMatch(
              other ->
                  other.equals(path)
                      || (other.size() != path.size() && other.getLast().equals(path.getLast())));
    }
  }

  /**
   * A chain of guards. An operand is supplied on demand, since few branches have a subquery.
   *
   * @param test follows the value of the operand, such as IS NULL
   */
  public record Branch(@Nullable Branch parent, Supplier<Optional<Operand>> operand, String test) {
    static final Branch ALL_ROWS = new Branch(null, Optional::empty, "");
  }

  private Branch current = Branch.ALL_ROWS;

  /** Whether the current expression is computed after GROUP BY. */
  private boolean isGrouped;

  private boolean hasSets;

  /** Whether a grouping set may have the value of a condition without its columns. */
  private boolean hasComputedSetKey;

  /** The unqualified names that subqueries and their guards read after GROUP BY. */
  private final Set<String> groupedNames = new HashSet<>();

  public Branch getBranch() {
    return current;
  }

  /** Skips the keys of GROUP BY, before the select list is read. */
  public void scanGroupKeys(Cursor cursor) {
    isGrouped = true;
    int start = cursor.getPosition();
    cursor.copyUntil(QueryParser.CLAUSE_KEYWORDS);
    boolean hasComputedKey = false;
    for (int distance = start - cursor.getPosition(); distance < 0; distance++) {
      String keyword = cursor.peekKeyword(distance);
      if (SET_KEYWORDS.contains(keyword)) {
        hasSets = true;
      } else if (!keyword.equals("(") && !NAME_TERMINATORS.contains(keyword)) {
        hasComputedKey |=
            !cursor.peekToken(distance).isIdentifier()
                || (distance < -1 && !NAME_TERMINATORS.contains(cursor.peekKeyword(distance + 1)));
      }
    }
    hasComputedSetKey = hasSets && hasComputedKey;
  }

  /** Returns whether the current expression is computed after a GROUP BY with one grouping set. */
  public boolean isAfterSingleGrouping() {
    return isGrouped && !hasSets;
  }

  /** DuckDB cannot bind a grouped column in a subquery if an output has the same name. */
  void qualifyGroupedColumns(Scope scope) {
    groupedNames.stream()
        .filter(name -> scope.listLocalColumns(name).size() == 1)
        .forEach(scope::requireQualifier);
  }

  /** Runs {@code reader} for WHERE or for the arguments of an aggregate. */
  public <T> T readBeforeGrouping(Supplier<T> reader) {
    boolean wasGrouped = isGrouped;
    isGrouped = false;
    T result = reader.get();
    isGrouped = wasGrouped;
    return result;
  }

  public static Operand readOperand(Scope scope, Supplier<Expression> reader) {
    CallCounts counts = scope.getCallCounts();
    int callCount = counts.getAggregateCount() + counts.getSetFunctionCount();
    int referenceCount = scope.getReferenceCount();
    Expression value = reader.get();
    return new Operand(
        value,
        scope.listReferencedPaths(referenceCount),
        callCount == counts.getAggregateCount() + counts.getSetFunctionCount());
  }

  public <T> T readBranch(Branch branch, Supplier<T> reader) {
    Branch previous = current;
    current = branch;
    T result = reader.get();
    current = previous;
    return result;
  }

  public <T> T readCall(Cursor cursor, String function, Supplier<T> reader) {
    return readBranch(
        ROW_FUNCTIONS.contains(function) ? current : Branch.ALL_ROWS,
        isGrouped && FunctionRules.isAggregate(function) && !isAtWindowCall(cursor)
            ? () -> readBeforeGrouping(reader)
            : reader);
  }

  private static boolean isAtWindowCall(Cursor cursor) {
    int start = cursor.getPosition();
    do {
      cursor.skipItem();
    } while (cursor.accept("within", "group")
        || (cursor.isAt("filter", "(") && cursor.accept("filter")));
    boolean isWindow = cursor.isAt("over");
    cursor.setPosition(start);
    return isWindow;
  }

  /** Reads an argument of {@code coalesce}. Its NULL guards the rest of the current call. */
  public Expression readAlternative(Scope scope, Supplier<Expression> reader) {
    Operand operand = readOperand(scope, reader);
    current = new Branch(current, () -> Optional.of(operand), "IS NULL");
    return operand.value();
  }

  /** Runs {@code reader} for a scalar, EXISTS or ARRAY subquery, and guards its result. */
  public Expression readSubquery(Cursor cursor, Scope scope, Supplier<Expression> reader) {
    int start = cursor.getPosition();
    Operand subquery = readOperand(scope, reader);
    recordGroupedNames(scope, subquery);
    if (subquery.paths().isEmpty()
        || IntStream.range(start - cursor.getPosition(), 0)
            .mapToObj(cursor::peekKeyword)
            .noneMatch(FALLIBLE_TOKENS::contains)) {
      return subquery.value();
    }
    List<String> guards = new ArrayList<>();
    for (Branch branch = current; branch != null; branch = branch.parent()) {
      Optional<Operand> operand = branch.operand().get();
      if (operand.isPresent() && canGuard(scope, operand.get(), subquery)) {
        recordGroupedNames(scope, operand.get());
        // TRY covers a row for which the operand fails, and which an outer branch skips.
        guards.add("TRY(" + operand.get().value().getBareSql() + ") " + branch.test());
      }
    }
    return guards.isEmpty()
        ? subquery.value()
        : addGuard(subquery.value(), String.join(" AND ", guards));
  }

  private void recordGroupedNames(Scope scope, Operand operand) {
    if (isGrouped) {
      groupedNames.addAll(operand.listUnqualifiedNames());
      qualifyGroupedColumns(scope);
    }
  }

  private boolean canGuardGroups(Scope scope, Operand operand, Operand subquery) {
    // A subquery can read a group key only if that is a column, as those of this one must be.
    // The qualified form of a column of USING is none.
    return !hasComputedSetKey
        && operand.paths().stream().allMatch(subquery::readsColumn)
        && operand.listUnqualifiedNames().stream()
            .allMatch(name -> scope.listLocalColumns(name).size() <= 1);
  }

  private boolean canGuard(Scope scope, Operand operand, Operand subquery) {
    String sql = operand.value().getBareSql();
    return operand.isRowValue()
        && (!isGrouped || canGuardGroups(scope, operand, subquery))
        && CALL.matcher(sql).results().map(MatchResult::group).allMatch(GUARD_FUNCTIONS::contains)
        && operand.paths().stream()
            .map(path -> scope.listInputColumns(path.getLast()))
            .allMatch(
                columns ->
                    !columns.isEmpty()
                        && columns.stream()
                            .map(Expression::getKind)
                            .noneMatch(UNGUARDED_KINDS::contains));
  }

  private static Expression addGuard(Expression value, String guard) {
    return Expression.of("(SELECT %s WHERE %s)".formatted(value, guard), value::getType)
        .withElements(value.getElements().stream().map(text -> addGuard(text, guard)).toList())
        .withLabelOf(value);
  }
}
