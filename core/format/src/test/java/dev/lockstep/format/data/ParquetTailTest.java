package dev.lockstep.format.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.format.Checksums;
import dev.lockstep.format.table.FileLocation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParquetTailTest {
  @Test
  void verifiesRangesOfLargeFile(@TempDir Path directory) throws IOException {
    byte[] original = new byte[2_000_000];
    new Random(1).nextBytes(original);
    ByteBuffer.wrap(original).order(ByteOrder.LITTLE_ENDIAN).putInt(original.length - 8, 500);
    Path file = Files.write(directory.resolve("file"), original);

    FileLocation location =
        ParquetTail.seal(new LocalFile(file, Checksums.computeForFile(file)), "data/file.parquet");

    byte[] sealed = Files.readAllBytes(file);
    assertThat(location.checksum()).isEqualTo(Checksums.compute(sealed));
    ParquetTail tail =
        ParquetTail.parse(
            location,
            Arrays.copyOfRange(sealed, sealed.length - location.tail().length(), sealed.length));
    assertThat(tail.getFooter()).isEqualTo(ByteBuffer.wrap(original, original.length - 508, 500));
    int start = (int) tail.alignStart(1_900_000);
    ByteBuffer range = ByteBuffer.wrap(sealed, start, (int) tail.alignEnd(1_999_000) - start);
    tail.verifyBlocks(start, range);
    sealed[1_998_000] ^= 1;
    assertThatThrownBy(() -> tail.verifyBlocks(start, range))
        .hasMessageContaining("checksum mismatch");
  }
}
