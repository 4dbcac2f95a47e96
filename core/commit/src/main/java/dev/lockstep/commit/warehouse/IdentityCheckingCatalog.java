package dev.lockstep.commit.warehouse;

import com.google.common.collect.ImmutableList;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * Keeps a node from changing a catalog that was emptied or restored after its start. Its client
 * reconnects to such a catalog, which looks like one that has restarted from old disks.
 */
public final class IdentityCheckingCatalog implements Catalog {
  private final Catalog delegate;
  private final Operation identityCheck;

  /** {@code delegate} holds the warehouse that the caller has just opened. */
  public IdentityCheckingCatalog(Catalog delegate) {
    this.delegate = delegate;
    this.identityCheck =
        new Operation.Check(Warehouse.PATH, delegate.read(Warehouse.PATH).orElseThrow().revision());
  }

  /** Throws {@code UNAVAILABLE}, and applies nothing, if the catalog has another id or none. */
  @Override
  public TransactionResult transact(List<Operation> operations) {
    TransactionResult result =
        delegate.transact(
            ImmutableList.<Operation>builder().addAll(operations).add(identityCheck).build());
    if (result instanceof TransactionResult.Rejected rejected
        && rejected.operationIndex() == operations.size()) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "the catalog was emptied or restored, or the store was moved, after this node had started; restart the node");
    }
    return result;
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
  public Subscription watch(String path, Runnable listener) {
    return delegate.watch(path, listener);
  }

  @Override
  public Subscription watchSession(Runnable listener) {
    return delegate.watchSession(listener);
  }

  @Override
  public long getConnectionId() {
    return delegate.getConnectionId();
  }

  @Override
  public Optional<Instant> estimateServerTime() {
    return delegate.estimateServerTime();
  }

  @Override
  public void restrictAccess() {
    delegate.restrictAccess();
  }

  @Override
  public void close() {
    delegate.close();
  }
}
