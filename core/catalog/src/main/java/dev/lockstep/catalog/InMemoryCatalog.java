package dev.lockstep.catalog;

import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Operation.Check;
import dev.lockstep.catalog.Operation.Create;
import dev.lockstep.catalog.Operation.CreateEphemeral;
import dev.lockstep.catalog.Operation.Delete;
import dev.lockstep.catalog.Operation.Update;
import dev.lockstep.catalog.TransactionResult.Applied;
import dev.lockstep.catalog.TransactionResult.Reason;
import dev.lockstep.catalog.TransactionResult.Rejected;
import dev.lockstep.catalog.TransactionResult.Unknown;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A catalog in one process, for tests and simulation. Each instance is one client session; {@link
 * #openSession} adds another on the same data. It starts no thread and is deterministic: listeners
 * run on the writer's thread, after the transaction.
 */
public final class InMemoryCatalog implements Catalog {
  private record StoredEntry(Entry entry, @Nullable InMemoryCatalog owner) {}

  /** The data that all sessions share. Its monitor guards {@code entries} and the counter. */
  private static final class State {
    final NavigableMap<String, StoredEntry> entries = new TreeMap<>();
    final Map<String, Listeners> watches = new ConcurrentSkipListMap<>();
    long revisionCount;
  }

  private final State state;
  private final AtomicLong connectionId = new AtomicLong();
  private final Listeners sessionListeners = new Listeners();
  private volatile boolean closed;

  public InMemoryCatalog() {
    this(new State());
  }

  private InMemoryCatalog(State state) {
    this.state = state;
  }

  /** Returns another client of the same data, with its own ephemeral entries. */
  public InMemoryCatalog openSession() {
    return new InMemoryCatalog(state);
  }

  /** Deletes this client's ephemeral entries and replaces its session, as a long pause would. */
  public void expireSession() {
    deleteEphemeralEntries();
    sessionListeners.runAll();
  }

  /** Replaces this client's connection and keeps its session, as a restart of the servers does. */
  public void reconnect() {
    connectionId.incrementAndGet();
  }

  @Override
  public long getConnectionId() {
    return connectionId.get();
  }

  @Override
  public Optional<Entry> read(String path) {
    CatalogPaths.checkPath(path);
    synchronized (state) {
      checkOpen();
      return Optional.ofNullable(state.entries.get(path)).map(StoredEntry::entry);
    }
  }

  @Override
  public Optional<Entry> readStale(String path) {
    return read(path);
  }

  @Override
  public List<String> list(String directory) {
    return listEntries(directory).stream().map(Entry::getName).toList();
  }

  @Override
  public List<Entry> listEntries(String directory) {
    CatalogPaths.checkPath(directory);
    synchronized (state) {
      checkOpen();
      // '0' is the character after '/'.
      return state.entries.subMap(directory + '/', directory + '0').values().stream()
          .map(StoredEntry::entry)
          .filter(entry -> entry.path().lastIndexOf('/') == directory.length())
          .toList();
    }
  }

  @Override
  public List<Entry> listEntriesStale(String directory) {
    return listEntries(directory);
  }

  @Override
  public TransactionResult transact(List<Operation> operations) {
    Operation.checkTransaction(operations);
    Map<String, Optional<StoredEntry>> changes = new HashMap<>();
    Map<String, Revision> revisions = new HashMap<>();
    synchronized (state) {
      if (closed) {
        return new Unknown("the catalog client is closed");
      }
      for (int index = 0; index < operations.size(); index++) {
        Operation operation = operations.get(index);
        String path = operation.path();
        Optional<StoredEntry> current =
            changes.getOrDefault(path, Optional.ofNullable(state.entries.get(path)));
        Optional<Reason> violation = findViolation(operation, current);
        if (violation.isPresent()) {
          return new Rejected(index, violation.get());
        }
        stageChange(operation, current, changes);
      }
      changes.forEach(
          (path, change) ->
              change.ifPresentOrElse(
                  stored -> {
                    state.entries.put(path, stored);
                    revisions.put(path, stored.entry().revision());
                  },
                  () -> state.entries.remove(path)));
    }
    notifyWatches(changes.keySet());
    return new Applied(revisions);
  }

  @Override
  public Subscription watch(String path, Runnable listener) {
    CatalogPaths.checkPath(path);
    return state.watches.computeIfAbsent(path, _ -> new Listeners()).add(listener);
  }

  @Override
  public Subscription watchSession(Runnable listener) {
    return sessionListeners.add(listener);
  }

  @Override
  public void close() {
    closed = true;
    deleteEphemeralEntries();
  }

  private static Optional<Reason> findViolation(
      Operation operation, Optional<StoredEntry> current) {
    return switch (operation) {
      case Create _, CreateEphemeral _ -> current.map(_ -> Reason.ALREADY_EXISTS);
      case Update update -> compareRevision(update.expectedRevision(), current);
      case Delete delete -> compareRevision(delete.expectedRevision(), current);
      case Check check -> compareRevision(check.expectedRevision(), current);
    };
  }

  private static Optional<Reason> compareRevision(
      Revision expectedRevision, Optional<StoredEntry> current) {
    if (current.isEmpty()) {
      return Optional.of(Reason.NOT_FOUND);
    }
    return current.get().entry().revision().equals(expectedRevision)
        ? Optional.empty()
        : Optional.of(Reason.REVISION_MISMATCH);
  }

  private void stageChange(
      Operation operation,
      Optional<StoredEntry> current,
      Map<String, Optional<StoredEntry>> changes) {
    switch (operation) {
      case Create(String path, ByteString value) ->
          changes.put(path, createEntry(path, value, null));
      case CreateEphemeral(String path, ByteString value) ->
          changes.put(path, createEntry(path, value, this));
      case Update(String path, _, ByteString value) -> {
        boolean ephemeral = current.orElseThrow().owner() != null;
        changes.put(path, createEntry(path, value, ephemeral ? this : null));
      }
      case Delete delete -> changes.put(delete.path(), Optional.empty());
      case Check _ -> {}
    }
  }

  private Optional<StoredEntry> createEntry(
      String path, ByteString value, @Nullable InMemoryCatalog owner) {
    Revision revision = new Revision(++state.revisionCount);
    return Optional.of(new StoredEntry(new Entry(path, value, revision), owner));
  }

  private void deleteEphemeralEntries() {
    List<String> paths;
    synchronized (state) {
      paths =
          state.entries.values().stream()
              .filter(stored -> equals(stored.owner()))
              .map(stored -> stored.entry().path())
              .toList();
      paths.forEach(state.entries::remove);
    }
    notifyWatches(paths);
  }

  private void notifyWatches(Collection<String> changedPaths) {
    state.watches.forEach(
        (watchedPath, listeners) -> {
          if (changedPaths.stream().anyMatch(path -> CatalogPaths.isAtOrBelow(path, watchedPath))) {
            listeners.runAll();
          }
        });
  }

  private void checkOpen() {
    if (closed) {
      throw new LockstepException(ErrorCode.UNAVAILABLE, "the catalog client is closed");
    }
  }
}
