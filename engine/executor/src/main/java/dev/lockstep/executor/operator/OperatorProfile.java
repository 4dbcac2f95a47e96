package dev.lockstep.executor.operator;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.CaseFormat;
import com.google.common.collect.Iterables;
import dev.lockstep.executor.plan.JoinGraph;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.format.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** What one operator and its forks have returned, for EXPLAIN ANALYZE. Counting is thread-safe. */
public final class OperatorProfile {
  private final String description;
  private final List<OperatorProfile> inputs = new ArrayList<>();
  private final LongAdder rowCount = new LongAdder();
  private final LongAdder elapsedNanos = new LongAdder();
  private @Nullable OperatorProfile parent;

  OperatorProfile(String description) {
    this.description = description;
  }

  /** Returns a new profile, which is the last input of this one. */
  OperatorProfile addInput(String inputDescription) {
    OperatorProfile input = new OperatorProfile(inputDescription);
    input.parent = this;
    inputs.add(input);
    return input;
  }

  /** Returns a new profile that replaces this one and {@code sibling}, and has them as inputs. */
  OperatorProfile insertParent(String parentDescription, OperatorProfile sibling) {
    OperatorProfile oldParent = requireNonNull(parent);
    OperatorProfile inserted = oldParent.addInput(parentDescription);
    for (OperatorProfile input : List.of(this, sibling)) {
      oldParent.inputs.remove(input);
      inserted.inputs.add(input);
      inserted.addNanos(input.elapsedNanos.sum());
      input.parent = inserted;
    }
    return inserted;
  }

  @Nullable OperatorProfile getParent() {
    return parent;
  }

  /** Adds the operators below the root of {@code result}, which is another run of this operator. */
  synchronized void addRun(OperatorProfile result) {
    addInputCounts(result.inputs.getFirst());
  }

  private void addInputCounts(OperatorProfile other) {
    List<OperatorProfile> unmatched = new ArrayList<>(inputs);
    for (OperatorProfile source : other.inputs) {
      OperatorProfile target =
          Iterables.tryFind(unmatched, input -> input.description.equals(source.description))
              .or(() -> addInput(source.description));
      unmatched.remove(target);
      target.addRows(source.rowCount.sum());
      target.addNanos(source.elapsedNanos.sum());
      target.addInputCounts(source);
    }
  }

  void addRows(long count) {
    rowCount.add(count);
  }

  void addNanos(long nanos) {
    elapsedNanos.add(nanos);
  }

  /** Returns a line for each operator below this one, indented by its depth. */
  List<String> describeInputs() {
    List<String> lines = new ArrayList<>();
    for (OperatorProfile input : inputs) {
      lines.add(
          String.format(
              Locale.ROOT,
              "%s rows=%d time=%.2fms",
              input.description,
              input.rowCount.sum(),
              input.elapsedNanos.sum() / 1e6));
      input.describeInputs().forEach(line -> lines.add("  " + line));
    }
    return lines;
  }

  static String describeNode(PlanNode node, List<Table> tables) {
    return switch (node) {
      case PlanNode.TableScan scan -> "table_scan " + tables.get(scan.tableIndex()).getName();
      case PlanNode.Join join when JoinGraph.hasSeveralJoins(join) -> "multi_join";
      case PlanNode.Join join -> Ascii.toLowerCase(join.type().name()) + "_join";
      default ->
          CaseFormat.UPPER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, node.getClass().getSimpleName());
    };
  }
}
