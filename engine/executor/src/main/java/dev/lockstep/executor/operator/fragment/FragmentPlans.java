package dev.lockstep.executor.operator.fragment;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.operator.ExecutionContext;
import dev.lockstep.executor.operator.MemoryScope;
import dev.lockstep.executor.operator.PlanExecution;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.executor.rollup.SplitAggregate;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Finds the scans that fragments may divide, and runs the first stage of an aggregation. */
public final class FragmentPlans {
  private FragmentPlans() {}

  /** Returns {@code root} and all nodes below it, parents first. */
  static List<PlanNode> listNodes(PlanNode root) {
    return ImmutableList.copyOf(Traverser.forTree(PlanNode::listInputs).depthFirstPreOrder(root));
  }

  /**
   * Returns the scans for which the rows of {@code node} are the union of its rows for each part of
   * that scan. The rest of the plan must give every node the same rows.
   */
  static List<PlanNode.TableScan> listDivisibleScans(PlanNode node) {
    return switch (node) {
      case PlanNode.TableScan scan -> List.of(scan);
      case PlanNode.Filter filter -> listDivisibleScans(filter.input());
      case PlanNode.Project project -> listDivisibleScans(project.input());
      case PlanNode.Join join -> {
        List<PlanNode.TableScan> scans = new ArrayList<>();
        if (join.type().canFilterLeft() && isRepeatable(join.right())) {
          scans.addAll(listDivisibleScans(join.left()));
        }
        if (join.type().canFilterRight() && isRepeatable(join.left())) {
          scans.addAll(listDivisibleScans(join.right()));
        }
        yield scans;
      }
      case PlanNode.OneRow _,
          PlanNode.Aggregate _,
          PlanNode.Sort _,
          PlanNode.TopRows _,
          PlanNode.Limit _,
          PlanNode.Window _,
          PlanNode.Union _,
          PlanNode.Series _,
          PlanNode.With _,
          PlanNode.CteScan _ ->
          List.of();
    };
  }

  /** Ties, and the order of a floating-point sum, could give two nodes different rows. */
  private static boolean isRepeatable(PlanNode node) {
    boolean isDetermined =
        switch (node) {
          case PlanNode.TableScan _,
              PlanNode.OneRow _,
              PlanNode.Filter _,
              PlanNode.Project _,
              PlanNode.Union _,
              PlanNode.Series _ ->
              true;
          case PlanNode.Join join -> !join.type().isAsOf();
          case PlanNode.Aggregate _,
              PlanNode.Sort _,
              PlanNode.TopRows _,
              PlanNode.Limit _,
              PlanNode.Window _,
              PlanNode.With _,
              PlanNode.CteScan _ ->
              false;
        };
    return isDetermined && Iterables.all(node.listInputs(), FragmentPlans::isRepeatable);
  }

  /**
   * Returns the encoded groups of one fragment of the plan {@code root}.
   *
   * @param scanner opens the divided scan on the files of the fragment
   */
  public static byte[] computeGroups(
      PlanNode root,
      List<Table> tables,
      List<List<Expression.Constant>> parameters,
      ExecutionContext context,
      FragmentRunner.Task task,
      Function<ScanRequest, Scan> scanner) {
    PlanNode.Aggregate partial =
        SplitAggregate.splitAggregate((PlanNode.Aggregate) listNodes(root).get(task.nodeIndex()))
            .orElseThrow()
            .partial();
    try (MemoryScope memory = new MemoryScope(context);
        PlanExecution execution =
            PlanExecution.openFragment(
                partial,
                tables,
                parameters,
                memory,
                new FragmentInputs.Files(task.tableIndex(), scanner))) {
      return FragmentCodec.encodeRows(execution, task.maxResultBytes());
    }
  }
}
