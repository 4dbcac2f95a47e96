package dev.lockstep.commit;

import static dev.lockstep.commit.testing.TestCommits.appendFiles;
import static dev.lockstep.commit.testing.TestCommits.createTables;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.commit.testing.TestCluster;
import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A sequencer whose metadata packs are not stored. */
class OverloadTest {
  private volatile CompletableFuture<Boolean> putGate = CompletableFuture.completedFuture(true);
  private final TestCluster cluster =
      new TestCluster(
          new InMemoryCatalog(),
          new ForwardingObjectStore(new InMemoryObjectStore()) {
            @Override
            public void putIfAbsent(String key, byte[] content) {
              if (key.startsWith(PackId.ROOT)) {
                Futures.await(putGate);
              }
              super.putIfAbsent(key, content);
            }
          });
  private final TestCommits commits = new TestCommits(cluster.getStore());
  private final CommitService node = cluster.startNode("first");

  @AfterEach
  void stopNodes() {
    putGate.complete(true);
    cluster.close();
  }

  @Test
  @Timeout(60)
  void refusesNewCommitsButNotMaintenanceUntilBacklogClears() {
    commits.commitChanges(node, "schema", createTables(1));
    putGate = new CompletableFuture<>();
    List<CompletableFuture<Outcome>> accepted =
        IntStream.range(0, 100)
            .mapToObj(index -> TestCommits.openAttempt(node, "key" + index))
            .toList()
            .stream()
            .map(
                attempt ->
                    CompletableFuture.supplyAsync(
                        () -> submitAppend(attempt), Futures.VIRTUAL_THREADS))
            .toList();

    String refusedKey = waitForRefusedKey();
    assertThat(node.getCommitter().findOutcome(refusedKey)).isInstanceOf(KeyState.Absent.class);
    Attempt maintenance = node.getCommitter().openMaintenanceAttempt();

    putGate.complete(true);
    maintenance.close();
    assertThat(accepted).allMatch(outcome -> Futures.await(outcome) instanceof Outcome.Committed);
    assertThat(commits.commitChanges(node, refusedKey, appendFiles(0)))
        .isEqualTo(new Outcome.Committed(2 + accepted.size()));
  }

  private Outcome submitAppend(Attempt attempt) {
    return node.getCommitter()
        .submit(
            attempt, commits.stageChanges(attempt, appendFiles(0)), ConflictChecker.CONSERVATIVE);
  }

  private String waitForRefusedKey() {
    for (int index = 0; ; index++) {
      String key = "probe" + index;
      try {
        var _ = node.getCommitter().openClientAttempt(key);
      } catch (LockstepException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.OVERLOADED);
        return key;
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
    }
  }
}
