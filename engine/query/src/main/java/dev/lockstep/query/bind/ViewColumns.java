package dev.lockstep.query.bind;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.ErrorTranslator;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.ViewSignature;
import dev.lockstep.format.schema.ViewSignature.Field;
import dev.lockstep.format.schema.ViewSignature.Source;
import dev.lockstep.format.schema.ViewSignature.Usage;
import dev.lockstep.query.sql.name.Scan;
import dev.lockstep.query.sql.syntax.StarPositions;
import dev.lockstep.query.sql.template.StatementParser;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.sql.json.JsonFunction;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Records the columns of a view's sources in its signature, and compares them with it later. */
final class ViewColumns {
  /** With its source's index, makes a column's name one that no text or other source has. */
  private static final String MASK = ErrorTranslator.INTERNAL_PREFIX + "masked";

  private static final String JSON_STRING = "\"(?:[^\"\\\\]++|\\\\.)*+\"";

  /** A table function names an input after the text of its subquery, which has the stubs. */
  private static final Pattern SPELLING =
      Pattern.compile(
          "%s\\d+|\"query_location(_length)?\":\\d+,?|\"input_table_names\":\\[(?:%s,?)*+]"
              .formatted(MASK, JSON_STRING));

  /** DuckDB appends this to each later column of one name. */
  private static final Pattern DUPLICATE_SUFFIX = Pattern.compile("(_\\d+)++$");

  private static final Pattern COLUMN_NAMES =
      Pattern.compile("\"alias\":%1$s|\"bound_columns\":\\[(?:%1$s,?)*+]".formatted(JSON_STRING));

  /** The PostgreSQL translator spells each field in the JSON of a row this way. */
  private static final Pattern ROW_KEY =
      Pattern.compile(JsonFunction.QUOTE.getSqlName() + "\\('((?:[^']++|'')*+)'\\) \\|\\| ':'");

  /** A source, and the columns that it has gained or lost and that the view may notice. */
  private record Difference(Source source, List<Field> current, Set<Field> changed) {
    /** Returns an empty relation with the columns of both times, but names only for one time. */
    String renderStub(boolean isOriginal, Function<Field, String> masker) {
      List<Field> all = new ArrayList<>(new LinkedHashSet<>(current));
      // The first of two columns with one name wins, so a lost column keeps its original position.
      int index = all.size();
      for (Field field : source.columns().reversed()) {
        if (all.contains(field)) {
          index = all.indexOf(field);
        } else if (changed.contains(field)) {
          all.add(isRetyped(field) ? all.size() : index, field);
        }
      }
      return renderRelation(
          all.stream()
              .map(
                  field ->
                      !changed.contains(field) || current.contains(field) != isOriginal
                          ? field
                          : new Field(field.name() + masker.apply(field), field.type()))
              .toList());
    }

    boolean isRetyped(Field field) {
      return changed.stream().filter(other -> other.name().equals(field.name())).count() > 1;
    }
  }

  private final Execution execution;
  private final TableName view;
  private final StatementParser.Parsed parsed;
  private final Function<TableName, Optional<List<ResultColumn>>> sourceDescriber;
  private final RelationResolver resolver;
  private final List<Token> tokens;
  private final Set<String> identifiers;
  private final Supplier<Boolean> hasJoin;

  /** {@code sourceDescriber} returns the current columns of a table or view, if it has any. */
  ViewColumns(
      Execution execution,
      TableName view,
      StatementParser.Parsed parsed,
      RelationResolver resolver,
      Function<TableName, Optional<List<ResultColumn>>> sourceDescriber) {
    this.execution = execution;
    this.view = view;
    this.parsed = parsed;
    this.resolver = resolver;
    this.sourceDescriber = sourceDescriber;
    this.hasJoin = Suppliers.memoize(() -> StarPositions.hasJoin(execution, parsed.sql()));
    this.tokens = Lexer.tokenize(parsed.sql());
    this.identifiers =
        tokens.stream()
            .filter(Token::isIdentifier)
            .map(token -> Identifiers.normalize(token.getUnquotedText()))
            .collect(toSet());
  }

  ViewSignature createSignature(boolean hasFixedTypes) {
    Map<TableName, Boolean> readsWholeRow = new LinkedHashMap<>();
    for (Scan scan : parsed.template().scans()) {
      TableName name = RelationResolver.qualifyName(scan, view.dataset());
      if (scan.subject() == Scan.Subject.ROWS && !InformationSchema.contains(name)) {
        readsWholeRow.merge(name, scan.columnNames() == null, Boolean::logicalOr);
      }
    }
    Usage starUsage =
        readsWholeRow.containsValue(true)
            ? StarPositions.findUsage(execution, parsed.sql())
            : Usage.STAR;
    List<Source> sources = new ArrayList<>();
    readsWholeRow.forEach(
        (name, isWhole) -> {
          Usage usage = isWhole ? starUsage : Usage.NAMES;
          findColumns(name, usage)
              .ifPresent(columns -> sources.add(createSource(name, columns, usage)));
        });
    return new ViewSignature(sources, hasFixedTypes);
  }

  private Source createSource(TableName name, List<Field> columns, Usage usage) {
    return resolver
        .findTable(name)
        .filter(_ -> usage == Usage.LEADING_POSITIONS || usage == Usage.ALL_POSITIONS)
        .map(AuthorizedTable::table)
        .map(
            table ->
                new Source(
                    name,
                    columns,
                    usage,
                    table.getId(),
                    Lists.transform(table.getSchema().declaredColumns(), Column::id)))
        .orElse(new Source(name, columns, usage, 0, List.of()));
  }

  /** Returns how many leading columns of {@code source} are still there, under any name. */
  static int countKeptColumns(Source source, RelationResolver resolver) {
    if (source.columnIds().isEmpty()) {
      return 0;
    }
    List<Column> columns =
        resolver
            .findTable(source.name())
            .map(AuthorizedTable::table)
            .filter(table -> table.getId() == source.tableId())
            .map(table -> table.getSchema().declaredColumns())
            .orElse(List.of());
    return (int)
        IntStream.range(0, Math.min(columns.size(), source.columnIds().size()))
            .takeWhile(index -> columns.get(index).id() == source.columnIds().get(index))
            .count();
  }

  private Optional<List<Field>> findColumns(TableName source, Usage usage) {
    return sourceDescriber
        .apply(source)
        .map(
            columns ->
                columns.stream()
                    .map(column -> new Field(Identifiers.normalize(column.name()), column.type()))
                    .filter(field -> usage != Usage.NAMES || identifiers.contains(field.name()))
                    .toList());
  }

  /**
   * Throws {@code INVALID_SQL} unless the view means what it did for the columns of {@code
   * signature}.
   *
   * @param renderer returns the view's query, given substitutes for some of its sources
   */
  void checkSignature(ViewSignature signature, Function<Map<TableName, String>, String> renderer) {
    List<Difference> differences = new ArrayList<>();
    Map<TableName, List<Field>> renamedSources = new LinkedHashMap<>();
    Map<TableName, List<Field>> restoredSources = new LinkedHashMap<>();
    for (Source source : signature.sources()) {
      List<Field> current = findColumns(source.name(), source.usage()).orElse(source.columns());
      List<Field> restored = restoreNames(source, current);
      if (!restored.equals(current)) {
        renamedSources.put(source.name(), current);
        restoredSources.put(source.name(), restored);
      }
      if (!restored.equals(source.columns())) {
        differences.add(compareSource(signature, source, restored));
      }
    }
    checkRenames(renderer, renamedSources, restoredSources);
    differences.removeIf(difference -> difference.changed().isEmpty());
    if (differences.isEmpty()) {
      return;
    }
    // A name in the text can belong to another table, so only DuckDB's binder can tell its effect.
    Function<Boolean, Map<TableName, String>> separateStubs =
        isOriginal ->
            renderStubs(restoredSources, differences, isOriginal, (index, _) -> MASK + index);
    if (!(hasEqualPlans(renderer, separateStubs)
            || ignoresSharedNames(renderer, restoredSources, differences))
        || differences.stream().anyMatch(difference -> changesKeyword(difference.changed()))
        || differences.stream().anyMatch(this::mayJoinItselfNaturally)) {
      throw createError(
          differences.stream()
              .map(
                  difference ->
                      "%s has gained, lost or retyped the columns %s"
                          .formatted(difference.source().name(), listNames(difference.changed())))
              .collect(joining(", and ")));
    }
  }

  private boolean hasEqualPlans(
      Function<Map<TableName, String>, String> renderer,
      Function<Boolean, Map<TableName, String>> stubs) {
    Optional<String> originalPlan = createPlan(renderer, stubs.apply(true));
    return originalPlan.isPresent()
        && originalPlan.equals(createPlan(renderer, stubs.apply(false)));
  }

  /**
   * Columns of one name merge in {@code UNION BY NAME}, and get a suffix above a join. Returns
   * whether the plans differ only in that, and neither the text nor the result has such a suffix.
   */
  private boolean ignoresSharedNames(
      Function<Map<TableName, String>, String> renderer,
      Map<TableName, List<Field>> restoredSources,
      List<Difference> differences) {
    if (StarPositions.mayReadUnwrittenNames(execution, parsed.sql())) {
      return false;
    }
    Set<String> writtenNames =
        IntStream.range(0, tokens.size())
            .filter(index -> tokens.get(index).isIdentifier() && !isByNameKeyword(index))
            .mapToObj(index -> removeSuffix(tokens.get(index).getUnquotedText()))
            .collect(toSet());
    BiFunction<Integer, Field, String> masker =
        (index, field) ->
            writtenNames.contains(removeSuffix(field.name()))
                    || differences.get(index).isRetyped(field)
                ? MASK + 0
                : "";
    Function<Boolean, Map<TableName, String>> stubs =
        isOriginal -> renderStubs(restoredSources, differences, isOriginal, masker);
    if (!hasEqualPlans(renderer, stubs)) {
      return false;
    }
    List<String> resultNames =
        execution.describeColumns("FROM (" + renderer.apply(stubs.apply(false)) + ")").stream()
            .map(column -> removeSuffix(SPELLING.matcher(column.name()).replaceAll("")))
            .toList();
    return differences.stream()
        .flatMap(difference -> difference.changed().stream())
        .allMatch(field -> Collections.frequency(resultNames, removeSuffix(field.name())) <= 1);
  }

  private boolean isByNameKeyword(int index) {
    return index >= 2
        && tokens.get(index - 1).matches("BY")
        && Stream.of("UNION", "ALL", "DISTINCT").anyMatch(tokens.get(index - 2)::matches);
  }

  private static String removeSuffix(String name) {
    return DUPLICATE_SUFFIX.matcher(Identifiers.normalize(name)).replaceFirst("");
  }

  /** Returns {@code current} with the original name of each column that has kept its position. */
  private List<Field> restoreNames(Source source, List<Field> current) {
    int keptCount = countKeptColumns(source, resolver);
    return IntStream.range(0, current.size())
        .mapToObj(
            index ->
                index < keptCount
                    ? new Field(source.columns().get(index).name(), current.get(index).type())
                    : current.get(index))
        .toList();
  }

  /** A plan refers to columns by position, so it stays the same unless a name mattered. */
  private void checkRenames(
      Function<Map<TableName, String>, String> renderer,
      Map<TableName, List<Field>> current,
      Map<TableName, List<Field>> restored) {
    if (current.isEmpty()) {
      return;
    }
    Function<Map<TableName, List<Field>>, Optional<String>> planner =
        sources ->
            createPlan(renderer, Maps.transformValues(sources, ViewColumns::renderRelation))
                .map(plan -> COLUMN_NAMES.matcher(plan).replaceAll(""));
    Optional<String> originalPlan = planner.apply(restored);
    if (originalPlan.isEmpty()
        || !originalPlan.equals(planner.apply(current))
        // A new column with the old name of a renamed one is a key in both plans.
        || (identifiers.contains("natural")
            && restored.values().stream().anyMatch(ViewColumns::repeatsName))
        || current.keySet().stream()
            .anyMatch(
                name ->
                    changesKeyword(
                        Sets.symmetricDifference(
                            Set.copyOf(requireNonNull(current.get(name))),
                            Set.copyOf(requireNonNull(restored.get(name))))))) {
      throw createError(
          "it selects columns of %s by name, and some have other names"
              .formatted(current.keySet()));
    }
  }

  private static boolean repeatsName(List<Field> columns) {
    return columns.stream().map(Field::name).distinct().count() < columns.size();
  }

  private static String renderRelation(List<Field> columns) {
    return columns.stream()
        .map(field -> ExposedRelations.renderNull(new ResultColumn(field.name(), field.type())))
        .collect(joining(", ", "(SELECT ", ")"));
  }

  private Difference compareSource(ViewSignature signature, Source source, List<Field> current) {
    List<String> oldNames = Lists.transform(source.columns(), Field::name);
    List<String> newNames = Lists.transform(current, Field::name);
    int commonCount = Math.min(oldNames.size(), newNames.size());
    int comparedCount =
        switch (source.usage()) {
          case NAMES, STAR -> 0;
          case LEADING_POSITIONS -> commonCount;
          case ALL_POSITIONS ->
              StarPositions.countUsedPositions(execution, parsed.sql()) <= commonCount
                  ? commonCount
                  : Math.max(oldNames.size(), newNames.size());
        };
    IntPredicate isSameColumn =
        index -> index < commonCount && oldNames.get(index).equals(newNames.get(index));
    if (!IntStream.range(0, comparedCount).allMatch(isSameColumn)) {
      throw createError(
          "it reads the columns of %s by position, and those have changed"
              .formatted(source.name()));
    }
    if (signature.hasFixedTypes()
        && source.usage() != Usage.NAMES
        && !oldNames.equals(newNames)
        && Collections.indexOfSubList(listRowKeys(), oldNames) >= 0) {
      throw createError(
          "it converts the whole row of %s to JSON, and its columns have changed"
              .formatted(source.name()));
    }
    Set<String> replacedNames =
        Sets.symmetricDifference(Set.copyOf(oldNames), Set.copyOf(newNames));
    Set<Field> changed = new LinkedHashSet<>();
    for (Field field :
        Sets.symmetricDifference(
            new LinkedHashSet<>(source.columns()), new LinkedHashSet<>(current))) {
      if (replacedNames.contains(field.name())
          ? mayCollide(field.name())
          : signature.hasFixedTypes()) {
        changed.add(field);
      }
    }
    return new Difference(source, current, changed);
  }

  private List<String> listRowKeys() {
    return ROW_KEY
        .matcher(parsed.sql())
        .results()
        .map(key -> Identifiers.normalize(requireNonNull(key.group(1)).replace("''", "'")))
        .toList();
  }

  /**
   * Returns whether a column {@code name} can hide something else. A join or {@code unnest} also
   * brings columns that the signature lacks: those of functions, and those that came later.
   */
  private boolean mayCollide(String name) {
    return identifiers.contains(name) || identifiers.contains("unnest") || hasJoin.get();
  }

  /** Both operands then have the same masked columns. A CTE can repeat a single scan. */
  private boolean mayJoinItselfNaturally(Difference difference) {
    TableName name = difference.source().name();
    long scanCount =
        parsed.template().scans().stream()
            .filter(scan -> RelationResolver.qualifyName(scan, view.dataset()).equals(name))
            .count();
    return identifiers.contains("natural") && (scanCount > 1 || identifiers.contains("with"));
  }

  /** A column takes precedence over a session keyword, which the template has already replaced. */
  private boolean changesKeyword(Set<Field> changed) {
    return listNames(changed).stream().anyMatch(parsed.template().keywords().names()::contains);
  }

  private static List<String> listNames(Set<Field> fields) {
    return fields.stream().map(Field::name).distinct().toList();
  }

  private static Map<TableName, String> renderStubs(
      Map<TableName, List<Field>> restoredSources,
      List<Difference> differences,
      boolean isOriginal,
      BiFunction<Integer, Field, String> masker) {
    Map<TableName, String> stubs = new LinkedHashMap<>();
    for (Difference each : differences) {
      int index = stubs.size();
      stubs.put(
          each.source().name(), each.renderStub(isOriginal, field -> masker.apply(index, field)));
    }
    restoredSources.forEach((name, columns) -> stubs.putIfAbsent(name, renderRelation(columns)));
    return stubs;
  }

  /** Returns empty if the query does not bind. */
  private Optional<String> createPlan(
      Function<Map<TableName, String>, String> renderer, Map<TableName, String> stubs) {
    String query = SqlLiterals.quote("FROM (" + renderer.apply(stubs) + ")");
    String plan =
        String.valueOf(
            execution
                .queryAll(
                    "SELECT json_serialize_plan(%s, optimize := false) AS plan".formatted(query))
                .getScalar());
    return Optional.of(SPELLING.matcher(plan).replaceAll(""))
        .filter(_ -> plan.startsWith("{\"error\":false"));
  }

  private LockstepException createError(String reason) {
    return new LockstepException(
        ErrorCode.INVALID_SQL,
        "view %s has lost its meaning since its creation, and must be created again: %s"
            .formatted(view, reason));
  }
}
