package dev.lockstep.maintenance.cleanup;

import static com.google.common.base.Preconditions.checkState;
import static dev.lockstep.maintenance.MaintainedWarehouse.RETENTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.commit.proto.RetentionProtos;
import dev.lockstep.commit.retention.Retention;
import dev.lockstep.commit.retention.RetentionPolicy;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.commit.retention.VersionSet;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.pack.PackTrailer;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What holds versions across differently configured nodes, upgrades and catalog losses. */
class RetentionTest {
  private static final RetentionPolicy SHORT = new RetentionPolicy(Duration.ofSeconds(10));
  private static final RetentionPolicy LONG = new RetentionPolicy(Duration.ofDays(30));

  private MaintainedWarehouse warehouse;
  private MaintenanceContext context;
  private long oldVersion;

  @BeforeEach
  void createHistory(@TempDir Path directory) {
    warehouse = new MaintainedWarehouse(directory);
    context = warehouse.context;
    oldVersion = warehouse.getLatest().getVersion();
    IntStream.range(0, 10).forEach(index -> warehouse.createTable("table_" + index, false));
  }

  @AfterEach
  void closeWarehouse() {
    warehouse.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresShorterNodeSetting(boolean losesCatalog) {
    if (losesCatalog) {
      deleteRecord();
    }
    Retention node = startNode(SHORT);

    runRotations(node, Duration.ofMinutes(1), 60);

    assertThat(node.readPeriod()).hasValue(RETENTION);
    assertThat(isRetained(oldVersion)).isTrue();
  }

  @Test
  void lengthensByNodeSettingAndShortensByCommand() {
    startNode(LONG);
    warehouse.passTime(RETENTION.multipliedBy(3));
    assertThat(isRetained(oldVersion)).isTrue();

    startNode(null).setPolicy(SHORT);

    runRotations(context.retention(), Duration.ofSeconds(1), 10);
    assertThat(isRetained(oldVersion)).isTrue();
    runRotations(context.retention(), Duration.ofSeconds(1), 20);
    assertThat(isRetained(oldVersion)).isFalse();
  }

  @Test
  void infersPeriodOfFormatOneRecord() {
    var record =
        RetentionProtos.RetentionRecord.newBuilder()
            .addRetainedVersions(0)
            .addRetainedVersions(Long.MAX_VALUE);
    record
        .addGenerationsBuilder()
        .setDurationMillis(Duration.ofHours(60).toMillis())
        .addAllVersions(record.getRetainedVersionsList());
    record.addGenerationsBuilder().addVersions(oldVersion + 1).addVersions(Long.MAX_VALUE);
    deleteRecord();
    deleteBackups();
    context.catalog().transact(new Operation.Create(Retention.PATH, record.build().toByteString()));

    assertThat(startNode(null).readPeriod()).hasValue(LONG.period());
  }

  @Test
  void opensFormatOneRecordWithTagAndWithoutPeriod() {
    var record =
        RetentionProtos.RetentionRecord.newBuilder()
            .addRetainedVersions(0)
            .addRetainedVersions(Long.MAX_VALUE);
    record.addGenerationsBuilder().addAllVersions(record.getRetainedVersionsList());
    record.getSettingsBuilder().setChangeCount(1).putTags("audit", 1);
    byte[] backup = PackTrailer.encode(ByteString.copyFromUtf8("audit 1\n"));
    int formatVersionOffset = backup.length - 2 * Integer.BYTES;
    ByteBuffer.wrap(backup).putInt(formatVersionOffset, 1);
    deleteRecord();
    deleteBackups();
    warehouse.objects.putIfAbsent("tags/0000000000000001", backup);
    context.catalog().transact(new Operation.Create(Retention.PATH, record.build().toByteString()));

    Retention node = startNode(null);

    assertThat(node.listTags()).containsExactly(Map.entry("audit", 1L));
    assertThat(node.readPeriod()).isEmpty();
  }

  @Test
  void appliesEachChangeOnceAfterALostResponse() {
    Retention other = context.retention();
    other.createTag("release", oldVersion);

    openWithLostResponse(() -> other.createTag("release", oldVersion + 1)).deleteTag("release");
    openWithLostResponse(() -> other.deleteTag("draft")).createTag("draft", oldVersion);
    openWithLostResponse(() -> other.setPolicy(LONG)).setPolicy(SHORT);

    assertThat(other.listTags()).containsExactly(Map.entry("release", oldVersion + 1));
    assertThat(other.readPeriod()).hasValue(LONG.period());
  }

  @Test
  void createsATagAfterLosingTheSwapToManyOtherChanges() {
    AtomicBoolean isFirstWrite = new AtomicBoolean(true);
    Catalog catalog =
        Reflection.newProxy(
            Catalog.class,
            (_, method, arguments) -> {
              if (method.getName().equals("transact") && isFirstWrite.getAndSet(false)) {
                createManyTags();
              }
              return method.invoke(context.catalog(), arguments);
            });
    Retention node =
        Retention.open(catalog, warehouse.objects, context.heads(), null, warehouse.scheduler);
    assertThat(isFirstWrite).isTrue();

    node.createTag("release", oldVersion);

    assertThat(isFirstWrite).isFalse();
    assertThat(node.listTags()).containsEntry("release", oldVersion);
  }

  @Test
  void doesNotRepeatAChangeWhoseIdManyOtherChangesHaveEvicted() {
    Retention other = context.retention();
    Retention node =
        openWithLostResponse(
            () -> {
              other.deleteTag("draft");
              createManyTags();
            });

    assertThat(catchThrowable(() -> node.createTag("draft", oldVersion)))
        .hasMessageContaining("the outcome is unknown");
    assertThat(other.listTags()).doesNotContainKey("draft");
  }

  @Test
  void expiresNothingBeforeNodesCanNoticeAVeryShortPeriod() {
    Retention node = startNode(null);
    node.setPolicy(new RetentionPolicy(Duration.ofSeconds(1)));

    runRotations(node, Duration.ofMillis(100), 100);
    assertThat(isRetained(oldVersion)).isTrue();
    runRotations(node, Duration.ofMillis(100), 20);
    assertThat(isRetained(oldVersion)).isFalse();
  }

  @Test
  void keepsVersionsExpiredAfterCatalogLossBeforeCleanup() {
    runRotations(context.retention(), RETENTION, 30);
    checkState(!isRetained(oldVersion), "version %s has not expired", oldVersion);

    deleteRecord();

    assertThat(isRetained(oldVersion)).isFalse();
  }

  @Test
  void completesTheBackupOfAnExpiryBeforeItRefusesTheVersion() {
    runRotations(context.retention(), RETENTION, 30);
    assertThat(warehouse.listKeys("retained/")).hasSize(1);
    // As if the rotating node had died after its swap.
    warehouse.objects.deleteObjects(warehouse.listKeys("retained/"));

    assertFails(ErrorCode.VERSION_EXPIRED, () -> startNode(null).createTag("late", oldVersion));
    deleteRecord();

    assertThat(isRetained(oldVersion)).isFalse();
  }

  @Test
  void reportsADamagedBackupOfTheRetainedVersionsAndReplacesItOnceDeleted() {
    runRotations(context.retention(), RETENTION, 30);
    String key = warehouse.listKeys("retained/").getFirst();
    byte[] content = warehouse.objects.getObject(key).clone();
    content[0] ^= 1;
    warehouse.objects.overwriteObject(key, content);

    assertThat(warehouse.verify().problems()).singleElement().asString().contains(key, "delete it");

    warehouse.objects.deleteObjects(List.of(key));
    assertThat(warehouse.verify().problems()).isEmpty();
    deleteRecord();
    assertThat(isRetained(oldVersion)).isFalse();
  }

  @Test
  void keepsATaggedVersionAmongExpiredOnesAfterCatalogLoss() {
    context.retention().createTag("audit", oldVersion + 1);
    runRotations(context.retention(), RETENTION, 30);
    VersionSet retained = context.retention().readRetainedVersions();

    deleteRecord();

    assertThat(context.retention().readRetainedVersions()).isEqualTo(retained);
    assertThat(isRetained(oldVersion + 1)).isTrue();
  }

  @Test
  void expiresNothingWhilePeriodIsUnknown() {
    deleteBackups();
    deleteRecord();
    Retention node = startNode(null);

    runRotations(node, RETENTION, 30);

    assertThat(node.readPeriod()).isEmpty();
    assertThat(isRetained(oldVersion)).isTrue();
  }

  @Test
  void backsUpTagChangesWhoseFirstBackupFailed() {
    Retention healthy = context.retention();
    healthy.createTag("deleted", oldVersion);
    Retention failing = openWithFailingPuts();

    assertFails(ErrorCode.UNAVAILABLE, () -> failing.createTag("created", oldVersion));
    assertFails(ErrorCode.CONFLICT, () -> healthy.createTag("created", oldVersion + 1));
    deleteRecord();
    assertThat(healthy.listTags()).containsOnlyKeys("created", "deleted");

    assertFails(ErrorCode.UNAVAILABLE, () -> failing.deleteTag("deleted"));
    assertFails(ErrorCode.VERSION_NOT_FOUND, () -> healthy.deleteTag("deleted"));
    deleteRecord();
    assertThat(healthy.listTags()).containsOnlyKeys("created");
  }

  @Test
  void keepsVersionsExpiredAfterCatalogLoss() {
    context.retention().createTag("audit", oldVersion);
    warehouse.passTime(RETENTION.multipliedBy(3));

    deleteRecord();

    assertThat(context.retention().readRetainedVersions().getFirst()).isEqualTo(oldVersion);
    assertFails(ErrorCode.VERSION_EXPIRED, () -> context.snapshots().pinHistory(oldVersion));
  }

  @Test
  void holdsBaseVersionOfIntentUntilItCloses() {
    long baseVersion = warehouse.getLatest().getVersion();
    try (var _ = context.committer().openMaintenanceAttempt()) {
      warehouse.createTable("later", false);
      warehouse.passTime(RETENTION.multipliedBy(3));
      assertThat(context.retention().readRetainedVersions().getLastRangeStart())
          .isEqualTo(baseVersion);
    }

    warehouse.passTime(RETENTION.multipliedBy(2));
    assertThat(isRetained(baseVersion)).isFalse();
  }

  @Test
  void reportsMissingObjectAsExpiryOnlyForExpiredVersion() {
    RuntimeException failure = new ObjectNotFoundException("data/missing");
    assertThat(context.snapshots().translateFailure(oldVersion, failure)).isSameAs(failure);

    warehouse.passTime(RETENTION.multipliedBy(2));

    assertThat(context.snapshots().translateFailure(oldVersion, failure))
        .hasFieldOrPropertyWithValue("code", ErrorCode.VERSION_EXPIRED);
  }

  @Test
  void expiresVersionAfterLongPeriodAlthoughNodeRestartsDaily() {
    context.retention().setPolicy(LONG);
    long dayCount = 0;

    while (isRetained(oldVersion) && dayCount < 90) {
      runRotations(startNode(LONG), Duration.ofHours(1), 24);
      dayCount++;
    }

    assertThat(dayCount).isBetween(31L, 40L);
  }

  @Test
  void countsTimeOnceWhenSeveralNodesRotate() {
    context.retention().setPolicy(LONG);
    Retention otherNode = startNode(LONG);

    for (int hour = 0; hour < LONG.period().toHours(); hour++) {
      startNode(LONG).rotateIfDue();
      otherNode.rotateIfDue();
      runRotations(context.retention(), Duration.ofHours(1), 1);
    }

    assertThat(isRetained(oldVersion)).isTrue();
  }

  private Retention startNode(RetentionPolicy nodePolicy) {
    return Retention.open(
        context.catalog(), warehouse.objects, context.heads(), nodePolicy, warehouse.scheduler);
  }

  private Retention openWithFailingPuts() {
    ObjectStore unavailableStore =
        new ForwardingObjectStore(warehouse.objects) {
          @Override
          public void putIfAbsent(String key, byte[] content) {
            throw new LockstepException(ErrorCode.UNAVAILABLE, "injected outage");
          }
        };
    return Retention.open(
        context.catalog(), unavailableStore, context.heads(), null, warehouse.scheduler);
  }

  /** The next write is applied, {@code concurrentChange} runs, and the response is lost. */
  private Retention openWithLostResponse(Runnable concurrentChange) {
    AtomicBoolean isFirstWrite = new AtomicBoolean(true);
    Catalog catalog =
        Reflection.newProxy(
            Catalog.class,
            (_, method, arguments) -> {
              Object result = method.invoke(context.catalog(), arguments);
              if (result instanceof TransactionResult.Applied && isFirstWrite.getAndSet(false)) {
                concurrentChange.run();
                return new TransactionResult.Unknown("injected timeout");
              }
              return result;
            });
    return Retention.open(catalog, warehouse.objects, context.heads(), null, warehouse.scheduler);
  }

  /** Makes more changes than the record keeps ids of. */
  private void createManyTags() {
    for (int index = 0; index < 70; index++) {
      context.retention().createTag("other-" + index, oldVersion);
    }
  }

  private void runRotations(Retention node, Duration interval, int count) {
    for (int index = 0; index < count; index++) {
      node.rotateIfDue();
      warehouse.scheduler.advance(interval);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void adoptsTheSettingsThatAnOldCatalogLacks(boolean restartsNode) {
    ByteString oldRecord = context.catalog().read(Retention.PATH).orElseThrow().value();
    long version = warehouse.getLatest().getVersion();
    context.retention().createTag("audit", version);
    context.retention().setPolicy(new RetentionPolicy(RETENTION.multipliedBy(2)));
    warehouse.createTable("later", /* keyed= */ false);

    deleteRecord();
    context.catalog().transact(new Operation.Create(Retention.PATH, oldRecord));
    ((InMemoryCatalog) context.catalog()).reconnect();
    Retention node = restartsNode ? startNode(null) : context.retention();
    warehouse.passTime(RETENTION.multipliedBy(5));
    node.createTag("next", warehouse.getLatest().getVersion());

    assertThat(node.listTags()).containsOnlyKeys("audit", "next");
    assertThat(node.readPeriod()).contains(RETENTION.multipliedBy(2));
    assertThat(isRetained(version)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void keepsAPinThatAnOldCatalogLacks(int lostRotationCount) {
    loseCatalogWrites(
        () -> {
          warehouse.passTime(
              RetentionPolicy.DEFAULT.getRotationInterval().multipliedBy(lostRotationCount));
          try (SnapshotResolver resolver = warehouse.startResolver(startNode(null))) {
            var _ = resolver.createPin(new VersionSelector.Exact(oldVersion));
          }
        });

    assertThat(isRetained(oldVersion)).isTrue();
    warehouse.passTime(RETENTION);
    assertThat(isRetained(oldVersion)).isFalse();
    assertThat(warehouse.listKeys("pins/")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pinsWhileTheStoreRefusesWritesAndStoresThePinLater(boolean hasCollectorRun) {
    loseCatalogWrites(
        () -> {
          Retention collector = startCollector(hasCollectorRun);
          try (SnapshotResolver resolver = warehouse.startResolver(openWithFailingPuts())) {
            assertThat(resolver.createPin(new VersionSelector.Exact(oldVersion)).version())
                .isEqualTo(oldVersion);
          }
          collector.rotateIfDue();
        });

    assertThat(isRetained(oldVersion)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheVersionOfAReadThatAnOldCatalogLacks(boolean hasCollectorRun) {
    loseCatalogWrites(
        () -> {
          Retention collector = startCollector(hasCollectorRun);
          readOldVersionOnLostNode(openWithFailingPuts());
          collector.rotateIfDue();
        });

    assertThat(isRetained(oldVersion)).isTrue();
  }

  @Test
  void keepsTheVersionOfAReadJustBeforeTheCatalogIsLost() {
    loseCatalogWrites(
        () -> {
          readOldVersion();
          // Only the node's memory remains, as if the store had refused the pin.
          warehouse.objects.deleteObjects(warehouse.listKeys("pins/"));
        });

    assertThat(isRetained(oldVersion)).isTrue();
  }

  @Test
  void keepsTheVersionOfAReadJustBeforeTheCatalogAndItsNodeAreLost() {
    loseCatalogWrites(() -> readOldVersionOnLostNode(startNode(null)));

    assertThat(isRetained(oldVersion)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/old-catalog-loses-pins.md",
      withExceptions = AssertionError.class)
  void keepsTheVersionOfAnUnstoredReadIfTheCatalogAndItsNodeAreLost() {
    loseCatalogWrites(() -> readOldVersionOnLostNode(openWithFailingPuts()));

    assertThat(isRetained(oldVersion)).isTrue();
  }

  @Test
  void expiresAPinnedVersionWhileTheCatalogConnectionKeepsChanging() {
    warehouse.passTime(RETENTION.dividedBy(2));
    var _ = context.snapshots().createPin(new VersionSelector.Exact(oldVersion));

    for (int step = 0; step < 6; step++) {
      ((InMemoryCatalog) context.catalog()).reconnect();
      warehouse.passTime(RETENTION.dividedBy(4));
    }

    assertThat(isRetained(oldVersion)).isFalse();
  }

  /** A collector that has run stores only the pins that are new since then. */
  private Retention startCollector(boolean hasRun) {
    Retention collector = startNode(null);
    if (hasRun) {
      collector.rotateIfDue();
    }
    return collector;
  }

  private void readOldVersion() {
    context.snapshots().openSnapshot(new VersionSelector.Exact(oldVersion)).close();
  }

  /** No node that runs afterwards remembers this read. */
  private void readOldVersionOnLostNode(Retention node) {
    try (SnapshotResolver resolver = warehouse.startResolver(node)) {
      resolver.openSnapshot(new VersionSelector.Exact(oldVersion)).close();
    }
  }

  /** Undoes the catalog writes of {@code action}, and then lets one period pass. */
  private void loseCatalogWrites(Runnable action) {
    warehouse.passTime(RETENTION.dividedBy(2));
    ByteString oldRecord = context.catalog().read(Retention.PATH).orElseThrow().value();
    action.run();

    deleteRecord();
    context.catalog().transact(new Operation.Create(Retention.PATH, oldRecord));
    ((InMemoryCatalog) context.catalog()).reconnect();
    warehouse.passTime(RETENTION);
  }

  @Test
  void addsTheSecondCopyToTheSettingsOfAnEarlierRelease() {
    context.retention().createTag("audit", oldVersion);
    warehouse.objects.deleteObjects(warehouse.listKeys("tags-copy/"));
    warehouse.passTime(RetentionPolicy.DEFAULT.getRotationInterval().multipliedBy(2));

    warehouse.objects.deleteObjects(warehouse.listKeys("tags/"));
    deleteRecord();

    assertThat(startNode(null).listTags()).containsOnlyKeys("audit");
  }

  @Test
  void startsAfterAnOldCatalogHasReusedTheNumberOfABackup() throws Exception {
    ByteString oldRecord = context.catalog().read(Retention.PATH).orElseThrow().value();
    context.retention().createTag("audit", 1);
    var record = RetentionProtos.RetentionRecord.parseFrom(oldRecord).toBuilder();
    var settings = record.getSettingsBuilder();
    settings
        .setChangeCount(settings.getChangeCount() + 1)
        .setIsBackedUp(false)
        .putTags("failed", 1);

    deleteRecord();
    context.catalog().transact(new Operation.Create(Retention.PATH, record.build().toByteString()));

    assertThat(startNode(null).listTags()).containsOnlyKeys("audit");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTagsWhenTheCatalogAndTheirNewestObjectAreLost(boolean isDamaged) {
    context.retention().createTag("audit", 1);
    String key = warehouse.listKeys("tags/").getLast();
    if (isDamaged) {
      warehouse.objects.overwriteObject(key, new byte[1]);
    } else {
      warehouse.objects.deleteObjects(List.of(key));
    }

    deleteRecord();

    assertThat(startNode(null).listTags()).containsOnlyKeys("audit");
  }

  private boolean isRetained(long version) {
    return context.retention().readRetainedVersions().contains(version);
  }

  /** A catalog restore leaves no record. */
  private void deleteRecord() {
    Entry record = context.catalog().read(Retention.PATH).orElseThrow();
    context.catalog().transact(new Operation.Delete(record.path(), record.revision()));
  }

  private void deleteBackups() {
    warehouse.objects.deleteObjects(warehouse.listKeys("tags"));
  }

  private static void assertFails(ErrorCode expectedCode, ThrowingCallable call) {
    assertThatThrownBy(call).hasFieldOrPropertyWithValue("code", expectedCode);
  }
}
