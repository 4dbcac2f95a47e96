package dev.lockstep.query.bind;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.sql.Arguments;
import dev.lockstep.query.sql.ConstantFolder;
import dev.lockstep.query.sql.FilterBinder;
import dev.lockstep.query.sql.Fragment;
import dev.lockstep.query.sql.HexLiterals;
import dev.lockstep.query.sql.JsonNumbers;
import dev.lockstep.query.sql.RepeatedTotals;
import dev.lockstep.query.sql.Scan;
import dev.lockstep.query.sql.SessionKeywords;
import dev.lockstep.query.sql.ShortName;
import dev.lockstep.query.sql.StatementParser;
import dev.lockstep.query.sql.Template;
import dev.lockstep.query.sql.ValueRewriter;
import dev.lockstep.sql.ResultColumn;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Binds the statements of one execution. Every table of a statement passes through it. */
public final class StatementBinder {
  static final int MAX_VIEW_DEPTH = 32;
  static final int MAX_RELATION_COUNT = 2_000;

  /** The characters that views and repeated parameters may add to a statement. */
  private static final long MAX_EXPANSION_LENGTH = 16 << 20;

  /** The text is rendered in a growing buffer, copied, and encoded for DuckDB. */
  private static final long HEAP_BYTES_PER_CHARACTER = 8;

  private final Compiler compiler;
  private final Execution execution;
  private final QueryContext context;
  private final Instant now;
  private final FilterBinder filters;
  private final ExposedRelations exposedRelations;
  private long reservedLength;
  private boolean hasShadowedKeywords;
  private boolean hasRewrittenCounts;
  private boolean hasRewrittenRows;
  private boolean hasNarrowedParameters;
  private boolean castsJsonNumbers;

  /** What binding one statement finds, in its views too. */
  private static final class Findings {
    final List<BoundScan> scans = new ArrayList<>();
    final Set<TableName> names = new LinkedHashSet<>();
    final Deque<TableName> openViews;

    /** The relations that each scan stands for: itself, and those inside a view. */
    final IdentityHashMap<BoundStatement.Renderer, Integer> relationCounts =
        new IdentityHashMap<>();

    boolean deterministic = true;
    boolean hasVolatileValue;
    boolean readsNow;
    boolean hasRandomFilter;
    boolean hasSortedWindow;
    boolean usesVariant;
    int relationCount;
    long expansionLength;

    Findings(Deque<TableName> openViews) {
      this.openViews = openViews;
    }
  }

  StatementBinder(Compiler compiler, Execution execution, QueryContext context) {
    this.compiler = compiler;
    this.execution = execution;
    this.context = context;
    this.exposedRelations = new ExposedRelations(execution);
    this.now = compiler.resolveNow(context);
    this.filters = new FilterBinder(compiler.constants, execution);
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
    Findings findings = new Findings(new ArrayDeque<>());
    BoundStatement.Renderer renderer =
        bindTemplate(
            parsed, parameters, context.defaultDataset(), FilterBinder.Restriction.NONE, findings);
    return new BoundStatement(
        renderer,
        findings.scans,
        findings.names,
        findings.deterministic,
        findings.hasVolatileValue,
        findings.readsNow,
        findings.hasRandomFilter,
        findings.hasSortedWindow,
        findings.usesVariant);
  }

  public List<ResultColumn> describeRelation(TableName name) {
    Optional<List<ResultColumn>> columns = describeTable(context, name);
    if (columns.isPresent()) {
      return columns.get();
    }
    BoundStatement query = bind(parse("SELECT * FROM " + name.toSql()), List.of());
    return compiler.describeView(
        execution, "(" + query.renderer().render(BoundScan::renderEmpty) + ")");
  }

  /** Returns the columns of {@code name} if it is a readable table. */
  public static Optional<List<ResultColumn>> describeTable(QueryContext context, TableName name) {
    return canRead(name.dataset(), context)
        ? context
            .snapshot()
            .findTable(name)
            .map(table -> ResultColumn.listColumns(table.getSchema()))
        : Optional.empty();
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
            parsed.literals(),
            parameters,
            now,
            defaultDataset,
            context.snapshot().getBaseVersion());
    arguments.checkParameterCount(template.parameterCount());
    Arguments escaped = adaptLiterals(template, arguments, findings);
    List<BoundStatement.Renderer> relations = bindScans(template, escaped, inherited, findings);
    Fragment resolved = resolveShortNames(template, escaped, relations);
    hasRewrittenRows |= !resolved.equals(template.body());
    template = template.withParts(resolved, template.scans());
    template
        .correlationProbe()
        .ifPresent(
            probe -> {
              var _ =
                  describeParameters(
                      createRenderer(ShortName.copyMeanings(resolved, probe), escaped, relations)
                          .render(BoundScan::renderEmpty),
                      RepeatedTotals::checkProbeError);
            });
    boolean rewritesCounts =
        template.hasCountBesideSubquery()
            && !canPlan(createRenderer(template.body(), escaped, relations));
    hasRewrittenCounts |= rewritesCounts;
    Fragment body = ValueRewriter.rewriteBody(execution, template, escaped, rewritesCounts);
    if (!body.equals(template.body())) {
      reserveRepeatedRelations(body, escaped, relations, findings);
    }
    return createRenderer(body, escaped, relations);
  }

  private Fragment resolveShortNames(
      Template template, Arguments arguments, List<BoundStatement.Renderer> relations) {
    return ShortName.resolveNames(
        template.body(),
        body -> {
          // At a parameter without a value, DuckDB would stop binding and report no error.
          String sql =
              body.render(
                  arguments,
                  index -> relations.get(index).render(BoundScan::renderEmpty),
                  variable ->
                      variable.render(arguments).startsWith("$")
                          ? "NULL"
                          : variable.render(arguments));
          List<LockstepException> errors = new ArrayList<>();
          var _ = describeParameters(sql, errors::add);
          return errors.isEmpty();
        });
  }

  /** Returns whether a bound statement reads the whole row of a renamed table. */
  boolean hasRewrittenRows() {
    return hasRewrittenRows;
  }

  private boolean canPlan(BoundStatement.Renderer renderer) {
    try {
      var _ = describeParameters(renderer.render(BoundScan::renderEmpty), _ -> {});
      return true;
    } catch (LockstepException e) {
      execution.checkActive();
      if (e.getCode() != ErrorCode.INTERNAL) {
        throw e;
      }
      return false;
    }
  }

  /** Returns whether DuckDB could plan a statement only after its counts were replaced. */
  boolean hasRewrittenCounts() {
    return hasRewrittenCounts;
  }

  /** A rewrite may repeat a subquery, which nested views would multiply at each level. */
  private void reserveRepeatedRelations(
      Fragment body,
      Arguments arguments,
      List<BoundStatement.Renderer> relations,
      Findings findings) {
    Set<Integer> seenIndexes = new HashSet<>();
    var _ =
        body.render(
            arguments,
            index -> {
              if (!seenIndexes.add(index)) {
                BoundStatement.Renderer relation = relations.get(index);
                countRelations(findings.relationCounts.getOrDefault(relation, 1), findings);
                reserveExpansion(relation.render(BoundScan::renderEmpty).length(), findings);
              }
              return "";
            });
  }

  private static BoundStatement.Renderer createRenderer(
      Fragment body, Arguments arguments, List<BoundStatement.Renderer> relations) {
    return subqueries -> body.render(arguments, index -> relations.get(index).render(subqueries));
  }

  /** Respells the values whose meaning depends on the type that their context gives them. */
  private Arguments adaptLiterals(Template template, Arguments arguments, Findings findings) {
    Function<Arguments, String> renderer =
        placeholders -> {
          List<BoundStatement.Renderer> relations =
              bindScans(
                  template,
                  placeholders,
                  FilterBinder.Restriction.NONE,
                  new Findings(findings.openViews));
          return createRenderer(template.body(), placeholders, relations)
              .render(BoundScan::renderEmpty);
        };
    // Some syntax takes a string but no parameter.
    Function<String, List<String>> typeInferrer = sql -> describeParameters(sql, _ -> {});
    Arguments escaped = HexLiterals.escapeBlobs(arguments, renderer, typeInferrer);
    return castsJsonNumbers
        ? JsonNumbers.castComparedNumbers(template, escaped, renderer, typeInferrer)
        : escaped;
  }

  /** Returns no types for invalid {@code sql}. Execution reports the statement's own errors. */
  private List<String> describeParameters(String sql, Consumer<LockstepException> errorHandler) {
    try {
      return exposedRelations.isEmpty()
          ? execution.describeParameters(sql)
          : execution.describeSessionParameters(sql);
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.INVALID_SQL) {
        throw e;
      }
      errorHandler.accept(e);
      return List.of();
    }
  }

  private List<BoundStatement.Renderer> bindScans(
      Template template,
      Arguments arguments,
      FilterBinder.Restriction inherited,
      Findings findings) {
    String defaultDataset = arguments.defaultDataset();
    findings.deterministic &= template.deterministic();
    findings.hasVolatileValue |= template.hasVolatileValue();
    findings.readsNow |= template.readsNow();
    reserveExpansion(template.body().countRepeatedCharacters(arguments), findings);
    findings.hasRandomFilter |= template.hasRandomFilter();
    findings.hasSortedWindow |= template.hasSortedWindow();
    findings.usesVariant |= template.usesVariant();
    prefetchTables(template, defaultDataset, context);
    List<BoundStatement.Renderer> relations = new ArrayList<>();
    for (Scan scan : template.scans()) {
      int previousCount = findings.relationCount;
      countRelations(1, findings);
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

  private static void countRelations(int count, Findings findings) {
    findings.relationCount += count;
    if (findings.relationCount > MAX_RELATION_COUNT) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "the statement and its views name more than %d tables".formatted(MAX_RELATION_COUNT));
    }
  }

  private void reserveExpansion(long length, Findings findings) {
    findings.expansionLength += length;
    if (findings.expansionLength > MAX_EXPANSION_LENGTH) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "views and repeated parameters add more than MAX_EXPANSION_LENGTH=%d characters to the statement; name each once, in a CTE"
              .formatted(MAX_EXPANSION_LENGTH));
    }
    // Statements are rendered one at a time, so the longest one counts.
    if (findings.expansionLength > reservedLength) {
      execution.reserveHeap(HEAP_BYTES_PER_CHARACTER * (findings.expansionLength - reservedLength));
      reservedLength = findings.expansionLength;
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
    for (TableName name : listReadableNames(template, defaultDataset, context)) {
      Table table = context.snapshot().findTable(name).orElse(null);
      if (table != null) {
        table
            .getSchema()
            .columns()
            .forEach(column -> columnNames.add(Identifiers.normalize(column.name())));
      } else if (context.snapshot().findRelation(name).isPresent()) {
        describeView(name, findings)
            .forEach(column -> columnNames.add(Identifiers.normalize(column.name())));
      }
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

  private static List<TableName> listReadableNames(
      Template template, @Nullable String defaultDataset, QueryContext context) {
    List<TableName> names = new ArrayList<>();
    for (Scan scan : template.scans()) {
      String dataset = scan.dataset() == null ? defaultDataset : scan.dataset();
      if (dataset != null && canRead(dataset, context)) {
        names.add(new TableName(dataset, scan.name()));
      }
    }
    return names;
  }

  /** On a cold node, fetches the metadata of all tables together instead of one after another. */
  static void prefetchTables(
      Template template, @Nullable String defaultDataset, QueryContext context) {
    List<TableName> names = listReadableNames(template, defaultDataset, context);
    if (names.size() > 1) {
      context.snapshot().prefetchTables(names);
    }
  }

  private boolean isExposed(Scan scan, Findings findings) {
    return scan.dataset() == null
        && findings.openViews.isEmpty()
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
    TableName name = qualifyName(scan, defaultDataset);
    if (scan.describe() || InformationSchema.contains(name)) {
      findings.deterministic = false;
      InformationSchema schema =
          new InformationSchema(context, view -> describeView(view, findings));
      String sql =
          (scan.describe() ? schema.describe(name) : schema.read(name, restriction))
              .render(execution);
      scan.checkShadowing(() -> execution.describeColumns("FROM " + sql));
      return _ -> sql;
    }
    checkAccess(name, context);
    findings.names.add(name);
    Table table = context.snapshot().findTable(name).orElse(null);
    if (table == null) {
      BoundStatement.Renderer view = bindView(name, restriction, findings);
      scan.checkShadowing(
          () -> compiler.describeView(execution, view.render(BoundScan::renderEmpty)));
      return view;
    }
    TableSchema schema = table.getSchema();
    scan.checkShadowing(() -> ResultColumn.listColumns(schema));
    Filter filter =
        compiler.pruningEnabled ? restriction.toFilter(schema::findColumn) : Filter.all();
    BoundScan bound = new BoundScan(table, scan.selectColumns(schema), filter);
    findings.scans.add(bound);
    return subqueries -> subqueries.apply(bound);
  }

  static TableName qualifyName(Scan scan, @Nullable String defaultDataset) {
    String dataset = scan.dataset() == null ? defaultDataset : scan.dataset();
    if (dataset == null) {
      throw new LockstepException(
          ErrorCode.TABLE_NOT_FOUND,
          "table %s does not exist; name a table as dataset.table".formatted(scan.name()));
    }
    return new TableName(dataset, scan.name());
  }

  private BoundStatement.Renderer bindView(
      TableName name, FilterBinder.Restriction restriction, Findings findings) {
    if (!(context.snapshot().findRelation(name).orElse(null) instanceof Relation.View view)) {
      throw createNotFoundError(name, context);
    }
    if (findings.openViews.contains(name) || findings.openViews.size() == MAX_VIEW_DEPTH) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "view %s refers to itself, or is nested more than %d deep"
              .formatted(name, MAX_VIEW_DEPTH));
    }
    reserveExpansion(view.sql().length(), findings);
    findings.openViews.push(name);
    try {
      BoundStatement.Renderer query =
          bindTemplate(parse(view.sql()), List.of(), name.dataset(), restriction, findings);
      BoundStatement.Renderer subquery = subqueries -> "(" + query.render(subqueries) + ")";
      // Inside a statement, a column that the view's table has lost could bind to another table.
      compiler.describeView(execution, subquery.render(BoundScan::renderEmpty));
      return subquery;
    } finally {
      findings.openViews.pop();
    }
  }

  private List<ResultColumn> describeView(TableName name, Findings outer) {
    Findings findings = new Findings(outer.openViews);
    return compiler.describeView(
        execution,
        bindView(name, FilterBinder.Restriction.NONE, findings).render(BoundScan::renderEmpty));
  }

  private static boolean canRead(String dataset, QueryContext context) {
    return context.accessPolicy().canRead(Identifiers.normalize(dataset));
  }

  /** Comes before the lookup, so that the error does not tell whether the table exists. */
  static void checkAccess(TableName name, QueryContext context) {
    if (!context.accessPolicy().canRead(Identifiers.normalize(name.dataset()))) {
      throw new LockstepException(
          ErrorCode.PERMISSION_DENIED,
          "reading dataset %s is not permitted".formatted(name.dataset()));
    }
  }

  static LockstepException createNotFoundError(TableName name, QueryContext context) {
    return new LockstepException(
        ErrorCode.TABLE_NOT_FOUND,
        "table %s does not exist at version %d"
            .formatted(name, context.snapshot().getBaseVersion()));
  }
}
