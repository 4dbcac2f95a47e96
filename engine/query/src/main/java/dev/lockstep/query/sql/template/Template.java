package dev.lockstep.query.sql.template;

import dev.lockstep.query.sql.name.Scan;
import java.util.List;
import java.util.Optional;

/**
 * A validated statement, shared by all statements that differ from it only in literals. It depends
 * on no version and no user.
 *
 * @param deterministic whether equal arguments and table contents give an equal result
 * @param hasVolatileValue whether it can differ between runs with the same rows and {@code now()}
 * @param hasRandomValue whether it calls a random function or draws a sample
 * @param mayReadUnwrittenNames whether it can depend on a column that it neither names nor selects
 * @param readsNow whether it depends on {@code now()}
 * @param hasRandomFilter whether an ON condition calls a random function
 * @param hasSortedWindow whether it has one of the {@link SortedWindows}
 * @param hasRangeJoin whether it has one of the {@link RangeJoins}
 * @param usesVariant whether it names the type VARIANT or one of its functions
 * @param hasAliasedSeries whether the alias of a table function also names its column
 * @param hasSimplifiableCondition whether {@link ConditionSimplifier}, {@link SharedCrossProducts}
 *     or {@link CastKeyFilters} may change it
 * @param hasCountBesideSubquery whether it may need {@link CorrelatedCounts}
 * @param mayCorrelate whether it may need {@link CorrelatedSubqueries}
 * @param correlationProbe the statement that {@link RepeatedTotals} binds, with the same scans
 */
public record Template(
    Fragment body,
    List<Scan> scans,
    int parameterCount,
    boolean deterministic,
    boolean hasVolatileValue,
    boolean hasRandomValue,
    boolean mayReadUnwrittenNames,
    boolean readsNow,
    boolean hasRandomFilter,
    boolean hasSortedWindow,
    boolean hasRangeJoin,
    boolean usesVariant,
    boolean hasAliasedSeries,
    boolean hasSimplifiableCondition,
    boolean hasCountBesideSubquery,
    boolean mayCorrelate,
    Optional<Fragment> correlationProbe,
    SessionKeywords keywords,
    SlotAnalysis slots) {
  public Template withParts(Fragment newBody, List<Scan> newScans) {
    return new Template(
        newBody,
        newScans,
        parameterCount,
        deterministic,
        hasVolatileValue,
        hasRandomValue,
        mayReadUnwrittenNames,
        readsNow,
        hasRandomFilter,
        hasSortedWindow,
        hasRangeJoin,
        usesVariant,
        hasAliasedSeries,
        hasSimplifiableCondition,
        hasCountBesideSubquery,
        mayCorrelate,
        correlationProbe,
        keywords,
        slots);
  }
}
