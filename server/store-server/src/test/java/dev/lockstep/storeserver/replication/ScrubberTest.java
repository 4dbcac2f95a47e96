package dev.lockstep.storeserver.replication;

import static dev.lockstep.storeserver.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.lockstep.storeserver.TestData;
import dev.lockstep.storeserver.disk.ContentChecksums;
import dev.lockstep.storeserver.disk.ContentFiles;
import dev.lockstep.storeserver.disk.StagedContent;
import dev.lockstep.storeserver.proto.ObjectVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScrubberTest {
  private static final Instant START_TIME = Instant.parse("2026-01-01T00:00:00Z");

  @TempDir private Path directory;
  private FaultyNetwork network;

  @AfterEach
  void stopNetwork() {
    network.close();
  }

  /** The index holds the smaller content, and a file the larger. */
  @ParameterizedTest
  @ValueSource(ints = {8_000, 200_000})
  void repairsObjectThatNobodyReads(int size) throws IOException {
    network = new FaultyNetwork(directory, 3, 1);
    byte[] content = createContent(size);
    ObjectVersion version = putObject("cold", content);
    waitUntil("member 1 has the object", () -> network.getObjectCount(1) == 1);
    // Opening the index moves its log to files.
    network.stopMember(1);
    network.startMember(1);
    network.waitUntilCaughtUp();
    damageContent(1, content);
    assertThat(network.getDisk(1).hasIntactContent(version)).isFalse();

    waitForScrub(() -> network.getDisk(1).hasIntactContent(version));

    assertThat(network.getMember(1).getUnrepairedCount()).isZero();
  }

  @Test
  void restoresMissingFilesOfEveryShard() throws IOException {
    network = new FaultyNetwork(directory, 5, 1);
    for (int index = 0; index < 30; index++) {
      var _ = putObject("key-" + index, createContent(20_000));
    }
    waitUntil(
        "each object has three copies",
        () -> IntStream.range(0, 5).mapToLong(network::getObjectCount).sum() == 90);
    List<Path> files = MoreFiles.listFiles(network.getDataDirectory(0).resolve("objects"));
    assertThat(files).hasSizeGreaterThan(10);
    for (Path file : files) {
      Files.delete(file);
    }

    waitForScrub(() -> files.stream().allMatch(Files::exists));
  }

  @Test
  void reportsDamageOfSingleMember() throws IOException {
    network = new FaultyNetwork(directory, 1, 1);
    byte[] content = createContent(200_000);
    var _ = putObject("cold", content);
    damageContent(0, content);
    LocalMember member = network.getMember(0);

    waitForScrub(() -> member.getUnrepairedCount() == 1);
  }

  @Test
  void limitsRateAndResumesAfterRestart() throws IOException {
    network = new FaultyNetwork(directory, 1, 1);
    byte[] content = createContent(8 << 20);
    for (int index = 0; index < 10; index++) {
      var _ = putObject("large-" + index, content);
    }
    var _ = putObject("small", createContent(1));
    // The small object and the page of the index.
    long overheadBytes = 2L * Scrubber.MIN_OBJECT_COST_BYTES;

    assertThatThrownBy(() -> runNewScrubber(START_TIME, 70 << 20))
        .isInstanceOf(CancellationException.class);

    assertThat(runNewScrubber(START_TIME, Long.MAX_VALUE)).isEqualTo((16 << 20) + overheadBytes);
    assertThat(runNewScrubber(START_TIME.plus(Duration.ofHours(23)), Long.MAX_VALUE)).isZero();
    assertThat(runNewScrubber(START_TIME.plus(Duration.ofDays(1)), Long.MAX_VALUE))
        .isEqualTo((80 << 20) + overheadBytes);
  }

  /** Returns the bytes that the scrubber has acquired. It is cancelled beyond {@code maxBytes}. */
  private long runNewScrubber(Instant now, long maxBytes) {
    AtomicLong acquiredBytes = new AtomicLong();
    IntConsumer rateLimiter =
        byteCount -> {
          if (acquiredBytes.addAndGet(byteCount) > maxBytes) {
            throw new CancellationException();
          }
        };
    new Scrubber(network.getDisk(0), () -> 1, _ -> {}, rateLimiter, InstantSource.fixed(now))
        .runPassIfDue();
    return acquiredBytes.get();
  }

  private void waitForScrub(BooleanSupplier condition) {
    network.advanceWallClocks(Duration.ofHours(1));
    waitUntil("the scrub has found the damage", condition);
  }

  private ObjectVersion putObject(String key, byte[] content) throws IOException {
    ObjectVersion version =
        ObjectVersion.newBuilder()
            .setId(ContentFiles.generateId())
            .setExists(true)
            .setSize(content.length)
            .addAllBlockChecksums(
                ContentChecksums.computeChecksums(ByteSource.wrap(content), content.length))
            .build();
    var staged = new StagedContent.Inline(ByteString.copyFrom(content));
    var _ =
        network
            .getMember(0)
            .getKeyspace()
            .applyWrite(new Write(ByteString.copyFromUtf8(key), version, staged, _ -> true));
    return version;
  }

  /** Flips one bit of {@code content} in each file of the member that has it. */
  private void damageContent(int memberIndex, byte[] content) throws IOException {
    try (Stream<Path> paths = Files.walk(network.getDataDirectory(memberIndex))) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        byte[] bytes = Files.readAllBytes(file);
        int offset = Bytes.indexOf(bytes, Arrays.copyOfRange(content, 100, 132));
        if (offset >= 0) {
          bytes[offset] ^= 1;
          Files.write(file, bytes);
        }
      }
    }
  }

  private static byte[] createContent(int size) {
    return TestData.createContent(size, 1);
  }
}
