package dev.lockstep.commit.sequencer;

import com.google.common.collect.ImmutableSet;
import dev.lockstep.commit.outcome.FilterCache;
import dev.lockstep.commit.outcome.KeyHash;
import dev.lockstep.commit.outcome.OutcomeIndex;
import dev.lockstep.commit.outcome.OutcomeWriter;
import dev.lockstep.commit.sequencer.intent.OpenIntent;
import dev.lockstep.commit.warehouse.CatalogFreshness;
import dev.lockstep.commit.warehouse.LaterPacks;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.storage.ObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The state that an epoch's first pack builds on. It includes the stored packs beyond the published
 * root, because they hold acknowledged commits if the catalog has lost its last writes. So no
 * inherited intent may be deleted before that first pack is published.
 *
 * @param intents those whose outcomes are in the adopted packs
 */
record Adoption(
    RootPointer root,
    OutcomeWriter outcomeWriter,
    OutcomeIndex outcomes,
    List<OpenIntent> intents) {

  /** Throws {@code DATA_CORRUPTED} if the store proves that the catalog is an old copy. */
  static Adoption loadState(
      SequencerContext context, TermFence fence, FilterCache filterCache, LaterPacks packs) {
    RootPointer published = packs.getRoot();
    CompletableFuture<?> storedCheck =
        CompletableFuture.runAsync(
            () -> checkStored(context.store(), published), context.scheduler());
    Optional<PackId> newerPack = packs.findNewerPack(fence.getEpoch());
    if (newerPack.isPresent()) {
      // Throws if the pack merely belongs to a successor.
      fence.transact(List.of());
      throw CatalogFreshness.createRefusal(newerPack.get());
    }
    context.scheduler().getResult(storedCheck);
    Adoption adoption = loadRoot(context, filterCache, published, packs.findLastStoredRoot());
    // A mark of the OverdueMarker proves that the pack with its attempt was never published.
    while (adoption.intents.stream().anyMatch(intent -> intent.getIntent().isDiscarded())) {
      adoption = loadRoot(context, filterCache, published, packs.findPrevious(adoption.root));
    }
    return adoption;
  }

  /** A node on a copy of the store can read the root from its cache or from the last sequencer. */
  private static void checkStored(ObjectStore store, RootPointer published) {
    String key = published.head().pack().getObjectKey();
    if (store.findSize(key).isEmpty()) {
      throw new LockstepException(
          ErrorCode.DATA_CORRUPTED,
          "this node's store lacks the published pack %s; check that its store endpoint is not that of a copy"
              .formatted(key));
    }
  }

  private static Adoption loadRoot(
      SequencerContext context, FilterCache filterCache, RootPointer published, RootPointer root) {
    NodeCache nodeCache = context.nodeCache();
    List<OpenIntent> inherited = List.of();
    if (!root.equals(published)) {
      nodeCache.prefetchPack(root.head());
      inherited = OpenIntent.loadAll(context.catalog(), context.scheduler());
    }
    Head publishedHead = Head.read(nodeCache, published);
    Head head = Head.read(nodeCache, root);
    OutcomeWriter writer =
        new OutcomeWriter(nodeCache, head.outcomes(), context.outcomePolicy(), context.scheduler());
    OutcomeIndex outcomes = new OutcomeIndex(nodeCache, filterCache, writer.listRecent());
    Set<KeyHash> added =
        outcomes.findAddedBetween(
            publishedHead,
            head,
            inherited.stream().map(Adoption::hashKey).collect(ImmutableSet.toImmutableSet()));
    List<OpenIntent> adopted =
        inherited.stream().filter(intent -> added.contains(hashKey(intent))).toList();
    return new Adoption(root, writer, outcomes, adopted);
  }

  private static KeyHash hashKey(OpenIntent intent) {
    return KeyHash.of(intent.getIntent().key());
  }
}
