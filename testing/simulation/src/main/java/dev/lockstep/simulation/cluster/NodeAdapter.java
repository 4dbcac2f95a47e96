package dev.lockstep.simulation.cluster;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.sequencer.PublicationListener;
import dev.lockstep.commit.witness.WitnessTransport;
import dev.lockstep.format.edit.SealedPack;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.storage.ObjectStore;

/**
 * Sits between a node's production code and its dependencies. Tests use it to inject protocol bugs
 * and faults at chosen steps.
 */
public interface NodeAdapter {
  NodeAdapter NONE = new NodeAdapter() {};

  default Catalog adaptCatalog(Catalog catalog, Scheduler scheduler) {
    return catalog;
  }

  default Catalog adaptCatalog(Catalog catalog, WitnessTransport witnesses, Scheduler scheduler) {
    return adaptCatalog(catalog, scheduler);
  }

  default WitnessTransport adaptWitnesses(WitnessTransport witnesses, Scheduler scheduler) {
    return witnesses;
  }

  /** Adapts the catalog from which a witness starts. */
  default Catalog adaptWitnessCatalog(Catalog catalog) {
    return catalog;
  }

  /** Adapts the empty catalog that a restore fills, after the loss of {@code lostCatalog}. */
  default Catalog adaptRestoredCatalog(Catalog catalog, Catalog lostCatalog) {
    return catalog;
  }

  /** Adapts the sending side of the feed. */
  default PublicationListener adaptFeed(
      PublicationListener feed, Catalog catalog, Scheduler scheduler) {
    return feed;
  }

  /** Adapts the root under which {@code node} caches the updates of a sealed pack. */
  default RootPointer adaptFeedPointer(RootPointer pointer, Node node) {
    return pointer;
  }

  /** Runs before {@code node} caches the nodes of {@code pack}, which has just been sealed. */
  default void adaptCache(Node node, SealedPack pack) {}

  /** Adapts an encoded {@code SequencerRequest} as it arrives at {@code receiver}. */
  default byte[] adaptRequest(byte[] request, Node receiver) {
    return request;
  }

  default ObjectStore adaptStore(ObjectStore store, Scheduler scheduler) {
    return store;
  }

  default long adaptCacheBytes(long cacheBytes) {
    return cacheBytes;
  }

  default Scheduler adaptScheduler(Scheduler scheduler) {
    return scheduler;
  }

  default ConflictChecker adaptChecker(ConflictChecker checker) {
    return checker;
  }

  default long adaptWitnessStartId(long startId) {
    return startId;
  }
}
