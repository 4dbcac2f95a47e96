package dev.lockstep.commit;

import static dev.lockstep.commit.testing.TestCommits.appendFiles;
import static dev.lockstep.commit.testing.TestCommits.createTables;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.proto.CommitProtos.SequencerRequest;
import dev.lockstep.commit.proto.CommitProtos.SequencerResponse;
import dev.lockstep.commit.proto.CommitProtos.SubmitRequest;
import dev.lockstep.commit.sequencer.SequencerHooks;
import dev.lockstep.commit.testing.TestCluster;
import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.common.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ResentSubmitTest {
  private final TestCluster cluster = new TestCluster();
  private final TestCommits commits = new TestCommits(cluster.getStore());
  private final AtomicInteger admissionCount = new AtomicInteger();
  private volatile CompletableFuture<Boolean> admissionGate =
      CompletableFuture.completedFuture(true);

  @AfterEach
  void stopNodes() {
    admissionGate.complete(true);
    cluster.close();
  }

  @Test
  @Timeout(60)
  void processesCopiesOfRunningSubmitOnce() throws Exception {
    CommitService node =
        cluster.startNode(
            "first",
            SequencerHooks.DEFAULT.withThrottle(
                (_, _) -> {
                  admissionCount.incrementAndGet();
                  Futures.await(admissionGate);
                }));
    commits.commitChanges(node, "schema", createTables(1));
    Attempt attempt = TestCommits.openAttempt(node, "key");
    SubmitRequest.Builder submit =
        SubmitRequest.newBuilder()
            .setAttempt(attempt.toReference())
            .setChangeSet(commits.stageChanges(attempt, appendFiles(0)).toBytes());
    byte[] request = SequencerRequest.newBuilder().setSubmit(submit).build().toByteArray();
    admissionCount.set(0);
    admissionGate = new CompletableFuture<>();

    List<FutureTask<byte[]>> responses = new ArrayList<>();
    for (int count = 0; count < 3; count++) {
      responses.add(new FutureTask<>(() -> node.getSequencerService().handleRequest(request)));
      Thread thread = Thread.ofPlatform().start(responses.getLast());
      while (admissionCount.get() == 0
          || !Set.of(Thread.State.WAITING, Thread.State.TIMED_WAITING)
              .contains(thread.getState())) {
        Thread.sleep(1);
      }
    }
    admissionGate.complete(true);

    for (FutureTask<byte[]> response : responses) {
      assertThat(SequencerResponse.parseFrom(response.get()).getFinished().getCommittedVersion())
          .isEqualTo(2);
    }
    assertThat(admissionCount).hasValue(1);
    attempt.close();
  }
}
