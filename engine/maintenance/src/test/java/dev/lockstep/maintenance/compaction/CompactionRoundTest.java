package dev.lockstep.maintenance.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompactionRoundTest {
  private static final long LARGE_BYTES = CompactionRound.LARGE_PLAN_BUDGET_BYTES;

  private static CompactionPlan createPlan(long inputBytes) {
    FileLocation location = new FileLocation("data/file.parquet", 0, inputBytes, 0, null);
    DataFile file = new DataFile(location, 1, 1, List.of(1), List.of(), Bounds.UNKNOWN);
    FileEntry entry = new FileEntry(1, 1, 1, 1, new EntryContent.Rows(file));
    return new CompactionPlan(
        /* table= */ null,
        List.of(new CompactionPlan.Rewrite(List.of(entry), false, false)),
        List.of());
  }

  private static List<CompactionPlan> createPlans(int count, long minInputBytes) {
    return IntStream.range(0, count).mapToObj(index -> createPlan(minInputBytes + index)).toList();
  }

  @Test
  void runsEverySmallPlan() {
    List<CompactionPlan> plans = createPlans(40, CompactionRound.MAX_SMALL_PLAN_BYTES / 2);

    CompactionRound round = CompactionRound.select(plans, new Random(1));

    assertThat(round.plans()).containsExactlyInAnyOrderElementsOf(plans);
    assertThat(round.deferredPlans()).isEmpty();
    assertThat(round.hasUsedBudget()).isFalse();
  }

  @Test
  void runsOneLargePlanPerRoundAndDefersNoneForever() {
    List<CompactionPlan> plans = createPlans(10, LARGE_BYTES);
    Random random = new Random(1);
    Set<CompactionPlan> selectedPlans = new HashSet<>();

    for (int roundIndex = 0; roundIndex < 100; roundIndex++) {
      CompactionRound round = CompactionRound.select(plans, random);
      assertThat(round.plans()).hasSize(1);
      assertThat(round.deferredPlans()).hasSize(9);
      assertThat(round.hasUsedBudget()).isTrue();
      selectedPlans.addAll(round.plans());
    }

    assertThat(selectedPlans).containsExactlyInAnyOrderElementsOf(plans);
  }
}
