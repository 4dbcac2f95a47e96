package dev.lockstep.simulation;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.commit.warehouse.RootEntry;
import java.util.List;
import java.util.Optional;

/** The base of the catalogs that inject bugs and faults. */
class ForwardingCatalog implements Catalog {
  private final Catalog delegate;

  ForwardingCatalog(Catalog delegate) {
    this.delegate = delegate;
  }

  static boolean isRootSwap(List<Operation> operations) {
    return operations.getLast() instanceof Operation.Update update
        && update.path().equals(RootEntry.PATH);
  }

  @Override
  public Optional<Entry> read(String path) {
    return delegate.read(path);
  }

  @Override
  public Optional<Entry> readStale(String path) {
    return delegate.readStale(path);
  }

  @Override
  public List<String> list(String directory) {
    return delegate.list(directory);
  }

  @Override
  public List<Entry> listEntries(String directory) {
    return delegate.listEntries(directory);
  }

  @Override
  public List<Entry> listEntriesStale(String directory) {
    return delegate.listEntriesStale(directory);
  }

  @Override
  public TransactionResult transact(List<Operation> operations) {
    return delegate.transact(operations);
  }

  @Override
  public Subscription watch(String path, Runnable listener) {
    return delegate.watch(path, listener);
  }

  @Override
  public Subscription watchSession(Runnable listener) {
    return delegate.watchSession(listener);
  }

  @Override
  public void close() {
    delegate.close();
  }
}
