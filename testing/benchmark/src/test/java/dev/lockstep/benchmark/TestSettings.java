package dev.lockstep.benchmark;

import dev.lockstep.benchmark.workload.FleetWorkload;
import dev.lockstep.benchmark.workload.Workload;
import dev.lockstep.benchmark.workload.WorkloadSettings;

/** Small settings for tests. */
public final class TestSettings {
  private TestSettings() {}

  /** Returns two datasets, in which overlaps and deletes are frequent. */
  public static WorkloadSettings createWorkload(Workload workload, boolean isAppendOnly) {
    return createWorkload(workload, "test", isAppendOnly);
  }

  public static WorkloadSettings createWorkload(
      Workload workload, String name, boolean isAppendOnly) {
    return new WorkloadSettings(
        workload, 7, name, isAppendOnly, 2, 20, 5, 3, 2, 3, 8, 100, 0.2, 0.3, 0.05, 1, 2_000, 3);
  }

  /** Returns the settings of the reference workload at 1x. */
  public static WorkloadSettings createReferenceWorkload() {
    return new WorkloadSettings(
        new FleetWorkload(),
        1,
        "fleet",
        false,
        60,
        2_000,
        200,
        10,
        4,
        5,
        40,
        1_000,
        0.02,
        0.02,
        0,
        1,
        0,
        30);
  }
}
