package dev.lockstep.simulation;

import static dev.lockstep.simulation.ProtocolBug.isCalledFrom;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.commit.Committer;
import dev.lockstep.commit.HeadTracker;
import dev.lockstep.commit.proto.DatasetReference;
import dev.lockstep.commit.proto.WitnessRequest;
import dev.lockstep.commit.proto.WitnessResponse;
import dev.lockstep.commit.proto.WitnessSetRecord;
import dev.lockstep.commit.retention.Retention;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.sequencer.PublicationListener;
import dev.lockstep.commit.sequencer.Sequencer;
import dev.lockstep.commit.warehouse.LaterPacks;
import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.commit.witness.Witness;
import dev.lockstep.commit.witness.WitnessQuorum;
import dev.lockstep.commit.witness.WitnessTransport;
import dev.lockstep.format.Messages;
import dev.lockstep.format.edit.HeadEditor;
import dev.lockstep.format.edit.SealedPack;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.maintenance.cleanup.OrphanScanner;
import dev.lockstep.simulation.check.Promise;
import dev.lockstep.simulation.cluster.Node;
import dev.lockstep.simulation.cluster.NodeAdapter;
import dev.lockstep.simulation.workload.Requests;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectPage;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Like {@link ProtocolBug}, with at least one bug for each rule of the witnesses and the feed. */
enum WitnessBug implements NodeAdapter {
  ACKNOWLEDGES_BEFORE_MAJORITY(Promise.FRESHNESS) {
    @Override
    public WitnessTransport adaptWitnesses(WitnessTransport witnesses, Scheduler scheduler) {
      return assumeMerges(
          witnesses, () -> isCalledFrom(WitnessQuorum.class) && !isCalledFrom(HeadTracker.class));
    }
  },

  REVEALS_CATALOG_READ_BEFORE_MAJORITY(Promise.FRESHNESS) {
    @Override
    public WitnessTransport adaptWitnesses(WitnessTransport witnesses, Scheduler scheduler) {
      return assumeMerges(witnesses, () -> isCalledFrom(HeadTracker.class));
    }
  },

  ANSWERS_BEFORE_WRITE_BACK(Promise.FRESHNESS) {
    @Override
    public WitnessTransport adaptWitnesses(WitnessTransport witnesses, Scheduler scheduler) {
      return assumeMerges(witnesses, () -> !isCalledFrom(WitnessQuorum.class));
    }
  },

  READS_ONE_WITNESS(Promise.FRESHNESS) {
    @Override
    public WitnessTransport adaptWitnesses(WitnessTransport witnesses, Scheduler scheduler) {
      return new InterceptedWitnesses(
          witnesses,
          (index, request) ->
              witnesses.sendRequest(isRead(request) ? 0 : index, request.toByteArray()));
    }
  },

  /** A read shares a request that was sent up to 100 ms before the read arrived. */
  JOINS_READ_IN_FLIGHT(Promise.FRESHNESS) {
    @Override
    public WitnessTransport adaptWitnesses(WitnessTransport witnesses, Scheduler scheduler) {
      Map<Integer, CompletableFuture<byte[]>> readsInFlight = new HashMap<>();
      return new InterceptedWitnesses(
          witnesses,
          (index, request) -> {
            CompletableFuture<byte[]> own = witnesses.sendRequest(index, request.toByteArray());
            CompletableFuture<byte[]> earlier =
                isRead(request)
                    ? readsInFlight.put(
                        index,
                        scheduler.startTask(
                            () -> {
                              scheduler.sleep(Duration.ofMillis(100));
                              return scheduler.getResult(own);
                            }))
                    : null;
            return earlier == null || earlier.isDone() ? own : earlier;
          });
    }
  },

  /** Starts at the first pointer of the warehouse instead of the current one. */
  RESTARTS_EMPTY(Promise.FRESHNESS) {
    @Override
    public Catalog adaptWitnessCatalog(Catalog catalog) {
      ByteString firstPointer = HeadEditor.createWarehouse(0, Instant.EPOCH).getPointer().toBytes();
      return replaceRoot(catalog, Witness.class, value -> replacePointer(value, firstPointer));
    }

    // Nodes compare a witness with the store if they notice its restart.
    @Override
    public long adaptWitnessStartId(long startId) {
      return 0;
    }
  },

  /** Executes on the datasets that it already had, and reports the confirmed version. */
  EXECUTES_BEFORE_CONFIRMING(Promise.SNAPSHOT_READ) {
    @Override
    public WitnessTransport adaptWitnesses(WitnessTransport witnesses, Scheduler scheduler) {
      Map<Integer, List<DatasetReference>> previousDatasets = new HashMap<>();
      return new InterceptedWitnesses(
          witnesses,
          (index, request) ->
              witnesses
                  .sendRequest(index, request.toByteArray())
                  .thenApply(
                      encoded -> {
                        WitnessResponse response = parseResponse(encoded);
                        List<DatasetReference> previous =
                            previousDatasets.getOrDefault(index, List.of());
                        previousDatasets.put(index, response.getDatasetsList());
                        return response.toBuilder()
                            .clearDatasets()
                            .addAllDatasets(previous)
                            .build()
                            .toByteArray();
                      }));
    }
  },

  /** Treats the deltas of some packs, as if lost, as empty. */
  IGNORES_LOST_DELTA(Promise.SNAPSHOT_READ) {
    @Override
    public WitnessTransport adaptWitnesses(WitnessTransport witnesses, Scheduler scheduler) {
      return new InterceptedWitnesses(
          witnesses,
          (index, request) -> {
            WitnessRequest.Builder sent = request.toBuilder();
            if (request.hasDelta() && scheduler.getRandom().nextInt(10) == 0) {
              sent.getDeltaBuilder().clearDatasets();
            }
            return witnesses.sendRequest(index, sent.build().toByteArray());
          });
    }
  },

  CLEANS_UP_AT_POINTER_OF_WITNESS(Promise.RETENTION) {
    @Override
    public Catalog adaptCatalog(Catalog catalog, WitnessTransport witnesses, Scheduler scheduler) {
      return readRootFromWitness(catalog, OrphanScanner.class, witnesses, scheduler);
    }
  },

  /** Also ignores the packs after that pointer, whose adoption would repair the mistake. */
  RECOVERS_AT_POINTER_OF_WITNESS(Promise.DURABILITY) {
    @Override
    public ObjectStore adaptStore(ObjectStore store, Scheduler scheduler) {
      return new ForwardingObjectStore(store) {
        @Override
        public ObjectPage listObjects(String prefix, @Nullable String startAfter) {
          return isCalledFrom(LaterPacks.class)
              ? new ObjectPage(List.of(), false)
              : super.listObjects(prefix, startAfter);
        }
      };
    }

    @Override
    public Catalog adaptCatalog(Catalog catalog, WitnessTransport witnesses, Scheduler scheduler) {
      return readRootFromWitness(catalog, Sequencer.class, witnesses, scheduler);
    }
  },

  /** Skips the catalog read that keeps a deposed sequencer from answering a lookup. */
  ANSWERS_ABSENT_WITHOUT_CATALOG(Promise.IDEMPOTENCY) {
    @Override
    public Catalog adaptCatalog(Catalog catalog, Scheduler scheduler) {
      Map<String, Entry> firstEntries = new HashMap<>();
      return new ForwardingCatalog(catalog) {
        @Override
        public Optional<Entry> read(String path) {
          if (firstEntries.containsKey(path) && isCalledFrom(Committer.class)) {
            return Optional.of(firstEntries.get(path));
          }
          Optional<Entry> entry = super.read(path);
          entry.ifPresent(found -> firstEntries.putIfAbsent(path, found));
          return entry;
        }
      };
    }
  },

  /** Rotates the retention record to a pointer that it sends to no witness. */
  EXPIRES_VERSION_OF_MAJORITY(Promise.RETENTION) {
    @Override
    public WitnessTransport adaptWitnesses(WitnessTransport witnesses, Scheduler scheduler) {
      return new InterceptedWitnesses(
          witnesses,
          (index, request) ->
              !isRead(request) && isCalledFrom(Retention.class)
                  ? CompletableFuture.completedFuture(new byte[0])
                  : witnesses.sendRequest(index, request.toByteArray()));
    }
  },

  RESTORE_KEEPS_INCARNATION(Promise.RESTORE) {
    @Override
    public Catalog adaptRestoredCatalog(Catalog catalog, Catalog lostCatalog) {
      ByteString lostRoot = lostCatalog.read(RootEntry.PATH).orElseThrow().value();
      return replaceRoot(
          catalog,
          RootEntry.class,
          value -> replacePointer(lostRoot, RootPointer.fromBytes(value).toBytes()));
    }
  },

  /** Caches a pushed dataset by its name, as if it belonged to the node's current root. */
  CACHES_FEED_BY_NAME(Promise.SNAPSHOT_READ) {
    @Override
    public RootPointer adaptFeedPointer(RootPointer pointer, Node node) {
      return node.commits().getHeadTracker().findCachedHead().orElseThrow().pointer();
    }
  },

  FEEDS_POINTER_BEFORE_SWAP(Promise.DURABILITY) {
    @Override
    public PublicationListener adaptFeed(
        PublicationListener feed, Catalog catalog, Scheduler scheduler) {
      return new SealListener(feed, feed::onPublished);
    }
  },

  FEEDS_POINTER_BEFORE_MAJORITY(Promise.FRESHNESS) {
    @Override
    public PublicationListener adaptFeed(
        PublicationListener feed, Catalog catalog, Scheduler scheduler) {
      Consumer<SealedPack> sendAfterSwap =
          pack -> {
            scheduler.sleep(Duration.ofMillis(200));
            if (RootEntry.readLatest(catalog).pointer().equals(pack.getPointer())) {
              feed.onPublished(pack);
            }
          };
      return new SealListener(
          feed,
          pack -> scheduler.execute(() -> Requests.tryRequest(() -> sendAfterSwap.accept(pack))));
    }
  },

  /** After a change of the members, it tells only the new witnesses. */
  FORGETS_PREVIOUS_WITNESSES(Promise.FRESHNESS) {
    @Override
    public WitnessTransport adaptWitnesses(WitnessTransport witnesses, Scheduler scheduler) {
      return new InterceptedWitnesses(
          witnesses,
          (id, request) ->
              request.getPointer().isEmpty() || witnesses.discoverWitnesses(List.of()).contains(id)
                  ? witnesses.sendRequest(id, request.toByteArray())
                  : CompletableFuture.completedFuture(new byte[0]));
    }
  },
  /** A new sequencer starts as one of the previous release would: without the witness set. */
  SEQUENCES_WITHOUT_WITNESS_SET(Promise.FRESHNESS) {
    @Override
    public Catalog adaptCatalog(Catalog catalog, Scheduler scheduler) {
      return replaceRoot(catalog, Sequencer.class, value -> RootPointer.fromBytes(value).toBytes());
    }

    @Override
    public WitnessTransport adaptWitnesses(WitnessTransport witnesses, Scheduler scheduler) {
      return new InterceptedWitnesses(
          witnesses, (index, request) -> witnesses.sendRequest(index, request.toByteArray())) {
        @Override
        public List<Integer> discoverWitnesses(List<Integer> currentIds) {
          scheduler.sleep(Duration.ofSeconds(2));
          return super.discoverWitnesses(currentIds);
        }
      };
    }
  };

  private final Promise brokenPromise;

  WitnessBug(Promise brokenPromise) {
    this.brokenPromise = brokenPromise;
  }

  Promise getBrokenPromise() {
    return brokenPromise;
  }

  private static boolean isRead(WitnessRequest request) {
    return request.getPointer().isEmpty() && !request.hasDelta() && !request.hasPublishedDatasets();
  }

  private static WitnessResponse parseResponse(byte[] encoded) {
    return Messages.parse(WitnessResponse.parser(), encoded);
  }

  /** Sends every merge, but does not wait for its responses if {@code condition} holds. */
  private static WitnessTransport assumeMerges(
      WitnessTransport witnesses, BooleanSupplier condition) {
    return new InterceptedWitnesses(
        witnesses,
        (index, request) -> {
          CompletableFuture<byte[]> response = witnesses.sendRequest(index, request.toByteArray());
          return !request.getPointer().isEmpty() && condition.getAsBoolean()
              ? CompletableFuture.completedFuture(new byte[0])
              : response;
        });
  }

  /** Changes the value of the root entry, as {@code caller} reads it. */
  private static Catalog replaceRoot(
      Catalog catalog, Class<?> caller, UnaryOperator<ByteString> replacement) {
    return new ForwardingCatalog(catalog) {
      @Override
      public Optional<Entry> read(String path) {
        Optional<Entry> entry = super.read(path);
        return path.equals(RootEntry.PATH) && isCalledFrom(caller)
            ? entry.map(root -> new Entry(path, replacement.apply(root.value()), root.revision()))
            : entry;
      }
    };
  }

  private static Catalog readRootFromWitness(
      Catalog catalog, Class<?> caller, WitnessTransport witnesses, Scheduler scheduler) {
    return replaceRoot(
        catalog,
        caller,
        value -> {
          long incarnation = Messages.parse(WitnessSetRecord.parser(), value).getIncarnation();
          CompletableFuture<byte[]> response =
              witnesses.sendRequest(
                  0, WitnessRequest.newBuilder().setIncarnation(incarnation).build().toByteArray());
          return incarnation != 0 && scheduler.waitFor(response, Duration.ofSeconds(1))
              ? replacePointer(value, parseResponse(scheduler.getResult(response)).getPointer())
              : value;
        });
  }

  /** Returns {@code pointer} with the witness set of {@code rootEntry}. */
  private static ByteString replacePointer(ByteString rootEntry, ByteString pointer) {
    return pointer.concat(
        Messages.parse(DiscardUnknownFieldsParser.wrap(WitnessSetRecord.parser()), rootEntry)
            .toByteString());
  }

  /** Also runs {@code action} for each sealed pack. */
  private record SealListener(PublicationListener feed, Consumer<SealedPack> action)
      implements PublicationListener {
    @Override
    public void onSealed(SealedPack pack) {
      feed.onSealed(pack);
      action.accept(pack);
    }

    @Override
    public void onPublished(SealedPack pack) {
      feed.onPublished(pack);
    }
  }

  private interface Interceptor {
    CompletableFuture<byte[]> sendRequest(int witnessIndex, WitnessRequest request);
  }

  private static class InterceptedWitnesses implements WitnessTransport {
    private final WitnessTransport delegate;
    private final Interceptor interceptor;

    InterceptedWitnesses(WitnessTransport delegate, Interceptor interceptor) {
      this.delegate = delegate;
      this.interceptor = interceptor;
    }

    @Override
    public List<Integer> discoverWitnesses(List<Integer> currentIds) {
      return delegate.discoverWitnesses(currentIds);
    }

    @Override
    public CompletableFuture<byte[]> sendRequest(int witnessIndex, byte[] request) {
      return interceptor.sendRequest(
          witnessIndex, Messages.parse(WitnessRequest.parser(), request));
    }
  }
}
