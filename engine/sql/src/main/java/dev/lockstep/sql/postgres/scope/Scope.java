package dev.lockstep.sql.postgres.scope;

import static dev.lockstep.sql.postgres.scope.ColumnLists.findColumn;
import static dev.lockstep.sql.postgres.scope.ColumnLists.hasColumn;
import static dev.lockstep.sql.postgres.scope.ColumnLists.hasExactColumn;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.cast.RowValues;
import dev.lockstep.sql.postgres.parser.Cursor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The relations that one query level can name. The output keeps a name only where DuckDB, which
 * ignores letter case and prefers aliases in some clauses, resolves it as PostgreSQL does.
 */
public final class Scope {
  /** Substitutes for the columns of a construct that only DuckDB can expand, such as PIVOT. */
  public static final Expression OPAQUE_COLUMNS = Expression.of("*", SqlType.OPAQUE);

  private final @Nullable Scope parent;
  private final List<Relation> relations = new ArrayList<>();
  private final Map<String, Relation> commonTables = new HashMap<>();
  private final Map<String, SqlType> mergedTypes = new HashMap<>();
  private final Set<String> nullExtendedNames = new HashSet<>();
  private final Set<String> nullExtendedBeforeMerge = new HashSet<>();
  private final Set<Relation> aliasedJoins = new HashSet<>();
  private final List<Expression> aliases = new ArrayList<>();
  private final List<Expression> functionValues = new ArrayList<>();
  private Supplier<List<Expression>> outputs = List::of;
  private List<Expression> selectList = List.of();

  /** The input columns, in lower case, that an alias hides from DuckDB in some clause. */
  private Set<String> qualifiedNames = new HashSet<>();

  private boolean isInHaving;
  private int invisibleCount;
  private Supplier<List<Expression>> inputColumns = () -> List.of(OPAQUE_COLUMNS);
  private @Nullable ItemExpansion itemExpansion;
  private @Nullable PivotInputs pivotInputs;
  private final CallCounts callCounts = new CallCounts();
  private final GroupingSets groupingSets = new GroupingSets();
  private final BranchGuards branchGuards = new BranchGuards();
  private final List<List<String>> referencedPaths = new ArrayList<>();
  private boolean hasMergedColumns;

  public Scope(@Nullable Scope parent) {
    this.parent = parent;
  }

  public void addRelation(Relation relation) {
    relations.add(relation);
  }

  public void addRelations(Scope other) {
    relations.addAll(other.relations);
    functionValues.addAll(other.functionValues);
    mergedTypes.putAll(other.mergedTypes);
    nullExtendedNames.addAll(other.nullExtendedNames);
    nullExtendedBeforeMerge.addAll(other.nullExtendedBeforeMerge);
    aliasedJoins.addAll(other.aliasedJoins);
    hasMergedColumns |= other.hasMergedColumns;
  }

  /** Removes the relations from {@code startIndex} on, which the alias of their join hides. */
  public void removeRelations(int startIndex) {
    relations.subList(startIndex, relations.size()).clear();
  }

  /** Moves the relations from {@code startIndex} on to a new scope, and returns that. */
  public Scope extractRelations(int startIndex) {
    Scope extracted = new Scope(parent);
    extracted.relations.addAll(relations.subList(startIndex, relations.size()));
    extracted.mergedTypes.putAll(mergedTypes);
    extracted.nullExtendedBeforeMerge.addAll(nullExtendedBeforeMerge);
    extracted.hasMergedColumns = hasMergedColumns;
    removeRelations(startIndex);
    return extracted;
  }

  public List<Relation> getRelations() {
    return List.copyOf(relations);
  }

  public int getRelationCount() {
    return relations.size();
  }

  /** Records that an outer join can replace the rows of a range of relations with NULL. */
  public void markNullExtended(int startIndex, int endIndex) {
    relations
        .subList(startIndex, endIndex)
        .forEach(relation -> nullExtendedNames.add(relation.name()));
  }

  /** Records that the last relation is a join. */
  public void markAliasedJoin() {
    aliasedJoins.add(relations.getLast());
  }

  private boolean isNullExtended(Relation relation) {
    if (!relations.contains(relation)) {
      return parent != null && parent.isNullExtended(relation);
    }
    boolean isNullExtended = nullExtendedNames.contains(relation.name());
    // Without a match, PostgreSQL 15 has a row of NULL fields, and PostgreSQL 18 has NULL.
    if (isNullExtended && aliasedJoins.contains(relation)) {
      throw DialectException.createUnsupported(
          "the whole row of the aliased join " + relation.name() + " in an outer join",
          "write that join as a subquery");
    }
    return isNullExtended;
  }

  /**
   * Returns whether DuckDB would read {@code name} as an alias, and PostgreSQL as an outer column.
   */
  public boolean hidesOuterColumn(String name) {
    if (parent == null
        || relations.stream().anyMatch(relation -> hasColumn(relation.columns().get(), name))) {
      return false;
    }
    boolean isHidden =
        hasColumn(aliases, name)
            || qualifiedNames.contains(Ascii.toLowerCase(name))
            || listRedefinitions(name).findAny().isPresent();
    return isHidden ? parent.findInputColumn(name).isPresent() : parent.hidesOuterColumn(name);
  }

  /** A view qualifies such a column, since an inner table can later get one with its name. */
  private boolean isOuterColumn(String name) {
    return findLocalColumn(name).isEmpty() && findAlias(name).isEmpty() && !isMergedOutside();
  }

  private boolean isMergedOutside() {
    return parent != null && (parent.hasMergedColumns || parent.isMergedOutside());
  }

  /** Lets the name of the last relation, a function, refer to its only column. */
  public void addFunctionValue() {
    Relation function = relations.getLast();
    if (function.columns().get().size() == 1) {
      functionValues.add(function.columns().get().getFirst().withLabel(function.name()));
    }
  }

  private Optional<Expression> findFunctionValue(String name) {
    return findColumn(functionValues, name)
        .or(() -> parent == null ? Optional.empty() : parent.findFunctionValue(name));
  }

  /** Returns the scope of a lateral FROM item, which sees only the items before it. */
  public Scope copyScope() {
    Scope copy = new Scope(parent);
    copy.addRelations(this);
    return copy;
  }

  /**
   * Marks the first {@code count} relations as visible only to DuckDB, which treats every subquery
   * in FROM and every ON condition as lateral.
   */
  public void setInvisibleCount(int count) {
    invisibleCount = count;
  }

  /**
   * Returns the outer column at {@code path}, if DuckDB would read an invisible relation instead.
   */
  private Optional<Expression> findShadowedColumn(List<String> path) {
    Set<String> shadowingNames = new HashSet<>();
    for (Scope scope = this; scope != null; scope = scope.parent) {
      List<Relation> candidates =
          scope.relations.stream()
              .skip(scope.invisibleCount)
              .filter(relation -> relation.providesPath(path))
              .toList();
      if (!candidates.isEmpty()) {
        Relation owner = candidates.getFirst();
        if (shadowingNames.isEmpty()) {
          return Optional.empty();
        }
        Expression column = findColumn(owner.columns().get(), path.getLast()).orElseThrow();
        if (candidates.size() > 1
            || shadowingNames.contains(Ascii.toLowerCase(owner.name()))
            || !column.getSql().startsWith("\"")) {
          throw DialectException.createUnsupported(
              "the outer reference "
                  + String.join(".", path)
                  + ", which also matches an earlier FROM item,",
              "give the tables distinct aliases, and qualify the column");
        }
        return Optional.of(column.withAlias(path.getLast()));
      }
      scope.relations.stream()
          .limit(scope.invisibleCount)
          .filter(relation -> relation.providesPath(path))
          .forEach(relation -> shadowingNames.add(Ascii.toLowerCase(relation.name())));
    }
    return Optional.empty();
  }

  /** Adds the columns of a query in parentheses, which a following ORDER BY can name. */
  public void addOutputs(Supplier<List<Expression>> columns) {
    outputs = columns;
  }

  /** Sets the columns that a bare star expands to. */
  public void setInputColumns(Supplier<List<Expression>> columns) {
    inputColumns = columns;
  }

  public Supplier<List<Expression>> getInputColumns() {
    return inputColumns;
  }

  /** {@code expansion} belongs to the select item that is being read, and is else null. */
  void setItemExpansion(@Nullable ItemExpansion expansion) {
    itemExpansion = expansion;
  }

  public Optional<ItemExpansion> findItemExpansion() {
    return Optional.ofNullable(itemExpansion);
  }

  public void setPivotInputs(PivotInputs inputs) {
    pivotInputs = inputs;
  }

  public Optional<PivotInputs> findPivotInputs() {
    return Optional.ofNullable(pivotInputs);
  }

  /** Records the use of a column, also from a lambda or a subquery, in an enclosing PIVOT. */
  private void recordPivotReference(String name) {
    if (pivotInputs != null) {
      pivotInputs.addReference(name);
    } else if (parent != null && parent.isInPivot() && findLocalColumn(name).isEmpty()) {
      parent.recordPivotReference(name);
    }
  }

  private void recordReference(List<String> path) {
    referencedPaths.add(path);
    if (parent != null
        && relations.stream().skip(invisibleCount).noneMatch(item -> item.providesPath(path))) {
      parent.recordReference(path);
    }
  }

  /** Like {@link #listLocalColumns}, for the innermost level that has {@code name}. */
  public List<Expression> listInputColumns(String name) {
    List<Expression> columns = listLocalColumns(name);
    return columns.isEmpty() && parent != null && !hasColumn(aliases, name)
        ? parent.listInputColumns(name)
        : columns;
  }

  public int getReferenceCount() {
    return referencedPaths.size();
  }

  /** Returns the paths that no inner scope has resolved, from reference {@code startIndex} on. */
  public List<List<String>> listReferencedPaths(int startIndex) {
    return List.copyOf(referencedPaths.subList(startIndex, referencedPaths.size()));
  }

  public boolean isInPivot() {
    return pivotInputs != null || (parent != null && parent.isInPivot());
  }

  public boolean hasNumericKeys() {
    return relations.stream()
            .flatMap(relation -> relation.columns().get().stream())
            .anyMatch(column -> column.getType().holdsNumericKeys())
        || (parent != null && parent.hasNumericKeys());
  }

  /** Returns the name that DuckDB gives to the next subquery without an alias. */
  public String getNextSubqueryName() {
    String prefix = Relation.UNNAMED_SUBQUERY;
    long count = relations.stream().filter(relation -> relation.name().startsWith(prefix)).count();
    return count == 0 ? prefix : prefix + (count + 1);
  }

  public GroupingSets getGroupingSets() {
    return groupingSets;
  }

  public BranchGuards getBranchGuards() {
    return branchGuards;
  }

  public CallCounts getCallCounts() {
    return callCounts;
  }

  /** Records that USING has converted the column {@code name} of one side to {@code type}. */
  public void setMergedType(String name, SqlType type) {
    mergedTypes.put(Ascii.toLowerCase(name), type);
  }

  Optional<SqlType> findMergedType(String name) {
    return parent != null && listLocalColumns(name).isEmpty()
        ? parent.findMergedType(name)
        : Optional.ofNullable(mergedTypes.get(Ascii.toLowerCase(name)));
  }

  /** Returns whether a star can expand to a hidden column; see {@link ColumnUsage}. */
  public boolean hasHiddenColumns() {
    return relations.stream().anyMatch(Relation::hasHiddenColumns)
        || (parent != null && parent.hasHiddenColumns());
  }

  /** Records a join with USING or NATURAL. */
  public void markMergedColumns() {
    hasMergedColumns = true;
    nullExtendedBeforeMerge.addAll(nullExtendedNames);
  }

  public boolean hasMergedColumns() {
    return hasMergedColumns;
  }

  /** {@code names} is shared with the next pass, which reads what this one adds to it. */
  public void setQualifiedNames(Set<String> names) {
    qualifiedNames = names;
  }

  /**
   * The next pass qualifies the columns that {@code items} have read and that their labels hide.
   */
  public void setSelectList(List<Expression> items) {
    selectList = items;
    referencedPaths.stream()
        .filter(path -> path.size() == 1 && hidesOuterColumn(path.getFirst()))
        .forEach(path -> qualifiedNames.add(Ascii.toLowerCase(path.getFirst())));
    branchGuards.qualifyGroupedColumns(this);
  }

  public void setInHaving(boolean value) {
    isInHaving = value;
  }

  /**
   * Qualifies the input column {@code name} if another value of the select list has that name. It
   * applies to all clauses, since grouped expressions are recognized by their text.
   */
  public void requireQualifier(String name) {
    List<Expression> inputs = listLocalColumns(name);
    if (!inputs.isEmpty()
        && listRedefinitions(name).anyMatch(sql -> !sql.equals(inputs.getFirst().getSql()))) {
      qualifiedNames.add(Ascii.toLowerCase(name));
    }
  }

  /**
   * Returns the SQL of the select items that have the label {@code name}, unless it is that name.
   */
  private Stream<String> listRedefinitions(String name) {
    return selectList.stream()
        .filter(item -> Ascii.equalsIgnoreCase(item.getLabel(), name))
        .map(Expression::getSql)
        .filter(sql -> !Ascii.equalsIgnoreCase(sql, Cursor.quoteName(name)));
  }

  /** Returns the known columns of this level's relations that have {@code name} in any case. */
  public List<Expression> listLocalColumns(String name) {
    return relations.stream()
        .flatMap(relation -> relation.columns().get().stream())
        .filter(column -> !column.equals(OPAQUE_COLUMNS))
        .filter(column -> Ascii.equalsIgnoreCase(column.getLabel(), name))
        .toList();
  }

  /** Returns the input column {@code name} with its relation, if an alias would hide it. */
  private Optional<Expression> findHiddenColumn(String name) {
    List<Expression> inputs = listLocalColumns(name);
    if (inputs.isEmpty()) {
      return parent == null ? Optional.empty() : parent.findHiddenColumn(name);
    }
    if (!hasExactColumn(inputs, name)) {
      if (hasExactColumn(aliases, name)) {
        return Optional.empty();
      }
      if (parent != null && parent.hasExactInput(name)) {
        throw createAmbiguityError("column", name);
      }
    }
    if (isInHaving) {
      requireQualifier(name);
    }
    if (!qualifiedNames.contains(Ascii.toLowerCase(name))) {
      return Optional.empty();
    }
    Expression column = MergedColumns.mergeSides(name, inputs, hasMergedColumns);
    if (inputs.size() > 1) {
      groupingSets.getMergedColumns().addComputedForm(name, column.getSql());
    }
    return Optional.of(column);
  }

  /** Returns the qualified form of {@code name}, if it is a column of several relations. */
  private Optional<Expression> findMergedColumn(String name) {
    List<Expression> inputs = listLocalColumns(name);
    if (inputs.size() <= 1) {
      return inputs.isEmpty() && parent != null ? parent.findMergedColumn(name) : Optional.empty();
    }
    Expression merged = MergedColumns.mergeSides(name, inputs, hasMergedColumns);
    // A side that USING preserves is also the key of GROUP BY, which alone a subquery can read.
    return relations.stream()
        .filter(relation -> !nullExtendedBeforeMerge.contains(relation.name()))
        .filter(relation -> relation.providesPath(List.of(name)))
        .findFirst()
        .flatMap(relation -> findColumn(relation.columns().get(), name))
        .or(() -> Optional.of(merged));
  }

  private boolean hasExactInput(String name) {
    return hasExactColumn(listLocalColumns(name), name)
        || (parent != null && parent.hasExactInput(name));
  }

  public static DialectException createMissingColumnError(List<String> path) {
    return new DialectException(
        "42703", "column \"%s\" does not exist".formatted(String.join(".", path)));
  }

  public static DialectException createAmbiguityError(String kind, String name) {
    return new DialectException(
        "42702",
        "%s reference \"%s\" is ambiguous; names compare without letter case"
            .formatted(kind, name));
  }

  /** Returns a reference to a column. If there is none, only asking for its type fails. */
  public Expression createReference(List<String> path, Context context) {
    context
        .getColumnUsage()
        .addReference(Cursor.quotePath(path.subList(Math.max(0, path.size() - 2), path.size())));
    recordPivotReference(path.getLast());
    recordReference(path);
    Optional<Expression> shadowed = findShadowedColumn(path);
    if (shadowed.isPresent()) {
      return shadowed.get();
    }
    Expression reference = resolvePath(path, context);
    return path.size() > 1
        ? reference
        : MergedColumns.convertReference(this, path.getFirst(), reference);
  }

  /** Returns the outer level that has the column {@code name}, unless this one may have it. */
  Optional<Scope> findOuterOwner(String name) {
    if (parent == null || findLocalColumn(name).isPresent()) {
      return Optional.empty();
    }
    return parent.findOuterOwner(name).or(() -> Optional.of(parent));
  }

  /** Returns whether the innermost relation named {@code table} is a marked one of the dataset. */
  private boolean isMarkedTable(String dataset, String table, Context context) {
    return findRelation(table)
        .filter(relation -> !relation.tablePath().isEmpty())
        .filter(
            relation ->
                relation.hasHiddenColumns()
                    || context.getViewExpander().isExpanded(relation.tablePath()))
        .map(Relation::tablePath)
        .map(path -> path.size() > 1 ? path : context.qualifyName(path))
        .filter(
            path -> path.size() > 1 && Ascii.equalsIgnoreCase(path.get(path.size() - 2), dataset))
        .isPresent();
  }

  private Expression resolvePath(List<String> path, Context context) {
    // An expanded view or a table with a match marker is a subquery, which has no dataset.
    if (path.size() > 2
        && isMarkedTable(path.get(path.size() - 3), path.get(path.size() - 2), context)) {
      return resolvePath(path.subList(path.size() - 2, path.size()), context);
    }
    String name = path.getLast();
    Optional<Expression> functionValue = findFunctionValue(name);
    if (functionValue.isPresent() && path.size() == 1 && findInputColumn(name).isEmpty()) {
      return functionValue.get();
    }
    if (path.size() == 1) {
      Optional<Expression> hidden = findHiddenColumn(name);
      if (hidden.isPresent()) {
        return hidden.get();
      }
      Optional<Expression> input = findInputColumn(name);
      if (input.filter(value -> value.getSql().startsWith("\"")).isPresent()
          && (hidesOuterColumn(name) || (context.isInView() && isOuterColumn(name)))) {
        return findMergedColumn(name).orElse(input.get());
      }
      Optional<Relation> relation = findRelation(name);
      if (input.isEmpty() && relation.isPresent() && findAlias(name).isEmpty()) {
        return RowValues.createReference(
            relation.get(), isNullExtended(relation.get()), context.getColumnUsage());
      }
    }
    Optional<Expression> column =
        path.size() == 1
            ? findValue(name)
            : findRelation(path.get(path.size() - 2))
                .flatMap(relation -> findColumn(relation.columns().get(), name));
    return Expression.of(
            Cursor.quotePath(path),
            () -> column.orElseThrow(() -> createMissingColumnError(path)).getType())
        .withElements(
            column
                .filter(_ -> context.getColumnUsage().tracksScales())
                .filter(_ -> path.size() > 1 || findInputColumn(name).isPresent())
                .map(Expression::getElements)
                .orElse(List.of()))
        .withLabelOf(column.orElse(Expression.NULL))
        .withAlias(name);
  }

  public void addCommonTable(Relation relation) {
    commonTables.put(Ascii.toLowerCase(relation.name()), relation);
  }

  public void removeCommonTable(String name) {
    commonTables.remove(Ascii.toLowerCase(name));
  }

  /** Adds an item of the select list, which DuckDB lets later expressions name. */
  public void addAlias(Expression item) {
    aliases.add(item);
  }

  /** Returns the common table that DuckDB reads for {@code name}, whose case may differ. */
  public Optional<Relation> findCommonTable(String name) {
    return findNamed(name, scope -> scope.commonTables.values());
  }

  public Optional<Relation> findRelation(String name) {
    return findNamed(name, scope -> scope.relations);
  }

  /** Returns the innermost match, and refuses one that hides the exact {@code name}. */
  private Optional<Relation> findNamed(String name, Function<Scope, Collection<Relation>> lister) {
    List<Relation> matches = new ArrayList<>();
    for (Scope scope = this; scope != null; scope = scope.parent) {
      lister.apply(scope).stream()
          .filter(relation -> Ascii.equalsIgnoreCase(relation.name(), name))
          .forEach(matches::add);
    }
    if (Iterables.indexOf(matches, relation -> relation.name().equals(name)) > 0) {
      throw createAmbiguityError("table", name);
    }
    return matches.stream().findFirst();
  }

  /** Returns the column of a FROM item that has {@code name}, at this level or an outer one. */
  public Optional<Expression> findInputColumn(String name) {
    return findLocalColumn(name)
        .or(() -> parent == null ? Optional.empty() : parent.findInputColumn(name));
  }

  /** Returns what an unqualified {@code name} refers to: a column, an alias or a whole row. */
  public Optional<Expression> findValue(String name) {
    return findInputColumn(name)
        .or(() -> findAlias(name))
        .or(() -> findRelation(name).map(relation -> Expression.of("*", relation::getRowType)));
  }

  private Optional<Expression> findAlias(String name) {
    return findColumn(aliases, name)
        .or(() -> findColumn(outputs.get(), name))
        .or(() -> parent == null ? Optional.empty() : parent.findAlias(name));
  }

  private Optional<Expression> findLocalColumn(String name) {
    for (Relation relation : relations) {
      Optional<Expression> column = findColumn(relation.columns().get(), name);
      if (column.isPresent()) {
        return column;
      }
    }
    return Optional.empty();
  }
}
