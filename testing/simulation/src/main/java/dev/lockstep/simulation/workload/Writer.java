package dev.lockstep.simulation.workload;

import com.google.protobuf.ByteString;
import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.KeyState;
import dev.lockstep.commit.OpenResult;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.simulation.check.History;
import dev.lockstep.simulation.cluster.Cluster;
import dev.lockstep.simulation.cluster.Request;
import dev.lockstep.simulation.cluster.Tables;
import dev.lockstep.simulation.runtime.SimulatedProcess;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Clients that commit. They share their requests, so that one key is often sent to several nodes at
 * once, and again long after its outcome.
 */
public final class Writer {
  private static final int PARTITION_COUNT = 3;

  private final Cluster cluster;
  private final History history;
  private final SimulatedProcess process;
  private final RandomGenerator random;
  private final List<Request> requests = new ArrayList<>();

  public Writer(Cluster cluster, History history, SimulatedProcess process) {
    this.cluster = cluster;
    this.history = history;
    this.process = process;
    this.random = process.getRandom();
  }

  public List<Request> getRequests() {
    return Collections.unmodifiableList(requests);
  }

  /** Sends a new request, resends one, or looks up a key. */
  public void runStep() {
    int choice = requests.isEmpty() ? 0 : random.nextInt(10);
    if (choice < 5) {
      sendRequest(createRequest());
    } else if (choice < 9) {
      sendRequest(chooseRequest());
    } else {
      lookUpKey(chooseRequest().key());
    }
  }

  /**
   * Looks up the newest key that has an outcome, which a deposed sequencer is least likely to know.
   */
  public void lookUpFinishedKey() {
    requests.reversed().stream()
        .map(Request::key)
        .filter(key -> history.findOutcome(key).isPresent())
        .findFirst()
        .ifPresent(this::lookUpKey);
  }

  /** Sends {@code request} to any node, once. */
  public Outcome sendRequest(Request request) {
    return random.nextInt(4) == 0
        ? uploadAndCommit(request)
        : cluster.sendRequest(
            process,
            cluster.chooseNode(),
            node -> new CommitEndpoint(history, node).commitRequest(request));
  }

  public KeyState lookUpKey(String key) {
    boolean wasFinished = history.findOutcome(key).isPresent();
    KeyState state =
        cluster.sendRequest(
            process, cluster.chooseNode(), node -> node.getCommitter().findOutcome(key));
    history.checkKeyState(key, state, wasFinished);
    return state;
  }

  /** Follows the protocol of the Java client, which stages its own files. */
  private Outcome uploadAndCommit(Request request) {
    OpenResult opening =
        cluster.sendRequest(
            process,
            cluster.chooseNode(),
            node -> node.getCommitter().openClientAttempt(request.key()));
    return switch (opening) {
      case OpenResult.Finished(Outcome outcome) -> {
        history.checkOutcome(request.key(), outcome);
        yield outcome;
      }
      case OpenResult.Opened(Attempt attempt) -> {
        DataPack pack = new DataPack(attempt.getStagingPrefix().generatePackKey(random));
        EntryContent file = Tables.addFile(pack, List.of(request.createRow(attempt.getId())));
        cluster
            .connectStore(process)
            .putIfAbsent(pack.getObjectKey(), pack.finish(ByteString.EMPTY));
        yield cluster.sendRequest(
            process,
            cluster.chooseNode(),
            node -> new CommitEndpoint(history, node).commitUpload(request, attempt.getId(), file));
      }
    };
  }

  private Request createRequest() {
    List<Integer> tableIndexes =
        new ArrayList<>(IntStream.range(0, Tables.TABLE_COUNT).boxed().toList());
    Collections.shuffle(tableIndexes, random);
    Request request =
        new Request(
            "key" + requests.size(),
            tableIndexes.subList(0, 1 + random.nextInt(Tables.TABLE_COUNT)),
            random.nextInt(PARTITION_COUNT),
            random.nextInt(3) == 0);
    requests.add(request);
    return request;
  }

  /** Prefers the latest requests, which are often still in progress. */
  private Request chooseRequest() {
    int window = random.nextInt(3) == 0 ? requests.size() : Math.min(3, requests.size());
    return requests.get(requests.size() - 1 - random.nextInt(window));
  }
}
