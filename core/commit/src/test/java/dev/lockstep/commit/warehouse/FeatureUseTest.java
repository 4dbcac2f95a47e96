package dev.lockstep.commit.warehouse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.sequencer.SequencerHooks;
import dev.lockstep.commit.testing.TestCluster;
import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Feature;
import dev.lockstep.format.FeatureSet;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.proto.ChangeProtos;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.storage.InMemoryObjectStore;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class FeatureUseTest {
  private static final FeatureSet INITIAL_FEATURES = FeatureSet.of(Feature.ENTRY_GROUPS);
  private static final FeatureSet FEATURES = FeatureSet.of(Feature.MATERIALIZED_VIEWS);
  private static final ChangeSet FEATURE_USE =
      ChangeSet.of(
          new Change.PutView(
              new TableName("d", "v"), "SELECT count(*) FROM t", List.of(), "", "t", true));

  @Test
  void requiresAFeatureFromItsFirstPermittedUseEvenAfterARestore() {
    InMemoryCatalog catalog = new InMemoryCatalog();
    InMemoryObjectStore store = new InMemoryObjectStore();
    AtomicBoolean hasOlderMember = new AtomicBoolean(true);
    SequencerHooks hooks =
        SequencerHooks.DEFAULT.withFeatureGate(
            features -> {
              if (hasOlderMember.get()) {
                throw new LockstepException(
                    ErrorCode.INVALID_REQUEST, "a member lacks " + features);
              }
            });
    try (TestCluster cluster = new TestCluster(catalog, store)) {
      CommitService node = cluster.startNode("first", hooks);
      TestCommits commits = new TestCommits(store);
      commits.commitChanges(node, "before", _ -> ChangeSet.of(new Change.CreateDataset("d")));
      assertThatThrownBy(() -> commits.commitChanges(node, "use", _ -> FEATURE_USE))
          .hasMessageContaining("a member lacks [MATERIALIZED_VIEWS]");
      assertThat(readFeatures(catalog)).isEqualTo(INITIAL_FEATURES);

      hasOlderMember.set(false);
      commits.commitChanges(node, "use", _ -> FEATURE_USE);
      assertThat(readFeatures(catalog)).isEqualTo(INITIAL_FEATURES.plus(FEATURES));

      // Only the first use lists the members.
      hasOlderMember.set(true);
      commits.commitChanges(node, "second use", _ -> FEATURE_USE);
      commits.commitChanges(node, "after", _ -> ChangeSet.of(new Change.CreateDataset("e")));
    }

    InMemoryCatalog restored = new InMemoryCatalog();
    CatalogRestore.restoreCatalog(restored, store, false, _ -> {});
    assertThat(readFeatures(restored)).isEqualTo(INITIAL_FEATURES.plus(FEATURES));
  }

  @Test
  void refusesTheChangeSetOfALaterRelease() throws Exception {
    var proto = ChangeProtos.ChangeSet.parseFrom(FEATURE_USE.toBytes()).toBuilder();
    assertThat(proto.getRequiredFeatures()).isEqualTo(FEATURES.bits());
    proto.setRequiredFeatures(FEATURES.bits() | (1L << 63));

    assertThatThrownBy(() -> ChangeSet.fromBytes(proto.build().toByteString()))
        .hasMessageContaining("the commit requires features=[bit 63]");
  }

  private static FeatureSet readFeatures(Catalog catalog) {
    return RootEntry.readLatest(catalog).pointer().requiredFeatures();
  }
}
