package dev.lockstep.executor.plan;

import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.ValueType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Moves predicates toward the scans. A moved predicate may fail on a row that it would not have
 * seen; like any other error, that runs the statement in DuckDB.
 */
final class FilterPushdown {
  /** For each CTE, the conjuncts that each of its scans applies. */
  private final Map<Integer, List<List<Expression>>> cteConjuncts = new HashMap<>();

  private FilterPushdown() {}

  /** Rewrites a plan whose columns have not been pruned. */
  static PlanNode rewritePlan(PlanNode plan) {
    return new FilterPushdown().pushConjuncts(plan, List.of());
  }

  static PlanNode addFilter(PlanNode input, List<Expression> conjuncts) {
    return conjuncts.isEmpty()
        ? input
        : new PlanNode.Filter(
            input, Expression.combineConjuncts(conjuncts), input.listColumnRefs());
  }

  /** Returns a plan for the rows of {@code node} that satisfy {@code conjuncts}. */
  PlanNode pushConjuncts(PlanNode node, List<Expression> conjuncts) {
    return switch (node) {
      case PlanNode.TableScan scan ->
          new PlanNode.TableScan(
              scan.tableIndex(),
              scan.columns(),
              scan.outputCount(),
              conjuncts.stream().distinct().toList());
      case PlanNode.OneRow _ -> addFilter(node, conjuncts);
      case PlanNode.Filter filter ->
          pushConjuncts(
              filter.input(),
              Expressions.concat(Expressions.extractConjuncts(filter.predicate()), conjuncts));
      case PlanNode.Project project ->
          pushThrough(
              project.input(),
              conjuncts,
              conjunct -> Expressions.substituteColumns(conjunct, project.expressions()),
              input -> new PlanNode.Project(input, project.expressions()));
      case PlanNode.Aggregate aggregate ->
          pushThrough(
              aggregate.input(),
              conjuncts,
              conjunct ->
                  aggregate.canFilterInput(conjunct)
                      ? Expressions.substituteColumns(conjunct, aggregate.keys())
                      : Optional.empty(),
              input ->
                  AggregateMerging.mergeWithInput(
                      new PlanNode.Aggregate(
                          input,
                          aggregate.keys(),
                          aggregate.calls(),
                          aggregate.groupingSets(),
                          aggregate.groupingCalls())));
      case PlanNode.Join join ->
          JoinOrder.rewriteJoin(
              join,
              conjuncts,
              (ordered, remapped) -> new JoinPushdown(this, ordered, remapped).rewriteJoin());
      case PlanNode.Sort sort ->
          new PlanNode.Sort(pushConjuncts(sort.input(), conjuncts), sort.sortKeys());
      case PlanNode.TopRows top ->
          pushThrough(
              top.input(),
              conjuncts,
              conjunct -> keepIfOnPartitionKeys(conjunct, top.partitionKeys()),
              input ->
                  new PlanNode.TopRows(input, top.partitionKeys(), top.sortKeys(), top.count()));
      case PlanNode.Limit limit ->
          addFilter(
              new PlanNode.Limit(
                  pushConjuncts(limit.input(), List.of()), limit.count(), limit.offset()),
              conjuncts);
      case PlanNode.Window window -> pushThroughWindow(window, conjuncts);
      case PlanNode.Union union ->
          new PlanNode.Union(
              union.inputs().stream().map(input -> pushConjuncts(input, conjuncts)).toList(),
              union.types());
      case PlanNode.Series series ->
          pushThroughRepetition(
              series.input(),
              conjuncts,
              input -> new PlanNode.Series(input, series.arguments(), series.includesStop()));
      case PlanNode.Unnest unnest ->
          pushThroughRepetition(
              unnest.input(), conjuncts, input -> new PlanNode.Unnest(input, unnest.lists()));
      case PlanNode.With with -> pushIntoCte(with, conjuncts);
      case PlanNode.CteScan scan -> {
        cteConjuncts.computeIfAbsent(scan.id(), _ -> new ArrayList<>()).add(conjuncts);
        yield addFilter(scan, conjuncts);
      }
    };
  }

  /**
   * Pushes the conjuncts that {@code translator} can express on {@code input}, and keeps the rest.
   */
  private PlanNode pushThrough(
      PlanNode input,
      List<Expression> conjuncts,
      Function<Expression, Optional<Expression>> translator,
      UnaryOperator<PlanNode> parentFactory) {
    List<Expression> pushed = new ArrayList<>();
    List<Expression> kept = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      Optional<Expression> translated = translator.apply(conjunct);
      if (translated.isEmpty()) {
        kept.add(conjunct);
        translated =
            Expressions.findImpliedPredicate(conjunct, part -> translator.apply(part).isPresent())
                .flatMap(translator);
      }
      translated.ifPresent(predicate -> pushed.addAll(predicate.splitConjuncts()));
    }
    return addFilter(parentFactory.apply(pushConjuncts(input, pushed)), kept);
  }

  /** Pushes through a node that repeats the rows of {@code input} and appends columns. */
  private PlanNode pushThroughRepetition(
      PlanNode input, List<Expression> conjuncts, UnaryOperator<PlanNode> nodeFactory) {
    int columnCount = input.listTypes().size();
    return pushThrough(
        input,
        conjuncts,
        conjunct ->
            Optional.of(conjunct).filter(_ -> Expressions.readsOnlyBefore(conjunct, columnCount)),
        nodeFactory);
  }

  private static Optional<Expression> keepIfOnPartitionKeys(
      Expression conjunct, List<Expression> partitionKeys) {
    return Optional.of(conjunct).filter(_ -> Expressions.readsOnlyKeys(conjunct, partitionKeys));
  }

  private PlanNode pushThroughWindow(PlanNode.Window window, List<Expression> conjuncts) {
    Optional<Expression> count = findMaxRowNumber(window, conjuncts);
    return pushThrough(
        window.input(),
        conjuncts,
        conjunct -> keepIfOnPartitionKeys(conjunct, window.partitionKeys()),
        input ->
            new PlanNode.Window(
                count.isEmpty()
                    ? input
                    : new PlanNode.TopRows(
                        input, window.partitionKeys(), window.sortKeys(), count.get()),
                window.partitionKeys(),
                window.sortKeys(),
                window.calls()));
  }

  /** Returns an upper bound that {@code conjuncts} put on a window's only call, a row number. */
  private static Optional<Expression> findMaxRowNumber(
      PlanNode.Window window, List<Expression> conjuncts) {
    if (window.calls().size() == 1
        && window.calls().getFirst().function().name().equals("row_number")) {
      for (Expression conjunct : conjuncts) {
        if (conjunct instanceof Call call
            && Set.of("=", "<", "<=").contains(call.name())
            && call.arguments().getFirst().equals(window.listColumnRefs().getLast())
            && call.arguments().getLast().listColumns().isEmpty()) {
          return Optional.of(call.arguments().getLast());
        }
      }
    }
    return Optional.empty();
  }

  /** The definition needs only the rows that one of its scans accepts. */
  private PlanNode pushIntoCte(PlanNode.With with, List<Expression> conjuncts) {
    PlanNode body = pushConjuncts(with.body(), conjuncts);
    List<List<Expression>> uses = cteConjuncts.remove(with.id());
    if (uses == null) {
      return body;
    }
    List<Expression> branches = uses.stream().map(Expression::combineConjuncts).distinct().toList();
    List<Expression> pushed =
        uses.contains(List.<Expression>of()) || branches.stream().anyMatch(Expressions::isLarge)
            ? List.of()
            : Expressions.extractConjuncts(
                branches.size() == 1
                    ? branches.getFirst()
                    : new Call("or", branches, ValueType.BOOLEAN));
    return new PlanNode.With(
        with.id(), pushConjuncts(with.definition(), pushed), with.columnIndexes(), body);
  }
}
