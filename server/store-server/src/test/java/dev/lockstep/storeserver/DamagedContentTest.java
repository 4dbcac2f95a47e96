package dev.lockstep.storeserver;

import static dev.lockstep.storeserver.Directories.deleteDirectory;
import static dev.lockstep.storeserver.TestCluster.waitUntil;
import static dev.lockstep.storeserver.TestData.createContent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.NoSuchElementException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Content files that change on a member's disk. */
class DamagedContentTest {
  /** The stored object, as an import names it. */
  private static final String FOREIGN_KEY = "s3://bucket/a";

  @TempDir private Path directory;
  private TestCluster cluster;
  private ObjectStore store;
  private byte[] content;

  @AfterEach
  void stopCluster() {
    store.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {20_000, 600_000, 17 << 20})
  void catchesUpFromTheIntactCopy(int size) throws IOException {
    storeObject(3, size);
    flipBit(0, size / 2);

    replaceDisk(1);
    replaceDisk(2);

    assertThat(hasIntactCopy(1)).isTrue();
    assertThat(hasIntactCopy(2)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {600_000, 17 << 20})
  void catchesUpFromTheIntactCopyOfAnObjectWithoutBlockChecksums(int size) throws IOException {
    storeObject(3, size);
    restartWithOldDisks();
    flipBit(0, size / 2);

    replaceDisk(1);
    replaceDisk(2);

    assertThat(hasIntactCopy(1)).isTrue();
    assertThat(hasIntactCopy(2)).isTrue();
    waitUntil("member 0 has repaired its copy", () -> hasIntactCopy(0));
  }

  @Test
  void servesAndRepairsAnObjectWhoseCopiesHaveDifferentDamagedBlocks() throws IOException {
    storeObject(3, 600_000);
    flipBit(0, 0);
    flipBit(1, 300_000);
    flipBit(2, 599_999);

    assertThat(store.getRange("a", 70_000, 500_000))
        .isEqualTo(Arrays.copyOfRange(content, 70_000, 570_000));
    assertThat(store.getObject("a")).isEqualTo(content);
    waitUntil("member 0 has repaired its copy", () -> hasIntactCopy(0));
  }

  @Test
  void rewritesATruncatedFileThatIsRead() throws IOException {
    storeObject(3, 600_000);
    Files.write(getContentFile(0), new byte[1]);

    assertThat(store.getObject("a")).isEqualTo(content);
    waitUntil("member 0 has repaired its copy", () -> hasIntactCopy(0));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void refusesOnlyTheBlockThatNoMemberHasIntact(int memberCount) throws IOException {
    storeObject(memberCount, 600_000);
    for (int index = 0; index < memberCount; index++) {
      flipBit(index, 599_000);
    }

    assertThatThrownBy(() -> store.getObject("a"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.DATA_CORRUPTED);
    assertThat(store.getRange("a", 0, 500_000)).isEqualTo(Arrays.copyOf(content, 500_000));
  }

  @Test
  void catchesUpAlthoughEveryCopyOfAnObjectIsDamaged() throws IOException {
    storeObject(3, 600_000);
    flipBit(0, 599_000);
    flipBit(1, 599_000);

    replaceDisk(2);

    assertThat(getContentFile(2)).hasSameBinaryContentAs(getContentFile(0));
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "3, false"})
  void refusesDamagedImportWithoutBlockChecksums(int memberCount, boolean isReadFirst)
      throws IOException {
    storeObject(memberCount, 600_000);
    restartWithOldDisks();
    if (isReadFirst) {
      assertThat(store.getObject(FOREIGN_KEY)).isEqualTo(content);
    }
    for (int index = 0; index < memberCount; index++) {
      flipBit(index, 599_000);
    }

    assertThatThrownBy(() -> store.getRange(FOREIGN_KEY, 598_000, 2_000))
        .hasFieldOrPropertyWithValue("code", ErrorCode.DATA_CORRUPTED);
    // The warehouse's own objects have the engine's checksums, and keep their intact parts.
    assertThat(store.getRange("a", 0, 500_000)).isEqualTo(Arrays.copyOf(content, 500_000));
  }

  @ParameterizedTest
  @ValueSource(ints = {600_000, 17 << 20})
  void servesTheIntactCopyOfAnImportWithoutBlockChecksums(int size) throws IOException {
    storeObject(3, size);
    restartWithOldDisks();
    flipBit(0, size / 2);

    assertThat(Arrays.equals(store.getObject(FOREIGN_KEY), content)).isTrue();
    waitUntil("member 0 has repaired its copy", () -> hasIntactCopy(0));
  }

  /** Stores the object on every member, and opens a client of member 0. */
  private void storeObject(int memberCount, int size) throws IOException {
    cluster = new TestCluster(directory, memberCount);
    openClient();
    content = createContent(size, 1);
    store.putIfAbsent("a", content);
    cluster.restartMembersInTurn();
  }

  private void restartWithOldDisks() throws IOException {
    cluster.restartWithOldDisks();
    // The store has a new id, which a running client refuses.
    store.close();
    openClient();
  }

  private void openClient() {
    List<URI> firstUrl = cluster.getUrls().subList(0, 1);
    store =
        S3ObjectStore.open(S3Config.forEndpoints("s3://bucket", firstUrl, TestCluster.CREDENTIALS));
  }

  private void replaceDisk(int index) throws IOException {
    cluster.stopMember(index);
    deleteDirectory(cluster.getDataDirectory(index));
    cluster.startMember(index);
    cluster.waitUntilReady();
  }

  private Path getContentFile(int index) throws IOException {
    return Iterables.getOnlyElement(
        MoreFiles.listFiles(cluster.getDataDirectory(index).resolve("objects")));
  }

  private void flipBit(int index, long offset) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(getContentFile(index).toFile(), "rw")) {
      file.seek(offset);
      int value = file.read();
      file.seek(offset);
      file.write(value ^ 1);
    }
  }

  private boolean hasIntactCopy(int index) {
    try {
      return Arrays.equals(Files.readAllBytes(getContentFile(index)), content);
    } catch (IOException | NoSuchElementException fileIsBeingReplaced) {
      return false;
    }
  }
}
