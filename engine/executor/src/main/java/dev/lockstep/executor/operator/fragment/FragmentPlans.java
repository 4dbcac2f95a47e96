package dev.lockstep.executor.operator.fragment;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.graph.Traverser;
import dev.lockstep.executor.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;

/** Finds the scans that fragments may divide. */
final class FragmentPlans {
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
    Multiset<Integer> tableIndexes = HashMultiset.create();
    Iterables.filter(listNodes(node), PlanNode.TableScan.class)
        .forEach(scan -> tableIndexes.add(scan.tableIndex()));
    return listDistributiveScans(node).stream()
        .filter(scan -> tableIndexes.count(scan.tableIndex()) == 1)
        .toList();
  }

  private static List<PlanNode.TableScan> listDistributiveScans(PlanNode node) {
    return switch (node) {
      case PlanNode.TableScan scan -> List.of(scan);
      case PlanNode.Filter filter -> listDistributiveScans(filter.input());
      case PlanNode.Project project -> listDistributiveScans(project.input());
      case PlanNode.Join join -> {
        List<PlanNode.TableScan> scans = new ArrayList<>();
        if (join.type().canFilterLeft() && isRepeatable(join.right())) {
          scans.addAll(listDistributiveScans(join.left()));
        }
        if (join.type().canFilterRight() && isRepeatable(join.left())) {
          scans.addAll(listDistributiveScans(join.right()));
        }
        yield scans;
      }
      case PlanNode.Unnest unnest -> listDistributiveScans(unnest.input());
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
              PlanNode.Unnest _,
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
}
