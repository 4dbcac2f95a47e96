package dev.lockstep.commit;

import static dev.lockstep.commit.testing.TestCommits.appendFiles;
import static dev.lockstep.commit.testing.TestCommits.createTables;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.testing.TestCluster;
import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.storage.CountingObjectStore;
import dev.lockstep.storage.RequestType;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Work per commit grows with the tables touched, not with the warehouse or its history. */
class CommitCostTest {
  private static final int TABLES_PER_COMMIT = 20;
  private static final int MEASURED_COMMIT_COUNT = 64;

  /** A table's first entries bypass its file index, which is what could grow. */
  private static final int GROUPED_ENTRY_COUNT = 66;

  /** Per commit, each in a pack of its own, which is the worst case. */
  private record Cost(double metadataBytes, double requestCount, double coldRequestCount) {}

  @Test
  void staysWithinTwiceFrom200To20000Tables() {
    assertWithinTwice(measureCost(200, 10), measureCost(20_000, 10));
  }

  @Test
  void staysWithinTwiceFrom10To10000Versions() {
    assertWithinTwice(measureCost(200, 10), measureCost(200, 10_000));
  }

  private static void assertWithinTwice(Cost small, Cost large) {
    System.out.println("small=" + small + ", large=" + large);
    assertThat(large.metadataBytes()).isLessThanOrEqualTo(2 * small.metadataBytes());
    assertThat(large.coldRequestCount()).isLessThanOrEqualTo(2 * small.coldRequestCount());
    // One metadata pack, which holds the files too, and its version marker.
    assertThat(small.requestCount()).isEqualTo(2);
    assertThat(large.requestCount()).isEqualTo(2);
  }

  private static Cost measureCost(int tableCount, int versionCount) {
    try (TestCluster cluster = new TestCluster()) {
      CountingObjectStore store = cluster.getStore();
      TestCommits commits = new TestCommits(store);
      CommitService node = cluster.startNode("warm");
      commits.commitChanges(node, "schema", createTables(tableCount));
      for (int index = 0; index < GROUPED_ENTRY_COUNT; index++) {
        commits.commitChanges(node, "grouped" + index, appendFiles(chooseTables(0)));
      }
      for (int index = 1; index < versionCount; index++) {
        commits.commitChanges(node, "history" + index, appendFiles(chooseTables(index)));
      }

      store.resetCounts();
      for (int index = 0; index < MEASURED_COMMIT_COUNT; index++) {
        commits.commitChanges(node, "measured" + index, appendFiles(chooseTables(0)));
      }
      double metadataBytes = store.getByteCount(RequestType.PUT, PackId.ROOT);
      double requestCount = store.getRequestCount();

      cluster.stopNode("warm");
      CommitService coldNode = cluster.startNode("cold");
      assertThat(coldNode.getCommitter().findOutcome("cold")).isEqualTo(new KeyState.Absent());
      store.resetCounts();
      commits.commitChanges(coldNode, "cold", appendFiles(chooseTables(0)));
      return new Cost(
          metadataBytes / MEASURED_COMMIT_COUNT,
          requestCount / MEASURED_COMMIT_COUNT,
          store.getRequestCount());
    }
  }

  /** Cycles through the first 200 tables. */
  private static int[] chooseTables(int commitIndex) {
    int firstIndex = commitIndex % 10 * TABLES_PER_COMMIT;
    return IntStream.range(firstIndex, firstIndex + TABLES_PER_COMMIT).toArray();
  }
}
