package dev.lockstep.storeserver.contract;

import static dev.lockstep.storeserver.TestData.createContent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storage.CacheMisses;
import dev.lockstep.storage.ConditionalPutProbe;
import dev.lockstep.storage.ObjectAlreadyExistsException;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectPage;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The behavior that the engine relies on, for every {@link ObjectStore}. */
abstract class ObjectStoreContract {
  static final byte[] CONTENT = createContent(1000, 1);
  static final byte[] OTHER_CONTENT = createContent(1000, 2);

  ObjectStore store;
  @TempDir Path directory;

  /** Returns an empty store. */
  abstract ObjectStore openStore();

  /** Creates an object outside the store's location and returns its absolute key. */
  abstract String createForeignObject(byte[] content);

  @BeforeEach
  void setUpStore() {
    store = openStore();
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 512 << 10, (512 << 10) + 1, 3 << 20})
  void readsBackWholeObjectsAndRanges(int size) {
    byte[] content = createContent(size, size);
    store.putIfAbsent("data/a", content);

    assertThat(store.getObject("data/a")).isEqualTo(content);
    assertThat(store.findSize("data/a")).hasValue(size);
    assertThat(store.getRange("data/a", size / 3, size / 2))
        .isEqualTo(Arrays.copyOfRange(content, size / 3, size / 3 + size / 2));
    assertThat(CacheMisses.runAsMiss(() -> store.getRange("data/a", size / 3, size / 2)))
        .isEqualTo(Arrays.copyOfRange(content, size / 3, size / 3 + size / 2));
    assertThat(store.getSuffix("data/a", 100).objectSize()).isEqualTo(size);
    assertThat(store.getSuffix("data/a", 100).bytes())
        .isEqualTo(Arrays.copyOfRange(content, Math.max(0, size - 100), size));
  }

  @Test
  void acceptsRepeatedWriteButRefusesDifferentContent() {
    store.putIfAbsent("a", CONTENT);
    store.putIfAbsent("a", CONTENT);

    for (byte[] other :
        List.of(OTHER_CONTENT, Arrays.copyOfRange(CONTENT, 1, 1000), new byte[0], new byte[1001])) {
      assertThatThrownBy(() -> store.putIfAbsent("a", other))
          .isInstanceOf(ObjectAlreadyExistsException.class);
    }
    assertThat(store.getObject("a")).isEqualTo(CONTENT);
  }

  @Test
  void letsExactlyOneOfManyRacingWritersWin() {
    List<Integer> writers = IntStream.range(0, 8).boxed().toList();
    for (int round = 0; round < 10; round++) {
      String key = "race/" + round;
      List<Boolean> wins =
          Futures.mapConcurrently(writers, seed -> tryPut(key, seed), Futures.VIRTUAL_THREADS);

      assertThat(wins).containsOnlyOnce(true);
      assertThat(store.getObject(key)).isEqualTo(createContent(100, wins.indexOf(true)));
    }
  }

  @Test
  void reportsMissingObjects() {
    Path target = directory.resolve("target");

    assertThat(store.findSize("missing")).isEmpty();
    for (ThrowingCallable read :
        List.<ThrowingCallable>of(
            () -> store.getObject("missing"),
            () -> store.getRange("missing", 0, 1),
            () -> store.getRange("missing", 0, 0),
            () -> store.getSuffix("missing", 8),
            () -> store.downloadRange("missing", 0, 1, target))) {
      assertThatThrownBy(read).isInstanceOf(ObjectNotFoundException.class);
    }
    assertThat(target).doesNotExist();
  }

  @Test
  void refusesRangeBeyondTheEndInsteadOfShorteningIt() {
    Path target = directory.resolve("target");
    store.putIfAbsent("a", CONTENT);

    assertFailsWith(ErrorCode.DATA_CORRUPTED, () -> store.getRange("a", 999, 2));
    assertFailsWith(ErrorCode.DATA_CORRUPTED, () -> store.getRange("a", 1000, 1));
    assertFailsWith(ErrorCode.DATA_CORRUPTED, () -> store.downloadRange("a", 1, 1000, target));
    assertThat(target).doesNotExist();
  }

  @Test
  void shortensAvailableRangeAtTheEnd() {
    store.putIfAbsent("a", CONTENT);

    assertThat(store.getAvailableRange("a", 7, 2)).containsExactly(CONTENT[7], CONTENT[8]);
    assertThat(store.getAvailableRange("a", 999, 2)).containsExactly(CONTENT[999]);
    assertThat(store.getAvailableRange("a", 1000, 1)).isEmpty();
    assertThatThrownBy(() -> store.getAvailableRange("missing", 0, 1))
        .isInstanceOf(ObjectNotFoundException.class);
  }

  @Test
  void uploadsLargeFilesOnceAndDownloadsRanges() throws IOException {
    byte[] content = createContent(81 << 20, 3);
    Path file = Files.write(directory.resolve("source"), content);
    store.putFileIfAbsent("large", file);
    store.putFileIfAbsent("large", file);
    store.downloadRange("large", 7, content.length - 9, directory.resolve("target"));

    byte[] downloaded = Files.readAllBytes(directory.resolve("target"));
    assertThat(Arrays.mismatch(downloaded, Arrays.copyOfRange(content, 7, content.length - 2)))
        .isEqualTo(-1);

    content[0]++;
    Files.write(file, content);
    assertThatThrownBy(() -> store.putFileIfAbsent("large", file))
        .isInstanceOf(ObjectAlreadyExistsException.class);
    assertThat(store.listMultipartUploads("large")).isEmpty();
    assertThat(listKeys("")).containsExactly("large");
  }

  @Test
  void listsAndDeletesMoreThanOnePage() {
    List<String> keys = IntStream.range(10_000, 11_100).mapToObj(index -> "p/" + index).toList();
    for (List<String> batch : Lists.partition(keys, 32)) {
      Futures.mapConcurrently(batch, key -> tryPut(key, 0), Futures.VIRTUAL_THREADS);
    }
    store.putIfAbsent("p0", CONTENT);

    ObjectPage firstPage = store.listObjects("p/", null);
    assertThat(firstPage.truncated()).isTrue();
    assertThat(firstPage.objects()).allMatch(object -> object.size() == 100);
    assertThat(listKeys("p/")).isEqualTo(keys);
    assertThat(store.listObjects("p/", "p/11098").objects())
        .extracting(ObjectSummary::key)
        .containsExactly("p/11099");

    assertThat(store.deleteObjects(keys)).isEmpty();
    assertThat(listKeys("")).containsExactly("p0");
  }

  @Test
  void keepsUnusualKeysVerbatimAndInUtf8Order() {
    // UTF-16 order would swap the last two.
    List<String> keys =
        List.of("k/a b", "k/a%2Fb", "k/a&<'\">", "k/a+b", "k/a;b=c", "k/a?b#c", "k/～", "k/😀");
    keys.reversed().forEach(key -> store.putIfAbsent(key, CONTENT));

    assertThat(listKeys("k/")).isEqualTo(keys);
    assertThat(listKeys("k/a+")).containsExactly("k/a+b");
    assertThat(keys).allSatisfy(key -> assertThat(store.getObject(key)).isEqualTo(CONTENT));
    assertThat(store.deleteObjects(keys)).isEmpty();
    assertThat(listKeys("")).isEmpty();
  }

  @Test
  void countsMissingObjectsAsDeleted() {
    store.putIfAbsent("a", CONTENT);

    assertThat(store.deleteObjects(List.of("a", "missing"))).isEmpty();
    assertThat(store.deleteObjects(List.of())).isEmpty();
    assertThat(store.findSize("a")).isEmpty();
  }

  @Test
  void readsButNeverChangesForeignObjects() {
    String foreignKey = createForeignObject(CONTENT);
    store.putIfAbsent("own", CONTENT);

    assertFailsWith(ErrorCode.INVALID_REQUEST, () -> store.putIfAbsent(foreignKey, CONTENT));
    assertFailsWith(
        ErrorCode.INVALID_REQUEST, () -> store.deleteObjects(List.of("own", foreignKey)));
    assertThat(store.getObject(foreignKey)).isEqualTo(CONTENT);
    assertThat(listKeys(foreignKey)).containsExactly(foreignKey);
    assertThat(listKeys("")).containsExactly("own");
  }

  @Test
  void passesTheConditionalPutProbe() {
    ConditionalPutProbe.checkStore(store);

    assertThat(listKeys("")).isEmpty();
  }

  private boolean tryPut(String key, int seed) {
    try {
      store.putIfAbsent(key, createContent(100, seed));
      return true;
    } catch (ObjectAlreadyExistsException e) {
      return false;
    }
  }

  private List<String> listKeys(String prefix) {
    return store.streamObjects(prefix).map(ObjectSummary::key).toList();
  }

  private static void assertFailsWith(ErrorCode expected, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            LockstepException.class, error -> assertThat(error.getCode()).isEqualTo(expected));
  }
}
