package dev.lockstep.simulation.runtime;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.common.LockstepException;
import dev.lockstep.simulation.runtime.FaultInjector.Fault;
import dev.lockstep.simulation.runtime.Network.Link;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/** An in-memory catalog behind the simulated network, with replicas that can lag. */
public final class CatalogServer {
  private static final Link LINK =
      new Link(Duration.ofNanos(300_000), Duration.ofMillis(4), Duration.ofSeconds(1));
  private static final Duration SESSION_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration MAX_REPLICA_LAG = Duration.ofSeconds(10);

  private final Network network;
  private final InMemoryCatalog state = new InMemoryCatalog();
  private final Map<String, NavigableMap<Long, Optional<Entry>>> historyByPath = new HashMap<>();

  private long transactionCount;

  public CatalogServer(Network network) {
    this.network = network;
  }

  /** Returns the current state, without delays or faults. */
  public Catalog getState() {
    return state;
  }

  /** Returns a number that changes whenever the state may have changed. */
  public long getTransactionCount() {
    return transactionCount;
  }

  public Catalog connectClient(SimulatedProcess process) {
    InMemoryCatalog session = state.openSession();
    var _ =
        process
            .getExit()
            .thenRun(
                () -> network.getLoop().scheduleEvent(SESSION_TIMEOUT, session::expireSession));
    return new Client(process, session);
  }

  private TransactionResult applyTransaction(Catalog session, List<Operation> operations) {
    operations.forEach(
        operation ->
            historyByPath.computeIfAbsent(
                operation.path(), path -> new TreeMap<>(Map.of(Long.MIN_VALUE, state.read(path)))));
    TransactionResult result = session.transact(operations);
    transactionCount++;
    for (Operation operation : operations) {
      historyByPath
          .computeIfAbsent(operation.path(), _ -> new TreeMap<>())
          .put(network.getLoop().getNanos(), state.read(operation.path()));
    }
    return result;
  }

  private Optional<Entry> readReplica(String path) {
    FaultInjector faults = network.getFaults();
    NavigableMap<Long, Optional<Entry>> history = historyByPath.get(path);
    if (history == null || !faults.drawFault(Fault.STALE_READ)) {
      return state.read(path);
    }
    Duration lag = faults.drawDuration(LINK.maxDelay(), MAX_REPLICA_LAG);
    return history
        .headMap(network.getLoop().getNanos() - lag.toNanos(), true)
        .sequencedValues()
        .getLast();
  }

  private final class Client implements Catalog {
    private final SimulatedProcess process;
    private final InMemoryCatalog session;

    Client(SimulatedProcess process, InMemoryCatalog session) {
      this.process = process;
      this.session = session;
    }

    @Override
    public Optional<Entry> read(String path) {
      return sendRequest(() -> state.read(path));
    }

    @Override
    public Optional<Entry> readStale(String path) {
      return sendRequest(() -> readReplica(path));
    }

    @Override
    public List<String> list(String directory) {
      return sendRequest(() -> state.list(directory));
    }

    /** Takes two steps, because the entries of a real listing are not one snapshot. */
    @Override
    public List<Entry> listEntries(String directory) {
      List<String> names = list(directory);
      return sendRequest(
          () ->
              names.stream().flatMap(name -> state.read(directory + "/" + name).stream()).toList());
    }

    @Override
    public List<Entry> listEntriesStale(String directory) {
      return sendRequest(
          () ->
              state.list(directory).stream()
                  .flatMap(name -> readReplica(directory + "/" + name).stream())
                  .toList());
    }

    @Override
    public TransactionResult transact(List<Operation> operations) {
      Operation.checkTransaction(operations);
      try {
        return sendRequest(() -> applyTransaction(session, operations));
      } catch (LockstepException e) {
        return new TransactionResult.Unknown(e.getMessage());
      }
    }

    /** Never notifies: notifications are hints that can be arbitrarily late. */
    @Override
    public Subscription watch(String path, Runnable listener) {
      return () -> {};
    }

    @Override
    public Subscription watchSession(Runnable listener) {
      return () -> {};
    }

    @Override
    public void close() {
      session.close();
    }

    private <T> T sendRequest(Supplier<T> handler) {
      return network.sendRequest(process, LINK, Runnable::run, false, handler);
    }
  }
}
