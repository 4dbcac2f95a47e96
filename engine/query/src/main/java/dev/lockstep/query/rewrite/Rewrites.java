package dev.lockstep.query.rewrite;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.query.rewrite.cast.ComparedText;
import dev.lockstep.query.rewrite.cast.HexLiterals;
import dev.lockstep.query.rewrite.cast.IntegerParameters;
import dev.lockstep.query.rewrite.cast.JsonNumbers;
import dev.lockstep.query.rewrite.cast.LongDecimals;
import dev.lockstep.query.rewrite.cast.NarrowingCasts;
import dev.lockstep.query.rewrite.cast.OffsetLiterals;
import dev.lockstep.query.rewrite.cast.RoundedStrings;
import dev.lockstep.query.rewrite.cast.WideDecimals;
import dev.lockstep.query.rewrite.defect.AliasKeys;
import dev.lockstep.query.rewrite.defect.ApproximateQuantiles;
import dev.lockstep.query.rewrite.defect.CastKeyFilters;
import dev.lockstep.query.rewrite.defect.CommaJoinKeys;
import dev.lockstep.query.rewrite.defect.ConditionSimplifier;
import dev.lockstep.query.rewrite.defect.CorrelatedSubqueries;
import dev.lockstep.query.rewrite.defect.DefectivePlans;
import dev.lockstep.query.rewrite.defect.EmptyAggregates;
import dev.lockstep.query.rewrite.defect.ImpliedJoinKeys;
import dev.lockstep.query.rewrite.defect.ListExtremes;
import dev.lockstep.query.rewrite.defect.ListQuantifiers;
import dev.lockstep.query.rewrite.defect.OrderedWindowArguments;
import dev.lockstep.query.rewrite.defect.RandomFilters;
import dev.lockstep.query.rewrite.defect.RangeJoins;
import dev.lockstep.query.rewrite.defect.RepeatedWithClauses;
import dev.lockstep.query.rewrite.defect.SharedCrossProducts;
import dev.lockstep.query.rewrite.defect.StrftimeGuard;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Every {@link Rewrite}, in the order in which they apply. */
public final class Rewrites {
  public static final List<Rewrite> ALL =
      List.of(
          // For each template.
          new RepeatedWithClauses(),
          new ListQuantifiers(),
          new OrderedWindowArguments(),
          new EmptyAggregates(),
          new ApproximateQuantiles(),
          new StrftimeGuard(),
          new AliasKeys(),
          new ImpliedJoinKeys(),
          new RandomFilters(),
          new CommaJoinKeys(),
          new RangeJoins(),
          // For each query. The first two put placeholders for values, which the others inline.
          new HexLiterals(),
          new OffsetLiterals(),
          new LongDecimals(),
          new ConditionSimplifier(),
          new SharedCrossProducts(),
          new CastKeyFilters(),
          new CorrelatedSubqueries(),
          // For each statement. The first two bind it again, which would undo the others.
          new IntegerParameters(),
          new JsonNumbers(),
          new DefectivePlans(),
          new RoundedStrings(),
          new NarrowingCasts(),
          new WideDecimals(),
          new ComparedText(),
          new ListExtremes());

  private Rewrites() {}

  /**
   * Returns {@code sql} with the casts that the Java executor needs for any values in its slots, or
   * empty if DuckDB cannot tell which those are.
   */
  public static Optional<String> rewriteForJava(RewriteContext context, String sql) {
    StatementDraft statement = StatementDraft.createWithSlots(context, sql);
    if (statement.getPlans().isEmpty()) {
      return Optional.empty();
    }
    ALL.stream()
        .filter(Rewrite::isNeededByJava)
        .forEach(rewrite -> rewrite.rewriteStatement(statement));
    return Optional.of(statement.getSql());
  }

  /** Returns whether plain DuckDB could give {@code sql}, which reads no table, another value. */
  public static boolean changeResult(Execution execution, String sql) {
    StatementDraft statement =
        new StatementDraft(new RewriteContext(execution, UnaryOperator.identity()), _ -> sql);
    try {
      ALL.forEach(rewrite -> rewrite.rewriteStatement(statement));
      return !statement.getSql().equals(sql);
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.INVALID_SQL) {
        throw e;
      }
      return true;
    }
  }
}
