package dev.lockstep.query.bind;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.ViewSignature;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.rewrite.cast.HexLiterals;
import dev.lockstep.query.sql.name.Scan;
import dev.lockstep.query.sql.template.Arguments;
import dev.lockstep.query.sql.template.SlotAnalysis;
import dev.lockstep.query.sql.template.SlotLevel;
import dev.lockstep.query.sql.template.StatementParser;
import dev.lockstep.query.sql.template.Template;
import dev.lockstep.query.sql.template.Variable;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A statement whose tables and views have been authorized and looked up, without DuckDB. */
final class ResolvedStatement {
  /** The statement or one of its views. {@code views} has null for each scan of a table. */
  private record Query(
      Template template,
      boolean isHoisted,
      Arguments arguments,
      int firstValueIndex,
      List<@Nullable Query> views,
      List<Integer> tableIndexes) {}

  /** The value of a variable, as SQL. Only one in an IN list has several, all of one type. */
  record VariableValue(List<String> elements, SlotLevel level) {}

  /** The templates and table columns in order: everything but the values that decides the plan. */
  final List<Object> shapeKey = new ArrayList<>();

  final List<VariableValue> values = new ArrayList<>();
  final List<AuthorizedTable> tables = new ArrayList<>();
  private final List<Scan> tableScans = new ArrayList<>();
  private final QueryContext context;
  private final RelationResolver resolver;
  private final Instant now;
  private final Predicate<TableName> isFollowed;
  private final Function<String, StatementParser.Parsed> parser;
  private final Query root;
  private int relationCount;
  private long viewLength;
  private boolean hasAliasedSeries;

  ResolvedStatement(
      StatementParser.Parsed parsed,
      List<String> parameters,
      QueryContext context,
      Instant now,
      Predicate<TableName> isFollowed,
      Function<String, StatementParser.Parsed> parser) {
    this.context = context;
    this.resolver = new RelationResolver(context);
    this.now = now;
    this.isFollowed = isFollowed;
    this.parser = parser;
    this.root =
        resolveQuery(parsed, parameters, context.defaultDataset(), 0, /* isInUnusedCte= */ false);
  }

  private Query resolveQuery(
      StatementParser.Parsed parsed,
      List<String> parameters,
      @Nullable String defaultDataset,
      int depth,
      boolean isInUnusedCte) {
    Template template = parsed.template();
    checkSupported(!template.slots().isVolatile(), "volatile function or sample");
    Arguments arguments =
        new Arguments(
            parsed.literals(), parameters, now, defaultDataset, context.snapshot()::getBaseVersion);
    arguments.checkParameterCount(template.parameterCount());
    Query query =
        new Query(
            template,
            depth > 0 && HoistedViews.needsHoisting(parsed.sql()),
            arguments,
            values.size(),
            new ArrayList<>(),
            new ArrayList<>());
    shapeKey.add(template.slots());
    hasAliasedSeries |= template.hasAliasedSeries();
    for (SlotAnalysis.Use use : template.slots().getUses()) {
      List<String> elements = List.of(use.variable().render(arguments));
      if (use.variable().source() == Variable.Source.LITERAL) {
        elements = parsed.elementsByIndex().getOrDefault(use.variable().index(), elements);
      }
      checkSupported(!Iterables.any(elements, HexLiterals::occursIn), "hexadecimal string");
      values.add(new VariableValue(elements, use.level()));
    }
    if (template.scans().size() > 1
        && !Iterables.all(resolver.listReadableNames(template, defaultDataset), isFollowed::test)) {
      resolver.prefetchTables(template, defaultDataset);
    }
    for (Scan scan : template.scans()) {
      boolean isUnused = isInUnusedCte || scan.isUnused();
      checkSupported(
          ++relationCount <= Findings.MAX_RELATION_COUNT && depth < Findings.MAX_VIEW_DEPTH,
          "too many tables or views");
      checkSupported(
          !isUnused || scan.dataset() != null || defaultDataset != null, "missing table");
      TableName name = RelationResolver.qualifyName(scan, defaultDataset);
      checkSupported(!scan.describe() && !InformationSchema.contains(name), "system table");
      query.tableIndexes.add(tables.size());
      switch (resolver.findRelation(name).orElse(null)) {
        case AuthorizedTable source -> {
          tables.add(source);
          tableScans.add(scan);
          shapeKey.add(source.table().getSchema().columns());
          query.views.add(null);
        }
        case AuthorizedRelation.View(String sql, var signature) -> {
          viewLength += sql.length();
          checkSupported(viewLength <= PlanCache.MAX_EXPANDED_LENGTH, "long statement");
          StatementParser.Parsed view = parser.apply(sql);
          if (signature != null) {
            addSignature(signature, view.template(), name.dataset());
          }
          try {
            query.views.add(resolveQuery(view, List.of(), name.dataset(), depth + 1, isUnused));
          } catch (LockstepException e) {
            throw resolver.translateViewError(name, e);
          }
        }
        case null -> {
          checkSupported(!isUnused, "missing table");
          throw resolver.createNotFoundError(name);
        }
      }
    }
    return query;
  }

  /** The binder checks a signature once for each shape, which has no table names. */
  private void addSignature(ViewSignature signature, Template view, String dataset) {
    shapeKey.add(signature.hasFixedTypes());
    for (Scan scan : view.scans()) {
      shapeKey.add(
          signature
              .findSource(RelationResolver.qualifyName(scan, dataset))
              .map(
                  source ->
                      List.of(
                          source.usage(),
                          source.columns(),
                          ViewColumns.countKeptColumns(source, resolver))));
    }
  }

  /** Returns whether the statement or a view has {@link Template#hasAliasedSeries}. */
  boolean hasAliasedSeries() {
    return hasAliasedSeries;
  }

  /** Returns the columns that the statement may read from each of {@link #tables}. */
  List<BoundScan> listScans() {
    return IntStream.range(0, tables.size())
        .mapToObj(
            i ->
                new BoundScan(
                    tables.get(i),
                    tableScans.get(i).selectColumns(tables.get(i).table().getSchema()),
                    Filter.all()))
        .toList();
  }

  /** Returns SQL, given the text for each index of {@link #values} and of {@link #tables}. */
  String render(IntFunction<String> valueTexts, IntFunction<String> subqueries) {
    return HoistedViews.renderQuery(hoisted -> renderQuery(root, valueTexts, subqueries, hoisted));
  }

  private static String renderQuery(
      Query query,
      IntFunction<String> valueTexts,
      IntFunction<String> subqueries,
      HoistedViews hoisted) {
    Map<Variable, Integer> valueIndexes = new HashMap<>();
    query
        .template
        .slots()
        .getUses()
        .forEach(
            use -> valueIndexes.put(use.variable(), query.firstValueIndex + valueIndexes.size()));
    return query
        .template
        .body()
        .render(
            query.arguments,
            scanIndex -> {
              Query view = query.views.get(scanIndex);
              if (view == null) {
                return subqueries.apply(query.tableIndexes.get(scanIndex));
              }
              String text = "(" + renderQuery(view, valueTexts, subqueries, hoisted) + ")";
              return view.isHoisted ? hoisted.hoistView(text) : text;
            },
            variable -> valueTexts.apply(requireNonNull(valueIndexes.get(variable))));
  }
}
