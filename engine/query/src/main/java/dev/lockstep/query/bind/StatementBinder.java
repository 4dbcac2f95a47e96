package dev.lockstep.query.bind;

import com.google.common.base.Suppliers;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.ViewSignature;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryLogRows;
import dev.lockstep.query.rewrite.ValueRewriter;
import dev.lockstep.query.rewrite.cast.HexLiterals;
import dev.lockstep.query.rewrite.cast.IntegerParameters;
import dev.lockstep.query.rewrite.cast.JsonComparisons;
import dev.lockstep.query.rewrite.cast.JsonNumbers;
import dev.lockstep.query.rewrite.cast.OffsetLiterals;
import dev.lockstep.query.rewrite.defect.CorrelatedJoins;
import dev.lockstep.query.rewrite.defect.CorrelatedSubqueries;
import dev.lockstep.query.rewrite.defect.CorrelatedSubqueries.Defects;
import dev.lockstep.query.rewrite.defect.RepeatedTotals;
import dev.lockstep.query.sql.filter.ConstantFolder;
import dev.lockstep.query.sql.filter.FilterBinder;
import dev.lockstep.query.sql.name.Scan;
import dev.lockstep.query.sql.name.ShortName;
import dev.lockstep.query.sql.template.Arguments;
import dev.lockstep.query.sql.template.Fragment;
import dev.lockstep.query.sql.template.SessionKeywords;
import dev.lockstep.query.sql.template.StatementParser;
import dev.lockstep.query.sql.template.Template;
import dev.lockstep.sql.ResultColumn;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Renders the statements of one execution for DuckDB, with their views expanded. */
public final class StatementBinder {

  /** The text is rendered in a growing buffer, copied, and encoded for DuckDB. */
  private static final long HEAP_BYTES_PER_CHARACTER = 8;

  private final Compiler compiler;
  private final Execution execution;
  private final QueryContext context;
  private final Instant now;
  private final FilterBinder filters;
  private final ExposedRelations exposedRelations;
  private final RelationResolver resolver;
  private final BindingProbes probes;
  private final Supplier<List<List<@Nullable Object>>> queryLog =
      Suppliers.memoize(this::readQueryLog);
  private final Map<TableName, List<ResultColumn>> columnsByView = new HashMap<>();
  private long reservedLength;
  private boolean hasShadowedKeywords;
  private boolean hasRewrittenCounts;
  private boolean hasRewrittenRows;
  private boolean hasAmbiguousCorrelation;
  private boolean hasNarrowedParameters;
  private boolean castsJsonNumbers;
  private boolean hasWidenedDecimals;

  StatementBinder(Compiler compiler, Execution execution, QueryContext context) {
    this.compiler = compiler;
    this.execution = execution;
    this.context = context;
    this.exposedRelations = new ExposedRelations(execution);
    this.resolver = new RelationResolver(context);
    this.probes = new BindingProbes(execution, exposedRelations);
    this.now = compiler.resolveNow(context);
    this.filters = new FilterBinder(compiler.constants, execution);
  }

  private List<List<@Nullable Object>> readQueryLog() {
    List<List<@Nullable Object>> rows = context.queryLog().readRows();
    execution.reserveHeap(rows.size() * QueryLogRows.HEAP_BYTES_PER_ROW);
    return rows;
  }

  /** Lets statements read the connection's temporary relation {@code name}. */
  public void exposeRelation(String name) {
    exposedRelations.addName(name);
  }

  /** Returns a folder that has the same {@code now()} as the statements. */
  public ConstantFolder createFolder() {
    return compiler.createFolder(execution, now);
  }

  public StatementParser.Parsed parse(String sql) {
    StatementParser.Parsed parsed = compiler.getParser().parse(() -> execution, sql);
    execution.setShape(parsed.shape());
    return parsed;
  }

  /** Returns whether a bound statement had a session keyword that is also a column's name. */
  boolean hasShadowedKeywords() {
    return hasShadowedKeywords;
  }

  /** Binds a statement to {@code parameters}, which are SQL literals. */
  public BoundStatement bind(StatementParser.Parsed parsed, List<String> parameters) {
    BoundStatement statement = bindValues(parsed, parameters);
    DecimalScales.Widened widened =
        DecimalScales.widenOperands(execution, exposedRelations, statement.renderer());
    hasWidenedDecimals = widened.needsDuckDb();
    return statement.withRenderer(widened.renderer());
  }

  /** Returns whether the last statement needed {@link DecimalScales}. */
  boolean hasWidenedDecimals() {
    return hasWidenedDecimals;
  }

  private BoundStatement bindValues(StatementParser.Parsed parsed, List<String> parameters) {
    castsJsonNumbers = false;
    BoundStatement statement = bindExactly(parsed, parameters);
    List<String> narrowed = IntegerParameters.narrowAll(parsed.template(), parameters);
    hasNarrowedParameters =
        !narrowed.equals(parameters)
            && compiler.integerParameters.lacksOverload(
                execution, statement.renderer().render(BoundScan::renderEmpty));
    BoundStatement bound = hasNarrowedParameters ? bindExactly(parsed, narrowed) : statement;
    try {
      return checkJsonComparisons(bound);
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.INVALID_SQL) {
        throw e;
      }
      castsJsonNumbers = true;
      return checkJsonComparisons(
          bindExactly(parsed, hasNarrowedParameters ? narrowed : parameters));
    }
  }

  /** Returns whether the last statement needed {@link JsonNumbers}. */
  boolean castsJsonNumbers() {
    return castsJsonNumbers;
  }

  private BoundStatement checkJsonComparisons(BoundStatement bound) {
    JsonComparisons.checkStatement(
        execution,
        exposedRelations.replaceWithStubs(bound.renderer().render(BoundScan::renderEmpty)));
    return bound;
  }

  /** Returns whether the last statement needed {@link IntegerParameters#narrowAll}. */
  boolean hasNarrowedParameters() {
    return hasNarrowedParameters;
  }

  private BoundStatement bindExactly(StatementParser.Parsed parsed, List<String> parameters) {
    Findings findings = new Findings(this::reserveHeap);
    BoundStatement.Renderer renderer =
        bindTemplate(
            parsed, parameters, context.defaultDataset(), FilterBinder.Restriction.NONE, findings);
    return findings.toStatement(HoistedViews.toStatement(renderer));
  }

  public List<ResultColumn> describeView(TableName name) {
    return describeQuery(bind(parse("SELECT * FROM " + name.toSql()), List.of()).renderer());
  }

  private BoundStatement.Renderer bindTemplate(
      StatementParser.Parsed parsed,
      List<String> parameters,
      @Nullable String defaultDataset,
      FilterBinder.Restriction inherited,
      Findings findings) {
    Template template = parsed.template();
    Set<String> shadowed = findShadowedKeywords(template, defaultDataset, findings);
    if (!shadowed.isEmpty()) {
      hasShadowedKeywords = true;
      template = parse(SessionKeywords.quoteAll(parsed.sql(), shadowed)).template();
    }
    Arguments arguments =
        new Arguments(
            parsed.literals(), parameters, now, defaultDataset, context.snapshot()::getBaseVersion);
    arguments.checkParameterCount(template.parameterCount());
    Arguments escaped = adaptLiterals(template, arguments, findings);
    List<BoundStatement.Renderer> relations = bindScans(template, escaped, inherited, findings);
    Fragment resolved = probes.resolveShortNames(template, escaped, relations);
    hasRewrittenRows |= !resolved.equals(template.body());
    template = template.withParts(resolved, template.scans());
    template
        .correlationProbe()
        .ifPresent(
            probe -> {
              var _ =
                  probes.describeParameters(
                      renderProbe(ShortName.copyMeanings(resolved, probe), escaped, relations),
                      RepeatedTotals::checkProbeError);
            });
    boolean rewritesCounts =
        template.hasCountBesideSubquery()
            && !probes.canPlan(renderProbe(template.body(), escaped, relations));
    hasRewrittenCounts |= rewritesCounts;
    Fragment body =
        ValueRewriter.rewriteBody(
            execution,
            template,
            escaped,
            rewritesCounts,
            sql -> DecimalScales.roundsValue(execution, sql));
    if (template.mayCorrelate()) {
      body = rewriteSubqueries(body, escaped, relations);
    }
    if (!body.equals(template.body())) {
      findings.reserveRepeatedRelations(body, escaped, relations);
    }
    return createRenderer(body, escaped, relations);
  }

  private Fragment rewriteSubqueries(
      Fragment body, Arguments arguments, List<BoundStatement.Renderer> relations) {
    Function<Fragment, Optional<Defects>> inspector =
        candidate ->
            CorrelatedJoins.findDefects(
                execution,
                exposedRelations.replaceWithStubs(renderProbe(candidate, arguments, relations)));
    // Execution reports why a statement does not bind.
    Defects defects = inspector.apply(body).orElse(Defects.NONE);
    hasAmbiguousCorrelation |= defects.mergedValueCount() > 0;
    return defects.equals(Defects.NONE)
        ? body
        : CorrelatedSubqueries.rewriteBody(execution, body, arguments, defects, inspector);
  }

  /** Returns whether a subquery had to be rewritten to tell equal outer values apart. */
  boolean hasAmbiguousCorrelation() {
    return hasAmbiguousCorrelation;
  }

  /** Returns whether a bound statement reads the whole row of a renamed table. */
  boolean hasRewrittenRows() {
    return hasRewrittenRows;
  }

  /** Returns whether DuckDB could plan a statement only after its counts were replaced. */
  boolean hasRewrittenCounts() {
    return hasRewrittenCounts;
  }

  private static BoundStatement.Renderer createRenderer(
      Fragment body, Arguments arguments, List<BoundStatement.Renderer> relations) {
    return subqueries -> body.render(arguments, index -> relations.get(index).render(subqueries));
  }

  private static String renderProbe(
      Fragment body, Arguments arguments, List<BoundStatement.Renderer> relations) {
    return HoistedViews.toStatement(createRenderer(body, arguments, relations))
        .render(BoundScan::renderEmpty);
  }

  /** Respells the values whose meaning depends on the type that their context gives them. */
  private Arguments adaptLiterals(Template template, Arguments arguments, Findings findings) {
    Function<Arguments, String> renderer =
        placeholders -> {
          List<BoundStatement.Renderer> relations =
              bindScans(
                  template, placeholders, FilterBinder.Restriction.NONE, findings.createProbe());
          return renderProbe(template.body(), placeholders, relations);
        };
    // Some syntax takes a string but no parameter.
    Function<String, List<String>> typeInferrer = sql -> probes.describeParameters(sql, _ -> {});
    Arguments escaped = HexLiterals.escapeBlobs(arguments, renderer, typeInferrer);
    OffsetLiterals.checkUses(escaped, renderer, typeInferrer);
    return castsJsonNumbers
        ? JsonNumbers.castComparedNumbers(
            template, escaped, renderer, typeInferrer, this::acceptsJsonComparisons)
        : escaped;
  }

  private boolean acceptsJsonComparisons(String sql) {
    try {
      JsonComparisons.checkStatement(execution, exposedRelations.replaceWithStubs(sql));
      return true;
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.INVALID_SQL) {
        throw e;
      }
      return false;
    }
  }

  private List<BoundStatement.Renderer> bindScans(
      Template template,
      Arguments arguments,
      FilterBinder.Restriction inherited,
      Findings findings) {
    String defaultDataset = arguments.defaultDataset();
    findings.addTemplate(template, arguments);
    resolver.prefetchTables(template, defaultDataset);
    List<BoundStatement.Renderer> relations = new ArrayList<>();
    for (Scan scan : template.scans()) {
      int previousCount = findings.relationCount;
      findings.countRelations(1);
      try {
        relations.add(
            bindScan(
                scan,
                defaultDataset,
                filters.bind(scan.condition(), arguments, inherited),
                findings));
      } catch (LockstepException e) {
        if (!scan.isUnused()
            || (e.getCode() != ErrorCode.INVALID_SQL && e.getCode() != ErrorCode.TABLE_NOT_FOUND)) {
          throw e;
        }
        relations.add(_ -> "(SELECT NULL)");
      }
      findings.relationCounts.put(relations.getLast(), findings.relationCount - previousCount);
    }
    return relations;
  }

  /** Statements are rendered one at a time, so the longest one counts. */
  private void reserveHeap(long expansionLength) {
    if (expansionLength > reservedLength) {
      execution.reserveHeap(HEAP_BYTES_PER_CHARACTER * (expansionLength - reservedLength));
      reservedLength = expansionLength;
    }
  }

  /** Returns the session keywords of {@code template} that are also the name of a column. */
  private Set<String> findShadowedKeywords(
      Template template, @Nullable String defaultDataset, Findings findings) {
    SessionKeywords keywords = template.keywords();
    if (keywords.names().isEmpty()) {
      return Set.of();
    }
    Set<String> columnNames = new HashSet<>(keywords.aliased());
    for (TableName name : resolver.listReadableNames(template, defaultDataset)) {
      resolver
          .findRelation(name)
          .map(relation -> describeRelation(name, relation, findings))
          .orElse(List.of())
          .forEach(column -> columnNames.add(Identifiers.normalize(column.name())));
    }
    for (Scan scan : template.scans()) {
      if (isExposed(scan, findings)) {
        exposedRelations
            .describeColumns(scan.name())
            .forEach(column -> columnNames.add(Identifiers.normalize(column.name())));
      }
    }
    columnNames.retainAll(keywords.names());
    return columnNames;
  }

  private boolean isExposed(Scan scan, Findings findings) {
    return scan.dataset() == null
        && !findings.isInView()
        && exposedRelations.containsName(scan.name());
  }

  private BoundStatement.Renderer bindScan(
      Scan scan,
      @Nullable String defaultDataset,
      FilterBinder.Restriction restriction,
      Findings findings) {
    if (isExposed(scan, findings)) {
      findings.deterministic = false;
      scan.checkShadowing(() -> exposedRelations.describeColumns(scan.name()));
      return _ -> ExposedRelations.renderName(scan.name());
    }
    TableName name = RelationResolver.qualifyName(scan, defaultDataset);
    if (scan.describe() || InformationSchema.contains(name)) {
      findings.deterministic = false;
      InformationSchema schema =
          new InformationSchema(
              resolver,
              () -> queryLog.get().iterator(),
              view -> describeWidenedView(view, findings));
      String sql =
          (scan.describe() ? schema.describe(name) : schema.read(name, restriction))
              .render(execution);
      scan.checkShadowing(() -> execution.describeColumns("FROM " + sql));
      exposedRelations.addRowSource(sql);
      return _ -> sql;
    }
    findings.names.add(name);
    return switch (resolver.getRelation(name)) {
      case AuthorizedTable table -> bindTable(scan, table, restriction, findings);
      case AuthorizedRelation.View definition -> {
        BoundStatement.Renderer view = bindView(name, definition, restriction, findings);
        scan.checkShadowing(() -> describeSubquery(view));
        yield view;
      }
    };
  }

  private BoundStatement.Renderer bindTable(
      Scan scan, AuthorizedTable source, FilterBinder.Restriction restriction, Findings findings) {
    TableSchema schema = source.table().getSchema();
    scan.checkShadowing(() -> ResultColumn.listColumns(schema));
    Filter filter =
        compiler.pruningEnabled ? restriction.toFilter(schema::findColumn) : Filter.all();
    BoundScan bound = new BoundScan(source, scan.selectColumns(schema), filter);
    findings.scans.add(bound);
    return subqueries -> subqueries.renderScan(bound);
  }

  private BoundStatement.Renderer bindView(
      TableName name,
      AuthorizedRelation.View definition,
      FilterBinder.Restriction restriction,
      Findings findings) {
    String sql = definition.sql();
    findings.enterView(name, sql);
    try {
      int scanCount = findings.scans.size();
      StatementParser.Parsed parsed = parse(sql);
      BoundStatement.Renderer query =
          bindTemplate(parsed, List.of(), name.dataset(), restriction, findings);
      boolean isHoisted = HoistedViews.needsHoisting(sql);
      BoundStatement.Renderer subquery =
          subqueries -> {
            String text = "(" + query.render(subqueries) + ")";
            return isHoisted ? subqueries.hoistView(text) : text;
          };
      // Inside a statement, a column that the view's table has lost could bind to another table.
      List<ResultColumn> columns = describeSubquery(subquery);
      if (definition.signature() != null && !columnsByView.containsKey(name)) {
        new ViewColumns(execution, name, parsed, resolver, this::findBoundColumns)
            .checkSignature(
                definition.signature(),
                stubs -> renderWithStubs(parsed, name.dataset(), stubs, findings));
      }
      columnsByView.put(name, columns);
      if (findings.scans.size() != scanCount + 1
          || !hasRollupOf(findings.scans.getLast().table(), name)) {
        return subquery;
      }
      BoundView view = new BoundView(name, columns, restriction);
      return subqueries -> {
        Optional<String> computed = subqueries.renderView(view);
        return computed.isPresent() ? computed.get() : subquery.render(subqueries);
      };
    } catch (LockstepException e) {
      throw resolver.translateViewError(name, e);
    } finally {
      findings.exitView();
    }
  }

  /** Returns the columns of a table, or of a view that has been bound. */
  private Optional<List<ResultColumn>> findBoundColumns(TableName name) {
    return resolver
        .findTable(name)
        .map(source -> ResultColumn.listColumns(source.table().getSchema()))
        .or(() -> Optional.ofNullable(columnsByView.get(name)));
  }

  private String renderWithStubs(
      StatementParser.Parsed view,
      String dataset,
      Map<TableName, String> stubs,
      Findings findings) {
    Template template = view.template();
    Arguments arguments =
        new Arguments(view.literals(), List.of(), now, dataset, context.snapshot()::getBaseVersion);
    List<BoundStatement.Renderer> relations =
        bindScans(template, arguments, FilterBinder.Restriction.NONE, findings.createProbe());
    for (int index = 0; index < relations.size(); index++) {
      String stub = stubs.get(RelationResolver.qualifyName(template.scans().get(index), dataset));
      if (stub != null) {
        relations.set(index, _ -> stub);
      }
    }
    return renderProbe(template.body(), arguments, relations);
  }

  /** Returns the signature of {@code view} for those of its sources that exist and bind. */
  public ViewSignature createSignature(TableName view, String sql, boolean hasFixedTypes) {
    StatementParser.Parsed parsed;
    try {
      parsed = parse(sql);
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.INVALID_SQL) {
        throw e;
      }
      return new ViewSignature(List.of(), hasFixedTypes);
    }
    resolver.prefetchTables(parsed.template(), view.dataset());
    return new ViewColumns(execution, view, parsed, resolver, this::findColumns)
        .createSignature(hasFixedTypes);
  }

  private Optional<List<ResultColumn>> findColumns(TableName name) {
    try {
      return resolver
          .findRelation(name)
          .map(relation -> describeRelation(name, relation, new Findings(this::reserveHeap)));
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.INVALID_SQL && e.getCode() != ErrorCode.TABLE_NOT_FOUND) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private static boolean hasRollupOf(Table table, TableName view) {
    return table.getSchema().rollups().stream()
        .anyMatch(
            rollup -> view.equals(new TableName(table.getName().dataset(), rollup.viewName())));
  }

  private List<ResultColumn> describeRelation(
      TableName name, AuthorizedRelation relation, Findings outer) {
    return switch (relation) {
      case AuthorizedTable source -> ResultColumn.listColumns(source.table().getSchema());
      case AuthorizedRelation.View view ->
          describeSubquery(
              bindView(name, view, FilterBinder.Restriction.NONE, outer.createProbe()));
    };
  }

  /** Returns the types that a query of the view has. Signatures record those of DuckDB. */
  private List<ResultColumn> describeWidenedView(TableName name, Findings outer) {
    if (!(resolver.getRelation(name) instanceof AuthorizedRelation.View view)) {
      return describeRelation(name, resolver.getRelation(name), outer);
    }
    BoundStatement.Renderer query =
        selectAll(bindView(name, view, FilterBinder.Restriction.NONE, outer.createProbe()));
    return describeQuery(
        DecimalScales.widenOperands(execution, exposedRelations, query).renderer());
  }

  private List<ResultColumn> describeSubquery(BoundStatement.Renderer subquery) {
    return describeQuery(selectAll(subquery));
  }

  private static BoundStatement.Renderer selectAll(BoundStatement.Renderer subquery) {
    return HoistedViews.toStatement(subqueries -> "FROM " + subquery.render(subqueries));
  }

  private List<ResultColumn> describeQuery(BoundStatement.Renderer query) {
    return compiler.describeView(execution, "(" + query.render(BoundScan::renderEmpty) + ")");
  }
}
