package dev.lockstep.executor.plan;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;
import static java.util.Objects.requireNonNull;

import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.ScanFilters;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.executor.expression.ValueType.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Distributes the conditions of one join, and the conjuncts on its output. Used once. */
final class JoinPushdown {
  private final FilterPushdown pushdown;
  private final PlanNode.Join join;
  private final int leftCount;
  private final List<Expression> conjuncts;
  private final JoinType type;
  private final List<JoinKey> keys;
  private final List<Expression> conditions = new ArrayList<>();
  private final Set<Expression> leftConjuncts = new LinkedHashSet<>();
  private final Set<Expression> rightConjuncts = new LinkedHashSet<>();

  JoinPushdown(FilterPushdown pushdown, PlanNode.Join join, List<Expression> conjuncts) {
    this.pushdown = pushdown;
    this.join = join;
    this.leftCount = join.leftColumnCount();
    this.conjuncts = conjuncts;
    this.keys = new ArrayList<>(join.keys());
    this.type = chooseType(join, conjuncts);
  }

  /** Returns a type that omits the rows which {@code conjuncts} reject anyway. */
  private static JoinType chooseType(PlanNode.Join join, List<Expression> conjuncts) {
    int leftCount = join.leftColumnCount();
    boolean needsLeft =
        conjuncts.stream()
            .anyMatch(conjunct -> Expressions.rejectsNulls(conjunct, index -> index < leftCount));
    boolean needsRight =
        conjuncts.stream()
            .anyMatch(conjunct -> Expressions.rejectsNulls(conjunct, index -> index >= leftCount));
    ColumnRef mark = new ColumnRef(leftCount, ValueType.BOOLEAN);
    return switch (join.type()) {
      case LEFT, RIGHT, FULL -> {
        boolean keepsRight = join.type().keepsUnmatchedRight() && !needsLeft;
        if (join.type().keepsUnmatchedLeft() && !needsRight) {
          yield keepsRight ? JoinType.FULL : JoinType.LEFT;
        }
        yield keepsRight ? JoinType.RIGHT : JoinType.INNER;
      }
      case MARK -> {
        if (conjuncts.contains(mark)) {
          yield JoinType.SEMI;
        }
        yield conjuncts.contains(Expression.createPredicate("not", mark))
                && join.keys().stream().allMatch(JoinKey::isNullSafe)
            ? JoinType.ANTI
            : JoinType.MARK;
      }
      default -> join.type();
    };
  }

  PlanNode rewriteJoin() {
    if (join.type() == JoinType.MARK && type != JoinType.MARK) {
      Constant mark = new Constant(type == JoinType.SEMI ? 1L : 0L, ValueType.BOOLEAN);
      return pushdown.pushConjuncts(
          new PlanNode.Project(
              PlanNode.Join.of(type, join.left(), join.right(), keys, join.conditions()),
              Expressions.concat(join.left().listColumnRefs(), List.of(mark))),
          conjuncts);
    }
    checkSupported(
        type != JoinType.MARK || join.conditions().isEmpty(), JoinReader.INEQUALITY_REASON);
    List<Expression> kept = new ArrayList<>();
    join.conditions().forEach(this::addCondition);
    for (Expression conjunct : conjuncts) {
      if (type == JoinType.INNER) {
        addCondition(conjunct);
      } else if (!pushToInput(conjunct, type.canFilterLeft(), type.canFilterRight())) {
        pushImpliedFilters(conjunct, type.canFilterLeft(), type.canFilterRight());
        kept.add(conjunct);
      }
    }
    if (!type.keepsUnmatchedLeft()) {
      leftConjuncts.addAll(listNullTests(join.left(), JoinKey::left));
      leftConjuncts.addAll(
          transferConjuncts(
              Expressions.concat(List.copyOf(rightConjuncts), listKnownConjuncts(join.right())),
              JoinKey::right,
              JoinKey::left));
    }
    PlanNode left = pushdown.pushConjuncts(join.left(), List.copyOf(leftConjuncts));
    if (!type.keepsUnmatchedRight()) {
      if (type != JoinType.MARK) {
        rightConjuncts.addAll(listNullTests(join.right(), JoinKey::right));
      }
      rightConjuncts.addAll(
          transferConjuncts(
              Expressions.concat(List.copyOf(leftConjuncts), listKnownConjuncts(left)),
              JoinKey::left,
              JoinKey::right));
    }
    PlanNode right = pushdown.pushConjuncts(join.right(), List.copyOf(rightConjuncts));
    return FilterPushdown.addFilter(PlanNode.Join.of(type, left, right, keys, conditions), kept);
  }

  /** A NULL key has no match, which can make an outer join in {@code input} an inner one. */
  private List<Expression> listNullTests(PlanNode input, Function<JoinKey, Expression> side) {
    return keys.stream()
        .filter(key -> !key.isNullSafe())
        .map(side)
        .filter(key -> isOptionalColumn(key, input))
        .map(key -> Expression.createPredicate("is_not_null", key))
        .toList();
  }

  /** Returns whether {@code key} is a column that an outer join in {@code node} fills with NULL. */
  private static boolean isOptionalColumn(Expression key, PlanNode node) {
    if (!(ScanFilters.removeCasts(key) instanceof ColumnRef column)) {
      return false;
    }
    return switch (node) {
      case PlanNode.Project project ->
          isOptionalColumn(project.expressions().get(column.index()), project.input());
      case PlanNode.Filter filter -> isOptionalColumn(column, filter.input());
      case PlanNode.Join inner when column.index() < inner.leftColumnCount() ->
          inner.type().keepsUnmatchedRight() || isOptionalColumn(column, inner.left());
      case PlanNode.Join inner when inner.type().returnsPairs() ->
          inner.type().keepsUnmatchedLeft()
              || isOptionalColumn(
                  Expressions.shiftColumns(column, -inner.leftColumnCount()), inner.right());
      default -> false;
    };
  }

  private boolean pushToInput(Expression conjunct, boolean allowsLeft, boolean allowsRight) {
    if (allowsLeft && Expressions.readsOnlyBefore(conjunct, leftCount)) {
      leftConjuncts.add(conjunct);
      return true;
    }
    if (allowsRight && Expressions.readsOnlyFrom(conjunct, leftCount)) {
      rightConjuncts.add(Expressions.shiftColumns(conjunct, -leftCount));
      return true;
    }
    return false;
  }

  private void addCondition(Expression condition) {
    if (pushToInput(condition, !type.keepsUnmatchedLeft(), !type.keepsUnmatchedRight())) {
      return;
    }
    if (condition instanceof Call call && JoinKey.isEquality(call.name())) {
      for (List<Expression> operands : List.of(call.arguments(), call.arguments().reversed())) {
        Expression left = operands.getFirst();
        Expression right = operands.getLast();
        if (Expressions.readsOnlyBefore(left, leftCount)
            && Expressions.readsOnlyFrom(right, leftCount)
            && left.type().equals(right.type())
            && left.type().kind() != Kind.INTERVAL) {
          keys.add(new JoinKey(left, call.name(), Expressions.shiftColumns(right, -leftCount)));
          return;
        }
      }
    }
    pushImpliedFilters(condition, !type.keepsUnmatchedLeft(), !type.keepsUnmatchedRight());
    conditions.add(condition);
  }

  /** Filters each input by what {@code predicate}, an OR over both, requires of it alone. */
  private void pushImpliedFilters(Expression predicate, boolean allowsLeft, boolean allowsRight) {
    Expressions.findImpliedPredicate(
            predicate, part -> Expressions.readsOnlyBefore(part, leftCount))
        .ifPresent(implied -> pushToInput(implied, allowsLeft, /* allowsRight= */ false));
    Expressions.findImpliedPredicate(predicate, part -> Expressions.readsOnlyFrom(part, leftCount))
        .ifPresent(implied -> pushToInput(implied, /* allowsLeft= */ false, allowsRight));
  }

  /**
   * Returns what {@code known}, which holds on one side, implies for matching rows of the other.
   */
  private List<Expression> transferConjuncts(
      List<Expression> known,
      Function<JoinKey, Expression> source,
      Function<JoinKey, Expression> target) {
    Map<Integer, Expression> equivalents = new HashMap<>();
    for (JoinKey key : keys) {
      // 0.0 equals -0.0 without being interchangeable. A NULL that does not match still affects IN.
      if (source.apply(key) instanceof ColumnRef column
          && JoinKey.isEquality(key.operator())
          && !column.type().isFloating()
          && (type != JoinType.MARK || key.isNullSafe())) {
        equivalents.put(column.index(), target.apply(key));
      }
    }
    return translateConjuncts(known, equivalents);
  }

  private static List<Expression> translateConjuncts(
      List<Expression> known, Map<Integer, Expression> equivalents) {
    return known.stream()
        .filter(conjunct -> conjunct.listColumns().stream().allMatch(equivalents::containsKey))
        .map(
            conjunct ->
                conjunct.replaceColumns(column -> requireNonNull(equivalents.get(column.index()))))
        .distinct()
        .toList();
  }

  /** Returns predicates that every row of {@code node} satisfies. */
  private static List<Expression> listKnownConjuncts(PlanNode node) {
    return switch (node) {
      case PlanNode.TableScan scan -> scan.conjuncts();
      case PlanNode.Filter filter ->
          Expressions.concat(
              filter.predicate().splitConjuncts(), listKnownConjuncts(filter.input()));
      case PlanNode.Project project -> projectConjuncts(project.input(), project.expressions());
      case PlanNode.Aggregate aggregate ->
          projectConjuncts(aggregate.input(), aggregate.keys()).stream()
              .filter(aggregate::canFilterInput)
              .toList();
      case PlanNode.Join inner ->
          Expressions.concat(
              inner.type().canFilterLeft() ? listKnownConjuncts(inner.left()) : List.of(),
              inner.type().canFilterRight()
                  ? Expressions.rewriteAll(
                      listKnownConjuncts(inner.right()),
                      conjunct -> Expressions.shiftColumns(conjunct, inner.leftColumnCount()))
                  : List.of());
      default -> List.of();
    };
  }

  private static List<Expression> projectConjuncts(PlanNode input, List<Expression> outputs) {
    Map<Integer, Expression> equivalents = new HashMap<>();
    for (int i = 0; i < outputs.size(); i++) {
      if (outputs.get(i) instanceof ColumnRef column) {
        equivalents.put(column.index(), new ColumnRef(i, column.type()));
      }
    }
    return translateConjuncts(listKnownConjuncts(input), equivalents);
  }
}
