package dev.lockstep.commit;

import static dev.lockstep.commit.testing.TestCommits.appendFiles;
import static dev.lockstep.commit.testing.TestCommits.createTables;
import static dev.lockstep.commit.testing.TestCommits.getFingerprint;
import static dev.lockstep.commit.testing.TestCommits.getTarget;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.catalog.Operation;
import dev.lockstep.commit.election.NodeIdentity;
import dev.lockstep.commit.intent.Intents;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.proto.CommitProtos.SequencerRequest;
import dev.lockstep.commit.proto.CommitProtos.SequencerResponse;
import dev.lockstep.commit.request.DataPackUploader;
import dev.lockstep.commit.request.SequencerTransport;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.sequencer.PublicationListener;
import dev.lockstep.commit.sequencer.SequencerHooks;
import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Messages;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.edit.SealedPack;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Commits that open their attempt with their submit. */
class DeferredAttemptTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final InMemoryCatalog catalog = new InMemoryCatalog();
  private final ObjectStore store = new InMemoryObjectStore();
  private final List<SequencerRequest> requests = new CopyOnWriteArrayList<>();
  private volatile CompletableFuture<Boolean> intentGate = CompletableFuture.completedFuture(true);
  private volatile CompletableFuture<SealedPack> sealedPack = new CompletableFuture<>();
  private volatile boolean isThrottled;
  private volatile CommitService sequencer;
  private CommitService writer;

  @BeforeEach
  void startNodes() {
    sequencer = startSequencer("first");
    SequencerTransport transport =
        (_, bytes) -> {
          SequencerRequest request = Messages.parse(SequencerRequest.parser(), bytes);
          if (request.hasOpen() || request.hasSubmit()) {
            requests.add(request);
          }
          return sequencer.getSequencerService().handleRequest(bytes);
        };
    writer =
        CommitService.start(
            CommitConfig.of(new NodeIdentity("writer", "writer"), transport)
                .withSequencerDuty(false),
            catalog.openSession(),
            store,
            new NodeCache(store::getRange, 1 << 24));
    new TestCommits(store).commitChanges(writer, "schema", createTables(1));
  }

  @AfterEach
  void stopNodes() {
    intentGate.complete(true);
    writer.close();
    sequencer.close();
  }

  @Test
  void commitsWithOneRequest() {
    assertThat(commitDeferred("key")).isEqualTo(new Outcome.Committed(2));

    assertThat(requests).hasSize(1);
    assertThat(countFiles()).isOne();
  }

  @Test
  void replaysOutcomeOfKey() {
    Outcome outcome = commitDeferred("key");
    Attempt retry = deferAttempt("key");

    assertThat(TestCommits.uploadAndSubmit(writer, retry, appendFiles(0))).isEqualTo(outcome);

    assertThat(retry.isSuperseded()).isTrue();
    assertThat(countFiles()).isOne();
  }

  @Test
  void storesPackOnlyAfterIntentIsDurable() {
    Attempt attempt = deferAttempt("key");
    intentGate = new CompletableFuture<>();
    sealedPack = new CompletableFuture<>();

    CompletableFuture<Outcome> outcome =
        SystemScheduler.INSTANCE.startTask(
            () -> TestCommits.uploadAndSubmit(writer, attempt, appendFiles(0)));
    assertThat(sealedPack).succeedsWithin(TIMEOUT);
    String packKey = sealedPack.join().getPackId().getObjectKey();
    SystemScheduler.INSTANCE.sleep(Duration.ofMillis(200));

    assertThat(store.findSize(packKey)).isEmpty();
    intentGate.complete(true);
    assertThat(outcome).succeedsWithin(TIMEOUT).isInstanceOf(Outcome.Committed.class);
    assertThat(store.findSize(packKey)).isPresent();
  }

  @Test
  void opensAttemptBeforeStoringLargePack() {
    Attempt attempt = deferAttempt("key");
    int fileBytes = DataPackUploader.MAX_ATTACHED_PACK_BYTES + 1;

    TestCommits.uploadAndSubmit(
        writer, attempt, pack -> ChangeSet.of(TestCommits.createAppend(pack, 0, fileBytes)));

    assertThat(requests).map(SequencerRequest::hasOpen).containsExactly(true, false);
    assertThat(store.findSize(attempt.getStagingPrefix().getDataPackKey())).isPresent();
    assertThat(countFiles()).isOne();
  }

  @Test
  void ignoresLateCopyOfDiscardedCommit() {
    SequencerRequest discarded = submitDiscardedCommit();

    assertThat(resendRequest(discarded).hasNotOpened()).isTrue();

    assertThat(writer.getCommitter().findOutcome("key")).isEqualTo(new KeyState.Absent());
  }

  @Test
  void ignoresLateCopyInNextTerm() {
    SequencerRequest discarded = submitDiscardedCommit();
    restartSequencer();

    assertThat(resendRequest(discarded).hasNotOpened()).isTrue();

    assertThat(writer.getCommitter().findOutcome("key")).isEqualTo(new KeyState.Absent());
  }

  @Test
  void ignoresLateCopyOfOpenAfterDiscard() {
    try (Attempt attempt = deferAttempt("key")) {
      writer.getCommitter().completeOpen(attempt);
    }

    assertThat(resendRequest(requests.getFirst()).hasAbsent()).isTrue();

    assertThat(writer.getCommitter().findOutcome("key")).isEqualTo(new KeyState.Absent());
  }

  @Test
  void commitsAttemptThatWasDeferredInEarlierTerm() {
    Attempt attempt = deferAttempt("key");
    restartSequencer();

    assertThat(TestCommits.uploadAndSubmit(writer, attempt, appendFiles(0)))
        .isInstanceOf(Outcome.Committed.class);

    assertThat(attempt.isSuperseded()).isFalse();
    assertThat(countFiles()).isOne();
  }

  private SequencerRequest submitDiscardedCommit() {
    isThrottled = true;
    assertThatThrownBy(() -> commitDeferred("key")).hasMessageContaining("throttled");
    isThrottled = false;
    return requests.getLast();
  }

  private void restartSequencer() {
    sequencer.close();
    sequencer = startSequencer("second");
    assertThat(writer.getCommitter().findOutcome("other")).isEqualTo(new KeyState.Absent());
  }

  private SequencerResponse resendRequest(SequencerRequest request) {
    return Messages.parse(
        SequencerResponse.parser(),
        sequencer.getSequencerService().handleRequest(request.toByteArray()));
  }

  private Outcome commitDeferred(String key) {
    return TestCommits.uploadAndSubmit(writer, deferAttempt(key), appendFiles(0));
  }

  /** A writer whose last response is too old opens the attempt at once, and so gets a new one. */
  private Attempt deferAttempt(String key) {
    while (true) {
      requests.clear();
      Attempt attempt =
          ((OpenResult.Opened)
                  writer
                      .getCommitter()
                      .deferAttempt(key, getFingerprint(key), "", ClientConnection.ALWAYS_OPEN))
              .attempt();
      if (attempt.isDeferred()) {
        return attempt;
      }
      attempt.close();
    }
  }

  private long countFiles() {
    return Snapshot.open(new NodeFetcher(store::getRange), RootEntry.readLatest(catalog).pointer())
        .getTable(getTarget(0).name())
        .countFiles();
  }

  private CommitService startSequencer(String name) {
    SequencerHooks hooks =
        SequencerHooks.DEFAULT
            .withThrottle(
                (_, _) -> {
                  if (isThrottled) {
                    throw new LockstepException(ErrorCode.OVERLOADED, "throttled");
                  }
                })
            .withListener(
                new PublicationListener() {
                  @Override
                  public void onSealed(SealedPack pack) {
                    sealedPack.complete(pack);
                  }

                  @Override
                  public void onPublished(SealedPack pack) {}
                });
    return CommitService.start(
        CommitConfig.of(new NodeIdentity(name, name), SequencerTransport.NONE).withHooks(hooks),
        delayIntents(catalog.openSession()),
        store,
        new NodeCache(store::getRange, 1 << 24));
  }

  private Catalog delayIntents(Catalog session) {
    return Reflection.newProxy(
        Catalog.class,
        (_, method, arguments) -> {
          if (method.getName().equals("transact")
              && arguments[0] instanceof List<?> operations
              && operations.stream()
                  .anyMatch(
                      operation ->
                          operation instanceof Operation.Create create
                              && create.path().startsWith(Intents.DIRECTORY))) {
            Futures.await(intentGate);
          }
          return method.invoke(session, arguments);
        });
  }
}
