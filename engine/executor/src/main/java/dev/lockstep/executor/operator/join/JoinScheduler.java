package dev.lockstep.executor.operator.join;

import com.google.common.collect.Lists;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.operator.ExecutionContext;
import dev.lockstep.executor.operator.Operator;
import dev.lockstep.executor.operator.PlanExecution;
import dev.lockstep.executor.operator.ProfiledOperator;
import dev.lockstep.executor.operator.UnionOperator;
import dev.lockstep.executor.plan.JoinGraph;
import dev.lockstep.executor.plan.JoinKey;
import dev.lockstep.executor.plan.JoinType;
import dev.lockstep.executor.plan.PlanNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Orders inner joins while it reads their build sides. It collects the relation that seems
 * smallest, narrows the others by its keys, and joins it with one whose rows it does not multiply.
 * The last relation is never collected. Used once. See journal/join-order.md.
 */
final class JoinScheduler {
  /** A build side with more rows per key is joined only if no other join is left. */
  private static final double MAX_EARLY_FAN_OUT = 1.25;

  /** A further filter on a relation costs about as much as probing this many of its rows. */
  private static final int MIN_ROWS_TO_NARROW_AGAIN = 256;

  private record Candidate(JoinRelation probe, JoinRelation build, double fanOut) {
    double estimateRowCount() {
      return probe.estimateRowCount() * fanOut;
    }
  }

  private final PlanExecution execution;
  private final List<JoinRelation> relations;
  private final JoinPredicates predicates;
  private final List<ColumnRef> outputs;
  private final Set<JoinRelation> narrowedRelations = new HashSet<>();

  JoinScheduler(JoinGraph graph, List<JoinRelation> inputs, PlanExecution execution) {
    this.execution = execution;
    this.relations = new ArrayList<>(inputs);
    this.predicates = new JoinPredicates(graph, execution::bindExpression);
    this.outputs = graph.getOutputs();
  }

  /** Returns an operator for the outputs of the graph. */
  Operator joinRelations() {
    while (relations.size() > 1) {
      List<JoinRelation> unread = new ArrayList<>(relations);
      unread.removeIf(JoinRelation::isCollected);
      List<Candidate> candidates = listCandidates(/* includesCrossProducts= */ false);
      List<Candidate> early = new ArrayList<>(candidates);
      early.removeIf(candidate -> candidate.fanOut > MAX_EARLY_FAN_OUT);
      if (!early.isEmpty()) {
        addJoin(Collections.min(early, Comparator.comparingDouble(Candidate::estimateRowCount)));
      } else if (unread.size() > 1) {
        JoinRelation smallest =
            Collections.min(unread, Comparator.comparingLong(JoinRelation::estimateRowCount));
        smallest.collectRows(execution);
        if (smallest.estimateRowCount() == 0) {
          return new UnionOperator(List.of());
        }
        unread.remove(smallest);
        narrowRelations(unread, smallest);
      } else {
        addJoin(
            Collections.min(
                candidates.isEmpty()
                    ? listCandidates(/* includesCrossProducts= */ true)
                    : candidates,
                Comparator.comparingDouble(Candidate::estimateRowCount)));
      }
    }
    return relations.getFirst().getOperator();
  }

  private List<Candidate> listCandidates(boolean includesCrossProducts) {
    List<Candidate> candidates = new ArrayList<>();
    for (JoinRelation build : relations) {
      for (JoinRelation probe : relations) {
        if (build.isCollected() && !probe.equals(build)) {
          List<Expression> keys =
              Lists.transform(predicates.listKeys(probe, build), JoinKey::right);
          if (includesCrossProducts || !keys.isEmpty() || predicates.hasCondition(probe, build)) {
            boolean isOnlyChoice = relations.size() == 2 && !probe.isCollected();
            double fanOut = isOnlyChoice ? 1 : build.estimateFanOut(keys, execution.getContext());
            candidates.add(new Candidate(probe, build, fanOut));
          }
        }
      }
    }
    return candidates;
  }

  private void narrowRelations(List<JoinRelation> targets, JoinRelation source) {
    ExecutionContext context = execution.getContext();
    for (JoinRelation target : targets) {
      List<JoinKey> keys = predicates.listKeys(target, source);
      if (keys.isEmpty()) {
        continue;
      }
      long rowCount = target.getOperator().estimateRowCount();
      if (!narrowedRelations.add(target) && rowCount < MIN_ROWS_TO_NARROW_AGAIN) {
        continue;
      }
      for (JoinKey key : keys) {
        JoinFilters.narrowByKey(
            target.getOperator(),
            rowCount,
            target.localizeColumns(key.left()),
            source.evaluateKeys(List.of(key.right()), context).getVector(0),
            key.isNullSafe(),
            context);
      }
    }
  }

  private void addJoin(Candidate candidate) {
    JoinRelation probe = candidate.probe;
    JoinRelation build = candidate.build;
    List<JoinKey> keys = predicates.removeKeys(probe, build);
    keys.replaceAll(
        key ->
            new JoinKey(
                probe.localizeColumns(key.left()),
                key.operator(),
                build.localizeColumns(key.right())));
    List<ColumnRef> pair = new ArrayList<>(probe.columns);
    pair.addAll(build.columns);
    List<Expression> conditions = predicates.removeConditions(probe, build);
    conditions.replaceAll(condition -> JoinRelation.localizeColumns(condition, pair));
    List<ColumnRef> columns = relations.size() == 2 ? outputs : selectRequiredColumns(pair);
    PlanNode.Join node =
        new PlanNode.Join(
            JoinType.INNER,
            probe.node,
            build.node,
            probe.columns.size(),
            keys,
            conditions,
            List.copyOf(
                Lists.transform(
                    columns, column -> new ColumnRef(pair.indexOf(column), column.type()))));
    Operator join =
        ProfiledOperator.profileJoin(
            JoinOperator.buildOnRight(node, probe.getOperator(), build.getOperator(), execution),
            probe.origin,
            build.origin);
    relations.remove(build);
    relations.set(
        relations.indexOf(probe),
        new JoinRelation(node, columns, join, () -> (long) candidate.estimateRowCount()));
  }

  private List<ColumnRef> selectRequiredColumns(List<ColumnRef> columns) {
    BitSet required = predicates.listColumns();
    outputs.forEach(column -> required.set(column.index()));
    List<ColumnRef> selected = new ArrayList<>(columns);
    selected.removeIf(column -> !required.get(column.index()));
    return selected;
  }
}
