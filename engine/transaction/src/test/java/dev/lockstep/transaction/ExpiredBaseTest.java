package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.commit.retention.Retention;
import dev.lockstep.commit.retention.RetentionPolicy;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.root.CommitInfo;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.transaction.history.CommitLog;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A closed resolver renews no lease, like that of a frozen node. */
class ExpiredBaseTest extends WarehouseTestBase {
  @Test
  void commitReportsExpiryInsteadOfMissingObject() {
    warehouse.execute("TRUNCATE " + EVENTS);
    ObjectStore store =
        new ForwardingObjectStore(warehouse.getStore()) {
          @Override
          public byte[] getRange(String key, long offset, int length) {
            expireInitialVersion();
            throw new ObjectNotFoundException(key);
          }
        };
    SnapshotResolver resolver = warehouse.startResolver(TestWarehouse.createNodeCache(store));
    resolver.close();
    CommitRequest request =
        TestWarehouse.createRequest(
            initialBase,
            List.of(),
            DatasetRights.ALL,
            Operation.Sql.of("UPDATE fleet.events SET id = 2"));

    warehouse.assertRefused(
        ErrorCode.VERSION_EXPIRED, () -> warehouse.createManager(resolver, store).commit(request));
  }

  @Test
  void readReportsExpiryInsteadOfMissingObject() {
    warehouse.execute("TRUNCATE " + EVENTS);
    SnapshotResolver resolver = warehouse.getResolver();
    resolver.close();

    assertThatThrownBy(
            () ->
                resolver.runRead(
                    new VersionSelector.Exact(initialVersion),
                    _ -> {
                      expireInitialVersion();
                      throw new ObjectNotFoundException("data/missing");
                    }))
        .hasFieldOrPropertyWithValue("code", ErrorCode.VERSION_EXPIRED);
  }

  @Test
  void logListsATaggedCommitBeforeAnExpiredOne() {
    warehouse.createMaintenanceContext().retention().createTag("first", initialVersion);
    long expiredVersion = warehouse.execute("TRUNCATE " + EVENTS);
    long latestVersion = warehouse.execute("TRUNCATE " + VEHICLES);
    expireVersion(expiredVersion);
    CommitLog log = new CommitLog(warehouse.getResolver());

    assertThat(log.listCommits(null, Long.MAX_VALUE, 10, AccessPolicy.ALLOW_ALL).commits())
        .extracting(CommitInfo::version)
        .containsExactly(latestVersion, initialVersion);
    assertThat(
            log.listCommits(TableName.parse(EVENTS), Long.MAX_VALUE, 10, AccessPolicy.ALLOW_ALL)
                .commits())
        .extracting(CommitInfo::version)
        .containsExactly(initialVersion);
  }

  @Test
  void logOmitsAVersionThatExpiresWhileItIsListed() {
    long latestVersion = warehouse.execute("TRUNCATE " + EVENTS);
    CommitLog log = createLogWithMissingObject(initialVersion, this::expireInitialVersion);

    assertThat(log.listCommits(null, Long.MAX_VALUE, 10, AccessPolicy.ALLOW_ALL).commits())
        .extracting(CommitInfo::version)
        .containsExactly(latestVersion);
  }

  @Test
  void logReportsAMissingObjectOfARetainedVersion() {
    warehouse.execute("TRUNCATE " + EVENTS);
    CommitLog log = createLogWithMissingObject(initialVersion, () -> {});

    assertThatThrownBy(() -> log.listCommits(null, Long.MAX_VALUE, 10, AccessPolicy.ALLOW_ALL))
        .hasFieldOrPropertyWithValue("code", ErrorCode.DATA_CORRUPTED);
  }

  /** Runs {@code beforeFailure} when the log reads the root manifest of {@code version}. */
  private CommitLog createLogWithMissingObject(long version, Runnable beforeFailure) {
    NodeRef root = warehouse.getSnapshot(version).getRootRef();
    NodeReader reader = warehouse.getSnapshot(version).getReader();
    NodeReader failingReader =
        refs -> {
          if (refs.contains(root)) {
            beforeFailure.run();
            throw new ObjectNotFoundException(root.pack().getObjectKey());
          }
          return reader.readNodes(refs);
        };
    SnapshotResolver resolver = warehouse.startResolver(failingReader);
    resolver.close();
    return new CommitLog(resolver);
  }

  private void expireInitialVersion() {
    expireVersion(initialVersion);
  }

  private void expireVersion(long version) {
    Retention retention = warehouse.createMaintenanceContext().retention();
    retention.setPolicy(new RetentionPolicy(Duration.ofSeconds(1)));
    while (retention.readRetainedVersions().contains(version)) {
      retention.rotateIfDue();
      SystemScheduler.INSTANCE.sleep(Duration.ofMillis(20));
    }
  }
}
