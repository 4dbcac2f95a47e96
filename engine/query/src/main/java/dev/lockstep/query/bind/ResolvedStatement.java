package dev.lockstep.query.bind;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.executor.rollup.ArchiveDefinition;
import dev.lockstep.executor.rollup.RollupDefinition;
import dev.lockstep.executor.rollup.ViewAggregates;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.ViewSignature;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.bind.ResolvedQuery.Source;
import dev.lockstep.query.sql.name.Scan;
import dev.lockstep.query.sql.template.Arguments;
import dev.lockstep.query.sql.template.SlotAnalysis;
import dev.lockstep.query.sql.template.SlotLevel;
import dev.lockstep.query.sql.template.StatementParser;
import dev.lockstep.query.sql.template.Template;
import dev.lockstep.query.sql.template.Trait;
import dev.lockstep.query.sql.template.Variable;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A statement whose tables and views have been authorized and looked up. This is the only walk over
 * its names, and each execution repeats it, so nothing that is cached depends on rights or
 * policies.
 */
final class ResolvedStatement {
  /**
   * How names are looked up.
   *
   * @param isFollowed whether the node already has the metadata of a table
   * @param isExposed whether an unqualified name is one of the {@link ExposedRelations}
   * @param openViews the views whose analysis has led to this statement
   */
  record Scope(
      QueryContext context,
      RelationResolver resolver,
      Instant now,
      Predicate<TableName> isFollowed,
      Predicate<String> isExposed,
      Deque<TableName> openViews) {}

  /** The value of a variable, as SQL. Only one in an IN list has several, all of one type. */
  record VariableValue(List<String> elements, SlotAnalysis.Use use) {
    SlotLevel getSlotLevel() {
      String sql = elements.getFirst();
      return use.level() == SlotLevel.TYPED_VALUE
              && (sql.startsWith("CAST(") || sql.startsWith("unhex("))
          ? SlotLevel.EXPRESSION
          : use.level();
    }
  }

  /** The templates, table columns and signatures: all that decides the meaning, but the values. */
  final List<Object> shapeKey = new ArrayList<>();

  final List<VariableValue> values = new ArrayList<>();
  final List<AuthorizedTable> tables = new ArrayList<>();

  /** The statement, and then each reference to a view. */
  final List<ResolvedQuery> queries = new ArrayList<>();

  /** The tables and views, with repetitions. */
  final List<TableName> names = new ArrayList<>();

  /**
   * By the index of their table in {@link #tables}, the views that {@link ViewAggregates} plans.
   */
  final Map<Integer, Optional<ViewAggregates.Archive>> archivesByTableIndex = new HashMap<>();

  final ViewExpansion expansion = new ViewExpansion();

  private final Scope scope;
  private final Function<String, StatementParser.Parsed> viewParser;
  private boolean readsCatalog;
  private boolean hasMissingSource;

  ResolvedStatement(
      StatementParser.Parsed parsed,
      List<String> parameters,
      Scope scope,
      Function<String, StatementParser.Parsed> viewParser) {
    this.scope = scope;
    this.viewParser = viewParser;
    var _ = resolveQuery(parsed, parameters, scope.context.defaultDataset());
  }

  ResolvedQuery getRoot() {
    return queries.getFirst();
  }

  /** Returns whether it reads a system table or an exposed relation, which the shape omits. */
  boolean readsCatalog() {
    return readsCatalog;
  }

  boolean hasArchive(ResolvedQuery view) {
    return view.sources.stream()
        .anyMatch(
            source ->
                source instanceof Source.BaseTable(int index)
                    && archivesByTableIndex.getOrDefault(index, Optional.empty()).isPresent());
  }

  boolean hasMissingSource() {
    return hasMissingSource;
  }

  Set<Trait> findTraits() {
    Set<Trait> traits = EnumSet.noneOf(Trait.class);
    queries.forEach(query -> traits.addAll(query.template.traits()));
    if (readsCatalog) {
      traits.add(Trait.NONDETERMINISTIC);
    }
    return traits;
  }

  private ResolvedQuery resolveQuery(
      StatementParser.Parsed parsed, List<String> parameters, @Nullable String defaultDataset) {
    Template template = parsed.template();
    Arguments arguments =
        new Arguments(
            parsed.literals(),
            parameters,
            scope.now,
            defaultDataset,
            scope.context.snapshot()::getBaseVersion);
    arguments.checkParameterCount(template.parameterCount());
    ResolvedQuery query = new ResolvedQuery(queries.size(), parsed, arguments, values.size());
    queries.add(query);
    shapeKey.add(template.slots());
    for (SlotAnalysis.Use use : template.slots().getUses()) {
      List<String> elements = List.of(use.variable().render(arguments));
      if (use.variable().source() == Variable.Source.LITERAL) {
        elements = parsed.elementsByIndex().getOrDefault(use.variable().index(), elements);
      }
      values.add(new VariableValue(elements, use));
    }
    if (template.scans().size() > 1
        && !Iterables.all(
            scope.resolver.listReadableNames(template, defaultDataset), scope.isFollowed::test)) {
      scope.resolver.prefetchTables(template, defaultDataset);
    }
    for (Scan scan : template.scans()) {
      expansion.addRelations(1);
      query.sources.add(
          scan.isUnused() ? resolveUnusedScan(query, scan) : resolveScan(query, scan));
    }
    return query;
  }

  private Source resolveUnusedScan(ResolvedQuery query, Scan scan) {
    List<List<?>> lists = List.of(shapeKey, values, tables, queries);
    List<Integer> sizes = lists.stream().map(List::size).toList();
    try {
      return resolveScan(query, scan);
    } catch (LockstepException e) {
      if (!isInvalidSource(e)) {
        throw e;
      }
      Streams.forEachPair(
          lists.stream(), sizes.stream(), (list, size) -> list.subList(size, list.size()).clear());
      archivesByTableIndex.keySet().removeIf(index -> index >= tables.size());
      hasMissingSource = true;
      Source missing = new Source.Missing();
      shapeKey.add(missing);
      return missing;
    }
  }

  /** Returns whether {@code error} means that a table or view is absent or does not bind. */
  static boolean isInvalidSource(LockstepException error) {
    return error.getCode() == ErrorCode.INVALID_SQL || error.getCode() == ErrorCode.TABLE_NOT_FOUND;
  }

  private Source resolveScan(ResolvedQuery query, Scan scan) {
    if (scan.dataset() == null && query.index == 0 && scope.isExposed.test(scan.name())) {
      readsCatalog = true;
      return new Source.Exposed();
    }
    TableName name = RelationResolver.qualifyName(scan, query.arguments.defaultDataset());
    if (scan.subject() != Scan.Subject.ROWS || InformationSchema.contains(name)) {
      readsCatalog = true;
      return new Source.Catalog(name);
    }
    names.add(name);
    return switch (scope.resolver.getRelation(name)) {
      case AuthorizedTable table -> {
        tables.add(table);
        shapeKey.add(table.table().getSchema().declaredColumns());
        yield new Source.BaseTable(tables.size() - 1);
      }
      case AuthorizedRelation.View view -> resolveView(name, view);
    };
  }

  private Source resolveView(TableName name, AuthorizedRelation.View view) {
    ViewExpansion.checkNesting(scope.openViews, name);
    expansion.addCharacters(view.sql().length());
    scope.openViews.push(name);
    try {
      int previousCount = expansion.getRelationCount();
      int tableIndex = tables.size();
      ResolvedQuery query = resolveQuery(viewParser.apply(view.sql()), List.of(), name.dataset());
      if (tables.size() == tableIndex + 1) {
        ScanBinder.findRollup(tables.getLast().table(), name)
            .filter(rollup -> rollup.hasArchive() || RollupDefinition.decode(rollup).hasSketch())
            .ifPresent(rollup -> addViewAggregate(view, rollup));
      }
      if (view.signature() != null) {
        addSignature(view.signature(), query.template, name.dataset());
      }
      return new Source.View(
          name, view.signature(), query, 1 + expansion.getRelationCount() - previousCount);
    } catch (LockstepException e) {
      throw scope.resolver.translateViewError(name, e);
    } finally {
      scope.openViews.pop();
    }
  }

  /** Marks the last table as that of {@code rollup}, and appends its archive to the tables. */
  private void addViewAggregate(AuthorizedRelation.View view, Rollup rollup) {
    int tableIndex = tables.size() - 1;
    Optional<ViewAggregates.Archive> archive = Optional.empty();
    if (rollup.hasArchive()) {
      tables.add(scope.resolver.authorizeArchive(tables.getLast(), rollup));
      archive =
          Optional.of(
              new ViewAggregates.Archive(
                  tableIndex + 1,
                  tables.getLast().table().getSchema().columns(),
                  ArchiveDefinition.of(rollup).groups()));
      // The view's literals decide which columns of the archive its plan reads.
      shapeKey.add(view.sql());
    }
    archivesByTableIndex.put(tableIndex, archive);
    shapeKey.add(List.of(tableIndex, rollup.archiveDefinition()));
  }

  /** A signature is checked once for each shape, which has no table names. */
  private void addSignature(ViewSignature signature, Template view, String dataset) {
    List<Object> key = new ArrayList<>();
    key.add(signature.hasFixedTypes());
    for (Scan scan : view.scans()) {
      key.add(
          signature
              .findSource(RelationResolver.qualifyName(scan, dataset))
              .map(
                  source ->
                      List.of(
                          source.usage(),
                          source.columns(),
                          ViewColumns.countKeptColumns(source, scope.resolver))));
    }
    shapeKey.add(key);
  }

  /** Returns the first element of each of {@link #values}, as the analysis has respelled it. */
  List<String> listCurrentValues() {
    return queries.stream()
        .flatMap(
            query ->
                query.parsed.template().slots().getUses().stream()
                    .map(use -> use.variable().render(query.arguments)))
        .toList();
  }

  /** Returns the columns that the statement may read from each of {@link #tables}. */
  List<BoundScan> listScans() {
    BoundScan[] scans = new BoundScan[tables.size()];
    for (ResolvedQuery query : queries) {
      for (int index = 0; index < query.sources.size(); index++) {
        if (query.sources.get(index) instanceof Source.BaseTable(int tableIndex)) {
          AuthorizedTable table = tables.get(tableIndex);
          List<Column> columns =
              query.template.scans().get(index).selectColumns(table.table().getSchema());
          scans[tableIndex] = new BoundScan(table, columns, Filter.all());
        }
      }
    }
    for (Optional<ViewAggregates.Archive> archive : archivesByTableIndex.values()) {
      archive.ifPresent(
          found ->
              scans[found.tableIndex()] =
                  new BoundScan(tables.get(found.tableIndex()), found.columns(), Filter.all()));
    }
    return List.of(scans);
  }

  /**
   * Returns the templates as one {@link MarkedSql}, without any later rewrite.
   *
   * @param valueTexts returns the SQL for each index of {@link #values}
   */
  String render(IntFunction<String> valueTexts) {
    HoistedViews hoisted = new HoistedViews();
    return hoisted.prependTo(renderQuery(getRoot(), valueTexts, hoisted));
  }

  private static String renderQuery(
      ResolvedQuery query, IntFunction<String> valueTexts, HoistedViews hoisted) {
    Map<Variable, Integer> valueIndexes = query.indexVariables();
    return query
        .template
        .body()
        .render(
            query.arguments,
            scanIndex ->
                switch (query.sources.get(scanIndex)) {
                  case Source.BaseTable(int index) -> MarkedSql.markTable(index);
                  case Source.View view ->
                      hoisted.placeView(
                          view.query(), "(" + renderQuery(view.query(), valueTexts, hoisted) + ")");
                  case Source.Catalog _, Source.Exposed _, Source.Missing _ ->
                      MarkedSql.NO_RELATION;
                },
            variable -> valueTexts.apply(requireNonNull(valueIndexes.get(variable))));
  }
}
