package dev.lockstep.simulation;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.OpenResult;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.simulation.cluster.Node;
import dev.lockstep.simulation.cluster.NodeAdapter;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;

/** A simulated cluster whose store and catalog a script can fail. */
abstract class OutageTestBase {
  static final Duration OBSERVATION_TIME = Duration.ofSeconds(40);

  final World world = World.createWorld(1, new StoreFaultAdapter());

  /** Runs on the calling process before each store request. */
  Consumer<Scheduler> storeFault = _ -> {};

  Consumer<Scheduler> putFault = _ -> {};
  Consumer<Scheduler> listingFault = _ -> {};
  Consumer<Scheduler> transactionFault = _ -> {};
  boolean isCatalogDown;

  Attempt openClientAttempt() {
    OpenResult result = callNode(0, node -> node.getCommitter().openClientAttempt("client"));
    return ((OpenResult.Opened) result).attempt();
  }

  <T> T callNode(int nodeIndex, Function<Node, T> handler) {
    return world.cluster().sendRequest(world.controller(), nodeIndex, handler);
  }

  static void failRequest(Scheduler process) {
    process.sleep(Duration.ofSeconds(2));
    throw new LockstepException(ErrorCode.UNAVAILABLE, "the store request timed out");
  }

  private final class StoreFaultAdapter implements NodeAdapter {
    @Override
    public Catalog adaptCatalog(Catalog catalog, Scheduler scheduler) {
      return new ForwardingCatalog(catalog) {
        @Override
        public List<Entry> listEntries(String directory) {
          listingFault.accept(scheduler);
          return super.listEntries(directory);
        }

        @Override
        public TransactionResult transact(List<Operation> operations) {
          transactionFault.accept(scheduler);
          if (isCatalogDown) {
            scheduler.sleep(Duration.ofSeconds(1));
            return new TransactionResult.Unknown("the catalog has no quorum");
          }
          return super.transact(operations);
        }
      };
    }

    @Override
    public ObjectStore adaptStore(ObjectStore store, Scheduler scheduler) {
      return new ForwardingObjectStore(store) {
        @Override
        public void putIfAbsent(String key, byte[] content) {
          storeFault.accept(scheduler);
          putFault.accept(scheduler);
          super.putIfAbsent(key, content);
        }

        @Override
        public byte[] getObject(String key) {
          storeFault.accept(scheduler);
          return super.getObject(key);
        }

        @Override
        public byte[] getRange(String key, long offset, int length) {
          storeFault.accept(scheduler);
          return super.getRange(key, offset, length);
        }

        @Override
        public OptionalLong findSize(String key) {
          storeFault.accept(scheduler);
          return super.findSize(key);
        }
      };
    }
  }
}
