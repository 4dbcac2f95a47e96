package dev.lockstep.query.bind;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.bind.ResolvedQuery.Source;
import dev.lockstep.query.rewrite.QueryDraft;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.rewrite.RewriteContext;
import dev.lockstep.query.rewrite.Rewrites;
import dev.lockstep.query.rewrite.StatementDraft;
import dev.lockstep.query.rewrite.cast.JsonNumbers;
import dev.lockstep.query.sql.filter.FilterBinder.Restriction;
import dev.lockstep.query.sql.name.Scan;
import dev.lockstep.query.sql.name.ShortName;
import dev.lockstep.query.sql.template.Fragment;
import dev.lockstep.query.sql.template.SessionKeywords;
import dev.lockstep.query.sql.template.Template;
import dev.lockstep.query.sql.template.Variable;
import dev.lockstep.sql.ResultColumn;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** Checks one resolved statement and its views with DuckDB, and applies its {@link Rewrites}. */
final class StatementAnalyzer {
  /**
   * A source as its reader sees it.
   *
   * @param sql the FROM item, as {@link MarkedSql}
   * @param hoisted the views that must precede a statement with that item
   * @param relationCount the item, and each copy of a table or view inside it
   */
  private record FromItem(
      String sql, HoistedViews hoisted, Supplier<List<ResultColumn>> columns, int relationCount) {
    FromItem(String sql, Supplier<List<ResultColumn>> columns) {
      this(sql, new HoistedViews(), columns, 1);
    }
  }

  /** A rewritten query, and the items for the scans of its template. */
  private record BoundQuery(String sql, HoistedViews hoisted, List<FromItem> items) {}

  private record CatalogSource(String sql, Supplier<List<ResultColumn>> columns) {}

  private final StatementBinder binder;
  private final ResolvedStatement statement;
  private final Execution execution;
  private final RewriteContext context;
  private final List<CatalogSource> catalogSources = new ArrayList<>();
  private final Map<Integer, List<ResultColumn>> viewColumns = new HashMap<>();
  private final Map<TableName, List<ResultColumn>> checkedViews = new HashMap<>();
  private List<BoundScan> scans;
  private ViewExpansion expansion;
  private Consumer<QueryDraft> preparation = _ -> {};

  StatementAnalyzer(StatementBinder binder, ResolvedStatement statement) {
    this.binder = binder;
    this.statement = statement;
    this.execution = binder.getExecution();
    this.context = new RewriteContext(execution, this::renderStubs);
    this.scans = statement.listScans();
    this.expansion = binder.reserveExpansion(statement);
  }

  AnalyzedStatement analyzeStatement(OpenValues values) {
    StatementDraft draft = new StatementDraft(context, this::bindQueries);
    boolean needsCasts = false;
    for (Rewrite rewrite : Rewrites.ALL) {
      String previousSql = draft.getSql();
      rewrite.rewriteStatement(draft);
      needsCasts |= rewrite.isNeededByJava() && !draft.getSql().equals(previousSql);
    }
    if (draft.getPlans().isEmpty()) {
      // With other values, the statement may bind and need a rewrite.
      context.limitReuse(RewriteContext.Reuse.EQUAL_VALUES);
    }
    if (!AnalysisCache.canCache(statement, values)) {
      context.limitReuse(RewriteContext.Reuse.NONE);
    }
    OpenValues.Generalization result =
        context.getReuse() == RewriteContext.Reuse.EQUAL_CLASSES
            ? values.generalize(statement, draft.getSql())
            : values.pinAll(draft.getSql());
    return new AnalyzedStatement(
        result.sql(),
        catalogSources.stream().map(CatalogSource::sql).toList(),
        Map.copyOf(viewColumns),
        findRequirements(needsCasts),
        context.getReuse() == RewriteContext.Reuse.NONE ? null : result.conditions(),
        new AtomicReference<>());
  }

  private AnalyzedStatement.PlanRequirements findRequirements(boolean needsCasts) {
    List<String> current = statement.listCurrentValues();
    Set<Integer> jsonNumberIndexes = new HashSet<>();
    boolean narrowsParameters = false;
    for (int index = 0; index < current.size(); index++) {
      String original = statement.values.get(index).elements().getFirst();
      if (current.get(index).equals(JsonNumbers.castToDouble(original))) {
        jsonNumberIndexes.add(index);
      } else {
        narrowsParameters |= !current.get(index).equals(original);
      }
    }
    return new AnalyzedStatement.PlanRequirements(
        context.findFallbackReason().orElse(null),
        needsCasts,
        narrowsParameters,
        Set.copyOf(jsonNumberIndexes));
  }

  /** Returns the columns of the only source, with the types that plain DuckDB gives them. */
  List<ResultColumn> describeSource() {
    return bindSource(statement.getRoot(), 0, Restriction.NONE).columns.get();
  }

  private String bindQueries(Consumer<QueryDraft> newPreparation) {
    preparation = newPreparation;
    expansion = binder.reserveExpansion(statement);
    BoundQuery root = bindQuery(statement.getRoot(), Restriction.NONE);
    return root.hoisted.prependTo(root.sql);
  }

  /** {@code inherited} only spares system tables the rows that the statement does not need. */
  private BoundQuery bindQuery(ResolvedQuery query, Restriction inherited) {
    List<FromItem> items = new ArrayList<>();
    HoistedViews hoisted = new HoistedViews();
    for (int index = 0; index < query.sources.size(); index++) {
      items.add(bindOptionalSource(query, index, inherited));
      hoisted.addAll(items.getLast().hoisted);
    }
    quoteShadowedKeywords(query, items);
    Streams.forEachPair(
        query.template.scans().stream(),
        items.stream(),
        (scan, item) -> {
          if (!scan.isUnused()) {
            scan.checkShadowing(item.columns);
          }
        });
    IntFunction<String> itemTexts = index -> items.get(index).sql;
    Fragment resolved = resolveShortNames(query, itemTexts, hoisted);
    QueryDraft draft =
        new QueryDraft(
            context,
            query.template,
            resolved,
            query.arguments,
            (body, arguments) -> hoisted.prependTo(body.render(arguments, itemTexts)));
    preparation.accept(draft);
    query.template.rewrites().forEach(rewrite -> rewrite.rewriteQuery(draft));
    query.arguments = draft.getArguments();
    if (!draft.getBody().equals(resolved)) {
      reserveRepeatedSources(query, draft.getBody(), items);
    }
    return new BoundQuery(draft.getBody().render(query.arguments, itemTexts), hoisted, items);
  }

  private Fragment resolveShortNames(
      ResolvedQuery query, IntFunction<String> itemTexts, HoistedViews hoisted) {
    // At a parameter without a value, DuckDB would stop binding and report no error.
    Function<Variable, String> valueTexts =
        variable ->
            variable.render(query.arguments).startsWith("$")
                ? "NULL"
                : variable.render(query.arguments);
    Fragment resolved =
        ShortName.resolveNames(
            query.template.body(),
            body ->
                context
                    .findError(
                        hoisted.prependTo(body.render(query.arguments, itemTexts, valueTexts)))
                    .isEmpty());
    if (!resolved.equals(query.template.body())) {
      context.requireDuckDb("whole row of a renamed table");
    }
    return resolved;
  }

  /** Leaves a session keyword to DuckDB if it is also the name of a column. */
  private void quoteShadowedKeywords(ResolvedQuery query, List<FromItem> items) {
    SessionKeywords keywords = query.parsed.template().keywords();
    if (keywords.names().isEmpty()) {
      return;
    }
    Set<String> shadowed = new HashSet<>(keywords.aliased());
    for (FromItem item : items) {
      item.columns.get().forEach(column -> shadowed.add(Identifiers.normalize(column.name())));
    }
    shadowed.retainAll(keywords.names());
    if (!shadowed.isEmpty()) {
      context.limitReuse(RewriteContext.Reuse.NONE);
      context.requireDuckDb("column named like a session keyword");
      query.template =
          binder.parseView(SessionKeywords.quoteAll(query.parsed.sql(), shadowed)).template();
      scans = statement.listScans();
    }
  }

  /** A rewrite may repeat a subquery, which nested views would multiply at each level. */
  private void reserveRepeatedSources(ResolvedQuery query, Fragment body, List<FromItem> items) {
    Set<Integer> seenIndexes = new HashSet<>();
    var _ =
        body.render(
            query.arguments,
            index -> {
              if (!seenIndexes.add(index)) {
                expansion.addRelations(items.get(index).relationCount);
                expansion.addCharacters(renderStubs(items.get(index).sql).length());
              }
              return "";
            });
    binder.reserveHeap(expansion);
  }

  private FromItem bindOptionalSource(ResolvedQuery query, int index, Restriction inherited) {
    try {
      return bindSource(query, index, inherited);
    } catch (LockstepException e) {
      if (!query.template.scans().get(index).isUnused() || !ResolvedStatement.isInvalidSource(e)) {
        throw e;
      }
      return createMissingItem();
    }
  }

  private static FromItem createMissingItem() {
    return new FromItem(MarkedSql.NO_RELATION, List::of);
  }

  private FromItem bindSource(ResolvedQuery query, int index, Restriction inherited) {
    Scan scan = query.template.scans().get(index);
    // The condition takes each keyword for a session value, which only the columns can confirm.
    Restriction restriction =
        query.parsed.template().keywords().names().isEmpty()
            ? binder.getFilters().bind(scan.condition(), query.arguments, inherited)
            : Restriction.NONE;
    return switch (query.sources.get(index)) {
      case Source.BaseTable(int tableIndex) ->
          new FromItem(
              MarkedSql.markTable(tableIndex),
              () -> ResultColumn.listColumns(statement.tables.get(tableIndex).table().getSchema()));
      case Source.View view -> bindView(view, restriction);
      case Source.Catalog(TableName name) -> {
        SystemTable table = binder.readSystemTable(scan, name, restriction);
        yield addCatalogSource(table.render(execution), table::listResultColumns);
      }
      case Source.Exposed _ ->
          addCatalogSource(
              ExposedRelations.renderName(scan.name()),
              Suppliers.memoize(() -> ExposedRelations.describeColumns(execution, scan.name())));
      case Source.Missing _ -> createMissingItem();
    };
  }

  private FromItem addCatalogSource(String sql, Supplier<List<ResultColumn>> columns) {
    catalogSources.add(new CatalogSource(sql, columns));
    return new FromItem(MarkedSql.markCatalogSource(catalogSources.size() - 1), columns);
  }

  private FromItem bindView(Source.View view, Restriction restriction) {
    ResolvedStatement.Scope scope = binder.getScope();
    scope.openViews().push(view.name());
    try {
      int previousCount = expansion.getRelationCount();
      BoundQuery bound = bindQuery(view.query(), restriction);
      int copyCount = expansion.getRelationCount() - previousCount;
      String subquery = "(" + bound.sql + ")";
      // Inside a statement, a column that the view's table has lost could bind to another table.
      List<ResultColumn> columns =
          binder.describeSubquery(renderStubs(bound.hoisted.prependTo("FROM " + subquery)));
      if (view.signature() != null && !checkedViews.containsKey(view.name())) {
        new ViewColumns(
                execution, view.name(), view.query().parsed, scope.resolver(), this::findColumns)
            .checkSignature(view.signature(), stubs -> renderWithSubstitutes(view, bound, stubs));
      }
      checkedViews.put(view.name(), columns);
      viewColumns.put(view.query().index, columns);
      if (statement.hasArchive(view.query())) {
        return new FromItem(MarkedSql.markArchivedView(view.query().index), () -> columns);
      }
      HoistedViews hoisted = new HoistedViews();
      hoisted.addAll(bound.hoisted);
      String sql =
          hoisted.placeView(view.query(), MarkedSql.markView(view.query().index, subquery));
      return new FromItem(sql, hoisted, () -> columns, view.relationCount() + copyCount);
    } catch (LockstepException e) {
      throw scope.resolver().translateViewError(view.name(), e);
    } finally {
      scope.openViews().pop();
    }
  }

  /** Returns the columns of a table, or of a view that has been bound. */
  private Optional<List<ResultColumn>> findColumns(TableName name) {
    return binder
        .getScope()
        .resolver()
        .findTable(name)
        .map(source -> ResultColumn.listColumns(source.table().getSchema()))
        .or(() -> Optional.ofNullable(checkedViews.get(name)));
  }

  /** Renders the template of {@code view}, with {@code substitutes} for some of its sources. */
  private String renderWithSubstitutes(
      Source.View view, BoundQuery bound, Map<TableName, String> substitutes) {
    Template template = view.query().template;
    String sql =
        template
            .body()
            .render(
                view.query().arguments,
                index ->
                    substitutes.getOrDefault(
                        RelationResolver.qualifyName(
                            template.scans().get(index), view.name().dataset()),
                        bound.items.get(index).sql));
    return renderStubs(bound.hoisted.prependTo(sql));
  }

  private String renderStubs(String sql) {
    return MarkedSql.render(
        sql,
        new MarkedSql.Substitutes() {
          @Override
          public String renderTable(int tableIndex) {
            return scans.get(tableIndex).renderEmpty();
          }

          @Override
          public String renderArchivedView(int queryIndex) {
            return ExposedRelations.renderStub(requireNonNull(viewColumns.get(queryIndex)));
          }

          @Override
          public String renderCatalogSource(int sourceIndex) {
            return ExposedRelations.renderStub(catalogSources.get(sourceIndex).columns.get());
          }
        });
  }
}
