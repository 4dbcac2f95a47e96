package dev.lockstep.maintenance.compaction;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The plans that one round runs. A dataset's new files wait while a round runs, so its length must
 * not grow with the dataset; see journal/compaction-policy.md.
 *
 * @param deferredPlans the large plans that wait for a later round
 * @param hasUsedBudget whether large plans filled the round, so that more may be due
 */
record CompactionRound(
    List<CompactionPlan> plans, List<CompactionPlan> deferredPlans, boolean hasUsedBudget) {
  /** A plan up to this size is never deferred. */
  static final long MAX_SMALL_PLAN_BYTES = 4 << 20;

  /** A round takes large plans until they reach this size, so it always takes one. */
  static final long LARGE_PLAN_BUDGET_BYTES = 16 << 20;

  /** Takes the large plans in random order, so that none is deferred forever. */
  static CompactionRound select(List<CompactionPlan> duePlans, RandomGenerator random) {
    List<CompactionPlan> shuffledPlans = new ArrayList<>(duePlans);
    Collections.shuffle(shuffledPlans, random);
    List<CompactionPlan> plans = new ArrayList<>();
    List<CompactionPlan> deferredPlans = new ArrayList<>();
    long largePlanBytes = 0;
    for (CompactionPlan plan : shuffledPlans) {
      long inputBytes = plan.getInputBytes();
      if (inputBytes <= MAX_SMALL_PLAN_BYTES) {
        plans.add(plan);
      } else if (largePlanBytes < LARGE_PLAN_BUDGET_BYTES) {
        plans.add(plan);
        largePlanBytes += inputBytes;
      } else {
        deferredPlans.add(plan);
      }
    }
    return new CompactionRound(plans, deferredPlans, largePlanBytes >= LARGE_PLAN_BUDGET_BYTES);
  }
}
