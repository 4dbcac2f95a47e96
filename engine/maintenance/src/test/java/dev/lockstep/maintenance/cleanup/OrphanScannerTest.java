package dev.lockstep.maintenance.cleanup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.warehouse.CatalogRestore;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.MultipartUpload;
import dev.lockstep.storage.ObjectPage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OrphanScannerTest {
  private static final int OBJECT_COUNT = 6_000;
  private static final int ORPHAN_COUNT = 100;

  private final AtomicInteger listCount = new AtomicInteger();
  private final AtomicLong readBytes = new AtomicLong();
  private final List<String> orphanKeys = new ArrayList<>();
  private int failingListNumber;
  private boolean failsUploadListing;
  private MaintainedWarehouse warehouse;
  private TableName table;

  @BeforeEach
  void fillWarehouse(@TempDir Path directory) {
    warehouse = new MaintainedWarehouse(directory);
    table = warehouse.createTable("events", false);
    for (int index = 0; index < OBJECT_COUNT / 100; index++) {
      commitObjects(100);
    }
    // The data pack of a commit without a packed file is an orphan too.
    warehouse.orphanScanner.scan(false);
    Random random = new Random(1);
    for (int index = 0; index < ORPHAN_COUNT; index++) {
      orphanKeys.add(StagingPrefix.generate(random).getDataPackKey());
      warehouse.objects.putIfAbsent(orphanKeys.getLast(), new byte[1]);
    }
  }

  @AfterEach
  void stopWarehouse() {
    warehouse.close();
  }

  @Test
  void readsLedgerOnceForAnyNumberOfChunks() {
    assertThat(createScanner(Integer.MAX_VALUE).scan(true).orphanCount()).isEqualTo(ORPHAN_COUNT);
    long singleChunkBytes = readBytes.getAndSet(0);

    assertThat(createScanner(1).scan(false).orphanCount()).isEqualTo(ORPHAN_COUNT);

    assertThat(readBytes.get()).isLessThan(singleChunkBytes * 3 / 2);
  }

  @Test
  void continuesAfterErrorAndKeepsObjectsThatCommitMeanwhile() {
    OrphanScanner scanner = createScanner(1);
    failingListNumber = 6;
    assertThatThrownBy(() -> scanner.scan(false)).hasMessage("injected error");
    assertThat(scanner.isInterrupted()).isTrue();
    for (int index = 0; index < 50; index++) {
      commitObjects(1);
    }

    scanner.scan(false);

    assertThat(scanner.isInterrupted()).isFalse();
    assertThat(warehouse.listKeys("")).doesNotContainAnyElementsOf(orphanKeys);
    assertThat(
            warehouse.listKeys(StagingPrefix.ROOT).stream().filter(key -> key.endsWith(".parquet")))
        .hasSize(OBJECT_COUNT + 50);
    // Seven pages, one more for the random start, and the failed request.
    assertThat(listCount.get()).isLessThanOrEqualTo(9);
  }

  @Test
  void deletesNothingAfterRestoreHasReplacedItsCatalog() {
    CatalogRestore.restoreCatalog(
        new InMemoryCatalog(), warehouse.objects, false, SystemScheduler.INSTANCE);

    assertThatThrownBy(() -> createScanner(1).scan(false)).hasMessageContaining("has replaced");

    assertThat(warehouse.listKeys("")).containsAll(orphanKeys);
  }

  @Test
  void deletesNothingIfTheStoreShowsThatTheCatalogIsOld() {
    long sequence = warehouse.context.heads().readFromCatalog().getSequence();
    warehouse.objects.putIfAbsent(
        new PackId(false, /* epoch= */ 1_000, sequence + 1).getObjectKey(), new byte[1]);

    assertThatThrownBy(createScanner(1)::scanCurrentCatalog)
        .hasMessageContaining("the catalog is older than");

    assertThat(warehouse.listKeys("")).containsAll(orphanKeys);
  }

  @Test
  void deletesOrphansWhileUploadsCannotBeListed() {
    failsUploadListing = true;

    assertThatThrownBy(() -> createScanner(1).scan(false)).hasMessage("injected error");

    assertThat(warehouse.listKeys("")).doesNotContainAnyElementsOf(orphanKeys);
  }

  private void commitObjects(int objectCount) {
    List<List<Object>> rows = List.of(MaintainedWarehouse.createRow(1, 1L, "a"));
    warehouse.commit(
        stager ->
            Stream.generate(() -> warehouse.stageRows(stager.withoutPacking(), table, rows))
                .limit(objectCount)
                .toList());
  }

  private OrphanScanner createScanner(int keysPerChunk) {
    MaintenanceContext base = warehouse.context;
    MaintenanceContext context =
        new MaintenanceContext(
            base.catalog(),
            new ObservedStore(),
            base.nodes(),
            base.committer(),
            base.heads(),
            base.retention(),
            base.snapshots(),
            base.scheduler());
    return new OrphanScanner(context, warehouse.metrics, keysPerChunk);
  }

  private static void failIf(boolean condition) {
    if (condition) {
      throw new LockstepException(ErrorCode.UNAVAILABLE, "injected error");
    }
  }

  private final class ObservedStore extends ForwardingObjectStore {
    ObservedStore() {
      super(warehouse.objects);
    }

    @Override
    public ObjectPage listObjects(String prefix, String startAfter) {
      failIf(prefix.equals(StagingPrefix.ROOT) && listCount.incrementAndGet() == failingListNumber);
      return super.listObjects(prefix, startAfter);
    }

    @Override
    public List<MultipartUpload> listMultipartUploads(String prefix) {
      failIf(failsUploadListing);
      return super.listMultipartUploads(prefix);
    }

    @Override
    public byte[] getRange(String key, long offset, int length) {
      readBytes.addAndGet(length);
      return super.getRange(key, offset, length);
    }
  }
}
