package dev.lockstep.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.Revision;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.catalog.TransactionResult.Applied;
import dev.lockstep.commit.intent.Intents;
import dev.lockstep.commit.proto.CommitProtos.SequencerRequest;
import dev.lockstep.commit.proto.CommitProtos.SubmitRequest;
import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.commit.retention.Retention;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.sequencer.intent.IntentTable;
import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.format.Messages;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.WriteDigest;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.edit.SealedPack;
import dev.lockstep.format.pack.NodeBatch;
import dev.lockstep.format.pack.NodeCodec;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.NodeWriter;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.pack.PackWriter;
import dev.lockstep.format.root.Head;
import dev.lockstep.maintenance.cleanup.OrphanScanner;
import dev.lockstep.simulation.check.Promise;
import dev.lockstep.simulation.cluster.Node;
import dev.lockstep.simulation.cluster.NodeAdapter;
import dev.lockstep.simulation.cluster.Tables;
import dev.lockstep.simulation.workload.Requests;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Deliberate bugs, each injected between unchanged production code and its dependencies. */
enum ProtocolBug implements NodeAdapter {
  ACKNOWLEDGES_BEFORE_SWAP(Promise.DURABILITY) {
    @Override
    public Catalog adaptCatalog(Catalog catalog, Scheduler scheduler) {
      return new ForwardingCatalog(catalog) {
        @Override
        public TransactionResult transact(List<Operation> operations) {
          if (!isRootSwap(operations)) {
            return super.transact(operations);
          }
          scheduler.execute(
              () ->
                  Requests.tryRequest(
                      () ->
                          catalog.transact(refreshRevisions(catalog, operations, RootEntry.PATH))));
          return ASSUMED_SWAP;
        }
      };
    }
  },

  TREATS_UNKNOWN_SWAP_AS_APPLIED(Promise.DURABILITY) {
    @Override
    public Catalog adaptCatalog(Catalog catalog, Scheduler scheduler) {
      return new ForwardingCatalog(catalog) {
        @Override
        public TransactionResult transact(List<Operation> operations) {
          TransactionResult result = super.transact(operations);
          return isRootSwap(operations) && result instanceof TransactionResult.Unknown
              ? ASSUMED_SWAP
              : result;
        }
      };
    }
  },

  SKIPS_READ_BARRIER(Promise.FRESHNESS) {
    @Override
    public Catalog adaptCatalog(Catalog catalog, Scheduler scheduler) {
      return new ForwardingCatalog(catalog) {
        @Override
        public Optional<Entry> read(String path) {
          return path.equals(RootEntry.PATH) ? readStale(path) : super.read(path);
        }
      };
    }
  },

  /** Checks neither the epoch nor the previous root, so a deposed sequencer can swap. */
  SWAPS_WITHOUT_CONDITIONS(Promise.DURABILITY) {
    @Override
    public Catalog adaptCatalog(Catalog catalog, Scheduler scheduler) {
      return new ForwardingCatalog(catalog) {
        @Override
        public TransactionResult transact(List<Operation> operations) {
          return super.transact(
              isRootSwap(operations)
                  ? refreshRevisions(
                      catalog, operations.subList(1, operations.size()), RootEntry.PATH)
                  : operations);
        }
      };
    }
  },

  SWAPS_BEFORE_PACK_IS_STORED(Promise.DURABILITY) {
    @Override
    public ObjectStore adaptStore(ObjectStore store, Scheduler scheduler) {
      return new ForwardingObjectStore(store) {
        @Override
        public void putIfAbsent(String key, byte[] content) {
          if (PackId.parse(key).filter(pack -> pack.sequence() > SETUP_PACK_COUNT).isPresent()) {
            scheduler.execute(() -> Requests.tryRequest(() -> store.putIfAbsent(key, content)));
          } else {
            super.putIfAbsent(key, content);
          }
        }
      };
    }
  },

  /** The collector takes the pack of a deletion vector for that of an abandoned attempt. */
  DELETES_LIVE_DELETION_VECTORS(Promise.RETENTION) {
    @Override
    public ObjectStore adaptStore(ObjectStore store, Scheduler scheduler) {
      return new ForwardingObjectStore(store) {
        @Override
        public void putIfAbsent(String key, byte[] content) {
          super.putIfAbsent(key, content);
          if (StagingPrefix.findOwner(key).filter(owner -> owner.isGeneratedKey(key)).isPresent()) {
            scheduler.execute(
                () -> {
                  scheduler.sleep(Duration.ofSeconds(2));
                  Requests.tryRequest(() -> store.deleteObjects(List.of(key)));
                });
          }
        }
      };
    }
  },

  CLEANS_UP_WITHOUT_READING_INTENTS(Promise.RETENTION) {
    @Override
    public Catalog adaptCatalog(Catalog catalog, Scheduler scheduler) {
      return new ForwardingCatalog(catalog) {
        @Override
        public List<Entry> listEntries(String directory) {
          // The sequencer lists the same directory, and must still see the intents.
          return isCalledFrom(OrphanScanner.class) ? List.of() : super.listEntries(directory);
        }
      };
    }
  },

  /** Checks that the version is retained, but leaves no mark that a rotation would see. */
  PINS_WITHOUT_WRITING(Promise.RETENTION) {
    @Override
    public Catalog adaptCatalog(Catalog catalog, Scheduler scheduler) {
      return new ForwardingCatalog(catalog) {
        @Override
        public TransactionResult transact(List<Operation> operations) {
          return isCalledFrom(SnapshotResolver.class)
              ? new Applied(Map.of())
              : super.transact(operations);
        }
      };
    }
  },

  /** A slow pin or rotation then replaces the record of a later one. */
  OVERWRITES_RETENTION_RECORD(Promise.RETENTION) {
    @Override
    public Catalog adaptCatalog(Catalog catalog, Scheduler scheduler) {
      return new ForwardingCatalog(catalog) {
        @Override
        public TransactionResult transact(List<Operation> operations) {
          return super.transact(refreshRevisions(catalog, operations, Retention.PATH));
        }
      };
    }
  },

  MEASURES_TIME_ON_WALL_CLOCK(Promise.RECOVERY) {
    @Override
    public Scheduler adaptScheduler(Scheduler scheduler) {
      return new WallClockScheduler(scheduler);
    }
  },

  /** The conflict index omits the writes of the newest pack. */
  INDEX_LAGS_BEHIND_HEAD(Promise.CONFLICT_DETECTION) {
    @Override
    public void adaptCache(Node node, SealedPack pack) {
      cacheOutdatedChild(node, pack, Head::conflictIndex);
    }
  },

  /** A standby takes over with the outcomes that it had loaded before the newest pack. */
  STANDBY_MISSES_NEWEST_OUTCOMES(Promise.IDEMPOTENCY) {
    @Override
    public void adaptCache(Node node, SealedPack pack) {
      if (!node.commits().isSequencer()) {
        cacheOutdatedChild(node, pack, Head::outcomes);
      }
    }
  },

  /** A node reads each group without its first entry, which a compaction then drops. */
  GROUP_OMITS_ENTRY(Promise.ATOMICITY) {
    @Override
    public void adaptCache(Node node, SealedPack pack) {
      PackWriter scratchPack = new PackWriter(PackId.PROVISIONAL_EPOCH, 1);
      NodeWriter writer = scratchPack.openScope(PackWriter.SHARED_SCOPE, node.cache());
      pack.getNodes()
          .listNodes()
          .forEach(
              (ref, written) -> {
                List<NodeRef> members = written.getChildren();
                if (written.getPayload().isEmpty() && !members.isEmpty()) {
                  var group =
                      writer.readNode(
                          writer.write(NodeCodec.GROUP, members.subList(1, members.size())));
                  node.cache().add(new NodeBatch(Map.of(ref, group), List.of()));
                }
              });
    }
  },

  /** The writer's digest of a read has none of the values that it covers. */
  READ_DIGEST_OMITS_VALUES(Promise.CONFLICT_DETECTION) {
    @Override
    public byte[] adaptRequest(byte[] request, Node receiver) {
      return editSubmit(
          request,
          submit ->
              submit.getReadDigestsBuilderList().stream()
                  .filter(SubmitRequest.ReadDigest.Builder::hasValues)
                  .forEach(digest -> digest.setValues(ByteString.EMPTY)));
    }
  },

  /** The writer digests each write as if it had no row. */
  WRITE_DIGEST_OMITS_ROWS(Promise.CONFLICT_DETECTION) {
    @Override
    public byte[] adaptRequest(byte[] request, Node receiver) {
      Change.WriteRows noRows = new Change.WriteRows(Tables.getTarget(0), List.of(), null);
      ByteString empty = WriteDigest.create(noRows, List.of(1), /* maxHashCount= */ 1).toBytes();
      return editSubmit(
          request,
          submit -> submit.getWriteDigestsBuilderList().forEach(digest -> digest.setDigest(empty)));
    }
  },

  /** Takes an intent for durable as soon as its write has been sent. */
  STORES_PACK_BEFORE_INTENT(Promise.RECOVERY) {
    @Override
    public Catalog adaptCatalog(Catalog catalog, Scheduler scheduler) {
      return new ForwardingCatalog(catalog) {
        @Override
        public TransactionResult transact(List<Operation> operations) {
          // A request that waits for its own write is that of an ordinary open.
          if (!isCalledFrom(IntentTable.class)
              && operations.getLast() instanceof Operation.Create create
              && create.path().startsWith(Intents.DIRECTORY)) {
            scheduler.execute(() -> Requests.tryRequest(() -> catalog.transact(operations)));
            return new Applied(
                Maps.toMap(Lists.transform(operations, Operation::path), _ -> new Revision(-1)));
          }
          return super.transact(operations);
        }
      };
    }
  },

  /** Checks the first range of versions that it is asked about, but no later one. */
  VALIDATES_ONLY_ONCE(Promise.CONFLICT_DETECTION) {
    @Override
    public ConflictChecker adaptChecker(ConflictChecker checker) {
      return (changeSet, validatedVersion, snapshot) ->
          validatedVersion == changeSet.readSet().baseVersion()
              ? checker.findConflict(changeSet, validatedVersion, snapshot)
              : Optional.empty();
    }
  };

  private static final Applied ASSUMED_SWAP = new Applied(Map.of(RootEntry.PATH, new Revision(-1)));
  private static final int SETUP_PACK_COUNT = 3;

  private final Promise brokenPromise;

  ProtocolBug(Promise brokenPromise) {
    this.brokenPromise = brokenPromise;
  }

  Promise getBrokenPromise() {
    return brokenPromise;
  }

  static boolean isCalledFrom(Class<?> caller) {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getClassName().equals(caller.getName())));
  }

  private static byte[] editSubmit(byte[] encodedRequest, Consumer<SubmitRequest.Builder> edit) {
    SequencerRequest.Builder request =
        Messages.parse(SequencerRequest.parser(), encodedRequest).toBuilder();
    if (request.hasSubmit()) {
      edit.accept(request.getSubmitBuilder());
    }
    return request.build().toByteArray();
  }

  /** Makes {@code node} read one child of the head of {@code pack} as that of an earlier head. */
  private static void cacheOutdatedChild(
      Node node, SealedPack pack, Function<Head, @Nullable NodeRef> child) {
    NodeRef newRef =
        child.apply(
            requireNonNull(pack.getNodes().listNodes().get(pack.getPointer().head()))
                .decode(Head.CODEC));
    node.commits()
        .getHeadTracker()
        .findCachedHead()
        .map(known -> node.cache().findCached(known.pointer().head()))
        .map(head -> child.apply(head.decode(Head.CODEC)))
        .map(node.cache()::findCached)
        .ifPresent(
            outdated ->
                node.cache()
                    .add(new NodeBatch(Map.of(requireNonNull(newRef), outdated), List.of())));
  }

  /** Turns the compare-and-swap of {@code path} into an overwrite. */
  private static List<Operation> refreshRevisions(
      Catalog catalog, List<Operation> operations, String path) {
    return operations.stream()
        .map(
            operation ->
                operation instanceof Operation.Update update && update.path().equals(path)
                    ? new Operation.Update(
                        path, catalog.read(path).orElseThrow().revision(), update.value())
                    : operation)
        .toList();
  }

  private record WallClockScheduler(Scheduler delegate) implements Scheduler {
    @Override
    public long getNanos() {
      return Duration.between(Instant.EPOCH, getWallTime()).toNanos();
    }

    @Override
    public Instant getWallTime() {
      return delegate.getWallTime();
    }

    @Override
    public RandomGenerator getRandom() {
      return delegate.getRandom();
    }

    @Override
    public void execute(Runnable task) {
      delegate.execute(task);
    }

    @Override
    public boolean waitFor(CompletableFuture<?> future, Duration timeout) {
      return delegate.waitFor(future, timeout);
    }
  }
}
