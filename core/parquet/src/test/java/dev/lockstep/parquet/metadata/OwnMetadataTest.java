package dev.lockstep.parquet.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.write.EncodingProfile;
import dev.lockstep.parquet.write.ParquetEncoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whatever the short parser accepts, Thrift's reader parses to an equal struct. */
class OwnMetadataTest {
  private final Random random = new Random(1);

  @ParameterizedTest
  @EnumSource
  void agreesWithThriftOnIntactAndDamagedFooters(EncodingProfile profile) throws IOException {
    byte[] file = encodeFile(profile);
    int offset = file.length - ParquetFooter.getTailLength(file, file.length);
    assertThat(compareFooters(ByteBuffer.wrap(file).position(offset))).isTrue();

    for (int count = 0; count < 20_000; count++) {
      compareFooters(damageInput(file, offset, file.length));
    }
  }

  @ParameterizedTest
  @EnumSource
  void agreesWithThriftOnIntactAndDamagedPageHeaders(EncodingProfile profile) throws IOException {
    byte[] file = encodeFile(profile);
    ByteBuffer input = ByteBuffer.wrap(file).position(ParquetFooter.MAGIC.length());
    while (input.remaining() > ParquetFooter.getTailLength(file, file.length)) {
      int offset = input.position();
      PageHeader header = comparePageHeaders(input);
      assertThat(header).isNotNull();

      for (int count = 0; count < 1_000; count++) {
        comparePageHeaders(damageInput(file, offset, input.position()));
      }
      input.position(input.position() + header.getCompressed_page_size());
    }
  }

  private static boolean compareFooters(ByteBuffer input) throws IOException {
    FileMetaData actual;
    try {
      actual = OwnMetadata.tryReadFooter(input);
    } catch (IOException _) {
      return false;
    }
    if (actual != null) {
      FileMetaData expected = new FileMetaData();
      ThriftStructs.readStruct(input, expected);
      // Thrift's equals() fails on a union with an unknown member.
      assertThat(actual).hasToString(expected.toString());
    }
    return actual != null;
  }

  private static PageHeader comparePageHeaders(ByteBuffer input) throws IOException {
    ByteBuffer copy = input.duplicate();
    PageHeader actual = OwnMetadata.tryReadPageHeader(input);
    if (actual != null) {
      PageHeader expected = new PageHeader();
      ThriftStructs.readStruct(copy, expected);
      assertThat(actual).isEqualTo(expected);
    }
    assertThat(input.position()).isEqualTo(copy.position());
    return actual;
  }

  private ByteBuffer damageInput(byte[] file, int start, int end) {
    byte[] damaged = file.clone();
    damaged[random.nextInt(start, end)] = (byte) random.nextInt();
    int limit = random.nextInt(10) == 0 ? random.nextInt(start, end) : file.length;
    return ByteBuffer.wrap(damaged, start, limit - start).slice();
  }

  private static byte[] encodeFile(EncodingProfile profile) {
    ParquetEncoder encoder =
        new ParquetEncoder(
            List.of(
                new Column(1, "a", ColumnType.of(TypeKind.SMALLINT), false),
                new Column(2, "b", ColumnType.of(TypeKind.VARCHAR), true),
                new Column(3, "c", ColumnType.of(TypeKind.TIMESTAMPTZ), true),
                new Column(200, "d", ColumnType.ofDecimal(30, 2), true)),
            profile);
    Object[] row = {(short) 1, "text", Instant.EPOCH, null};
    encoder.writeRowGroup(Collections.nCopies(3_000, row));
    encoder.writeRowGroup(Collections.nCopies(1, row));
    return encoder.finish();
  }
}
