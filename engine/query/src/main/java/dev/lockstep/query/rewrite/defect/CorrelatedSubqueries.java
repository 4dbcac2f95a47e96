package dev.lockstep.query.rewrite.defect;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.duckdb.ErrorTranslator;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.query.rewrite.QueryDraft;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.rewrite.RewriteContext;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.query.sql.template.Slots;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Rewrites the correlated subqueries that DuckDB turns into wrong joins. Only its binder knows
 * which those are, so a rewrite stays only if it removes a defect from the plan.
 */
public final class CorrelatedSubqueries implements Rewrite {
  private static final String OPERAND = ErrorTranslator.INTERNAL_PREFIX + "operand";
  private static final String QUERY = ErrorTranslator.INTERNAL_PREFIX + "query";

  /** Is {@code OPERAND}, but volatile, which makes DuckDB run its subquery for each outer row. */
  private static final String VOLATILE_VALUE =
      "CASE WHEN false THEN error(random()::VARCHAR) ELSE " + OPERAND + " END";

  /**
   * The operand stays outside the subquery and the lambda, since it can be an aggregate. Without IS
   * NULL, DuckDB drops the row of an aggregate that has no input.
   */
  private static final String LIST_TEST =
      """
      list_transform(
        [{'operand': %1$s, 'elements': coalesce(
          (SELECT list(element) FILTER (element IS NULL OR true) FROM %2$s AS q(element)), [])}],
        lambda %3$sinputs: list_reduce(
          list_transform(%3$sinputs['elements'], lambda %3$selement: %3$sinputs['operand'] = %3$selement),
          lambda %3$sleft, %3$sright: %3$sleft OR %3$sright,
          false))[1]"""
          .formatted(OPERAND, "(FROM " + QUERY + ")", ErrorTranslator.INTERNAL_PREFIX);

  /**
   * The wrong joins of a plan.
   *
   * @param mergedValueCount the joins that give outer values such as {@code 30 days} and {@code 1
   *     month}, which are equal but not interchangeable, one result
   * @param sharedNullCount the joins of IN, ANY or ALL in which a NULL of one outer row's subquery
   *     counts for all outer rows
   */
  record Defects(int mergedValueCount, int sharedNullCount) {
    static final Defects NONE = new Defects(0, 0);
  }

  @Override
  public boolean mayApplyTo(JsonNode query) {
    return Ast.containsNode(
        query,
        node ->
            Ast.hasClass(node, "SUBQUERY")
                || (Ast.hasType(node, "JOIN")
                    && Ast.containsNode(node.path("right"), CorrelatedSubqueries::mayCorrelate)));
  }

  @Override
  public void rewriteQuery(QueryDraft query) {
    RewriteContext context = query.getContext();
    // Execution reports why a statement does not bind.
    Defects defects = CorrelatedJoins.findDefects(context, query.render()).orElse(Defects.NONE);
    if (defects.equals(Defects.NONE)) {
      return;
    }
    if (defects.mergedValueCount > 0) {
      context.requireDuckDb("subquery of an outer interval");
    }
    query.rewriteTree(
        (tree, renderer) ->
            new Search(
                    query.getExecution(),
                    tree,
                    () -> CorrelatedJoins.findDefects(context, renderer.get()),
                    defects)
                .rewriteTree());
    Defects remaining = CorrelatedJoins.findDefects(context, query.render()).orElse(defects);
    if (!remaining.equals(Defects.NONE)) {
      throw Ast.createError(
          (remaining.sharedNullCount > 0
                  ? "this IN, ANY or ALL in a correlated subquery"
                  : "this subquery, which reads an interval of the outer query,")
              + " is not supported; write a join");
    }
  }

  private static boolean mayCorrelate(JsonNode node) {
    return Ast.hasType(node, "SUBQUERY") || Ast.hasType(node, "TABLE_FUNCTION");
  }

  /** Tries the rewrites on one syntax tree. */
  private static final class Search {
    private final Execution execution;
    private final JsonNode query;
    private final Supplier<Optional<Defects>> inspector;
    private Defects defects;

    Search(
        Execution execution,
        JsonNode query,
        Supplier<Optional<Defects>> inspector,
        Defects defects) {
      this.execution = execution;
      this.query = query;
      this.inspector = inspector;
      this.defects = defects;
    }

    /** The first rewrite gives IN, ANY and ALL the defect that the second removes. */
    void rewriteTree() {
      tryRewrite(CorrelatedSubqueries::mayCorrelate, this::makeVolatile, Defects::mergedValueCount);
      tryRewrite(
          node -> Ast.getText(node, "subquery_type").equals("ANY"),
          this::compareWithList,
          Defects::sharedNullCount);
    }

    /**
     * Each table reference has its own slot, so a repeated subquery differs in its slot numbers.
     */
    private void tryRewrite(
        Predicate<JsonNode> isCandidate,
        Consumer<ObjectNode> rewriter,
        ToIntFunction<Defects> counter) {
      tryGroups(isCandidate, Search::createKey, rewriter, counter);
      tryGroups(
          isCandidate,
          node -> createKey(node).stream().map(Slots::removeNumbers).toList(),
          rewriter,
          counter);
    }

    /**
     * Inner nodes come first. Equal nodes change together, since ORDER BY and GROUP BY match them.
     */
    private void tryGroups(
        Predicate<JsonNode> isCandidate,
        Function<ObjectNode, List<String>> keyFunction,
        Consumer<ObjectNode> rewriter,
        ToIntFunction<Defects> counter) {
      for (List<ObjectNode> nodes :
          Ast.listNodes(query).reversed().stream()
              .filter(isCandidate)
              .collect(groupingBy(keyFunction, LinkedHashMap::new, toList()))
              .values()) {
        int defectCount = counter.applyAsInt(defects);
        if (defectCount == 0) {
          return;
        }
        Runnable restorer = Ast.saveNodes(nodes);
        nodes.forEach(rewriter);
        Predicate<Defects> isReduced = found -> counter.applyAsInt(found) < defectCount;
        Optional<Defects> found = inspector.get();
        Optional<Defects> reduced =
            found.isPresent()
                ? found.filter(isReduced)
                : new VolatilePositions(execution, nodes)
                    .tryMoves(query, () -> inspector.get().filter(isReduced));
        defects = reduced.orElse(defects);
        if (reduced.isEmpty()) {
          restorer.run();
        }
      }
    }

    private static List<String> createKey(ObjectNode node) {
      return Ast.listScalars(Ast.copyNode(node).without("alias"));
    }

    /** Changes no node below {@code node}, so that its copy can restore it. */
    private void makeVolatile(ObjectNode node) {
      if (node.has("subquery")) {
        ObjectNode wrapper =
            Ast.parse(execution, "FROM (FROM %s) WHERE %s".formatted(QUERY, VOLATILE_VALUE));
        substituteNodes(wrapper, Ast.createBoolean(true), node.path("subquery"));
        node.putObject("subquery").set("node", wrapper);
      } else if (node.at("/function/arguments/0/expression") instanceof ObjectNode argument) {
        ObjectNode value = parseExpression(VOLATILE_VALUE);
        substituteNodes(value, argument, node.path("subquery"));
        ObjectNode call = Ast.copyNode(node.withObject("function"));
        call.putArray("arguments")
            .add(call.objectNode().put("name", "").set("expression", value))
            .addAll(node.at("/function/arguments").valueStream().skip(1).toList());
        node.set("function", call);
      }
    }

    private void compareWithList(ObjectNode node) {
      ObjectNode test = parseExpression(LIST_TEST);
      ObjectNode operand = node.withObject("child");
      ObjectNode comparison =
          Ast.listNodes(test).stream()
              .filter(child -> Ast.hasClass(child, "COMPARISON"))
              .findFirst()
              .orElseThrow();
      comparison.put("type", Ast.getText(node, "comparison_type"));
      // A literal takes its type from the comparison.
      if (Ast.hasClass(operand, "CONSTANT")) {
        comparison.set("left", operand.deepCopy());
      }
      substituteNodes(test, operand, node.path("subquery"));
      Ast.replaceExpression(node, test.without("alias"));
    }

    private ObjectNode parseExpression(String sql) {
      return Ast.parse(execution, "SELECT " + sql).withObject("/select_list/0");
    }

    /** Replaces {@code OPERAND} and {@code (FROM QUERY)} in {@code pattern}. */
    private static void substituteNodes(JsonNode pattern, ObjectNode operand, JsonNode subquery) {
      for (ObjectNode node : Ast.listNodes(pattern)) {
        if (node.at("/subquery/node/from_table/table_name").asText().equals(QUERY)) {
          node.set("subquery", subquery);
        } else if (node.at("/column_names/0").asText().equals(OPERAND)) {
          Ast.replaceExpression(node, operand);
        }
      }
    }
  }
}
