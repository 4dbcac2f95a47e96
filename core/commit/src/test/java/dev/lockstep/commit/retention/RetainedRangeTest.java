package dev.lockstep.commit.retention;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.retention.RetainedRange.Reason;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RetainedRangeTest {
  @Test
  void distinguishesPinsTagsAndPeriod() {
    VersionSet retained = VersionSet.fromEndpoints(List.of(2L, 3L, 5L, 7L, 9L, Long.MAX_VALUE));

    assertThat(RetainedRange.listRanges(retained, Set.of(2L, 5L, 9L)))
        .containsExactly(
            new RetainedRange(2, 2L, Reason.TAG),
            new RetainedRange(5, 6L, Reason.PIN),
            new RetainedRange(9, null, Reason.PERIOD));
  }
}
