package dev.lockstep.benchmark.workload.dashboards;

/**
 * Other statements on the tables of the dashboards, which show whether an engine's gains
 * generalize.
 */
public final class HoldoutWorkload extends DashboardsWorkload {
  public HoldoutWorkload() {
    super(HoldoutPages.PAGES);
  }
}
