package dev.lockstep.commit.warehouse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.format.edit.HeadEditor;
import dev.lockstep.storage.DeleteFailure;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.MultipartUpload;
import dev.lockstep.storage.ObjectStore;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class IdentityCheckingStoreTest {
  private static final String ID = UUID.randomUUID().toString();

  private final InMemoryObjectStore objects = new InMemoryObjectStore();
  private final AtomicLong nanos = new AtomicLong();
  private final IdentityCheckingStore store = new IdentityCheckingStore(objects, ID, nanos::get);

  @BeforeEach
  void writeOwnId() {
    writeId(ID);
  }

  @Test
  void deletesOnlyWhileThePrefixHasItsId() {
    List.of("data/a", "data/b").forEach(key -> store.putIfAbsent(key, new byte[1]));
    assertThat(store.deleteObjects(List.of("data/a"))).isEmpty();

    writeId(UUID.randomUUID().toString());

    assertThat(store.deleteObjects(List.of("data/b"))).hasSize(1);
    assertThat(objects.streamObjects("data/")).extracting("key").containsExactly("data/b");
    assertThatThrownBy(() -> store.abortMultipartUpload(new MultipartUpload("data/c", "1")))
        .hasMessageContaining(ID);
  }

  @Test
  void deletesNothingButKeepsWritingWhileTheIdIsDamaged() {
    writeId("damaged");

    store.putIfAbsent("tags/1", new byte[1]);

    assertThat(store.isReplaced()).isFalse();
    assertThat(store.deleteObjects(List.of("tags/1"))).hasSize(1);
    writeId(ID);
    assertThat(store.deleteObjects(List.of("tags/1"))).isEmpty();
  }

  @Test
  void writesNoSettingOnceARestoreHasClaimedThePrefix() {
    var _ = objects.deleteObjects(List.of(Warehouse.MARKER_KEY));
    var _ =
        WarehouseFork.claimStore(
            objects,
            "backup",
            HeadEditor.createWarehouse(0, Instant.EPOCH).getPointer(),
            1,
            Instant.EPOCH);

    assertThatThrownBy(() -> store.putIfAbsent("tags/9", new byte[1])).hasMessageContaining(ID);

    assertThat(objects.findSize("tags/9")).isEmpty();
    assertThat(store.isReplaced()).isTrue();
  }

  @Test
  void failsAPutThatWasPausedDuringARestore() {
    ObjectStore pausing =
        new ForwardingObjectStore(objects) {
          @Override
          public void putIfAbsent(String key, byte[] content) {
            writeId(UUID.randomUUID().toString());
            nanos.addAndGet(IdentityCheckingStore.MAX_CHECK_AGE.toNanos());
            super.putIfAbsent(key, content);
          }
        };
    ObjectStore checked = new IdentityCheckingStore(pausing, ID, nanos::get);

    assertThatThrownBy(() -> checked.putIfAbsent("metadata/1", new byte[1]))
        .hasMessageContaining(ID);
  }

  @Test
  void failsAPutRightAfterThePrefixGetsAnotherId() {
    writeId(UUID.randomUUID().toString());

    assertThatThrownBy(() -> store.putIfAbsent("metadata/1", new byte[1])).hasMessageContaining(ID);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/old-node-acts-during-restore-in-place.md",
      withExceptions = AssertionError.class)
  void deletesNothingAfterAPauseDuringARestore() {
    ObjectStore pausing =
        new ForwardingObjectStore(objects) {
          @Override
          public List<DeleteFailure> deleteObjects(Collection<String> keys) {
            writeId(UUID.randomUUID().toString());
            objects.putIfAbsent("data/a", new byte[1]);
            return super.deleteObjects(keys);
          }
        };

    var _ = new IdentityCheckingStore(pausing, ID, nanos::get).deleteObjects(List.of("data/a"));

    assertThat(objects.findSize("data/a")).isPresent();
  }

  private void writeId(String id) {
    objects.overwriteObject(Warehouse.MARKER_KEY, id.getBytes(UTF_8));
  }
}
