package dev.lockstep.staging;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.ByteSource;
import dev.lockstep.parquet.metadata.BatchType;
import dev.lockstep.parquet.metadata.ChunkLocation;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.parquet.read.BatchReader;
import dev.lockstep.parquet.read.VectorDecoder;
import dev.lockstep.parquet.write.BatchWriter;
import dev.lockstep.parquet.write.ColumnBuffer;
import dev.lockstep.parquet.write.EncodingProfile;
import dev.lockstep.parquet.write.ParquetEncoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A batch must decode to the values, and have the bounds, of a Parquet file of the same rows. */
class BatchRoundTripTest {
  private static final List<ColumnType> TYPES =
      TestRows.createSchema(TestRows.ALL_TYPES).columns().stream()
          .filter(column -> BatchType.findType(column) != null)
          .map(Column::type)
          .toList();

  @ParameterizedTest
  @CsvSource({"1,1", "7,2", "8,3", "9,9", "17,17", "64,16", "65,40", "500,2", "500,400"})
  void everyTypeEqualsParquet(int rowCount, int distinctCount) throws IOException {
    for (int seed = 0; seed < 20; seed++) {
      Random random = new Random(seed + rowCount);
      assertEqualsParquet(
          TestRows.createSchema(TYPES),
          TestRows.generateRows(TYPES, rowCount, distinctCount, random),
          random);
    }
  }

  @Test
  void integersOfEveryWidthEqualParquet() throws IOException {
    TableSchema schema = TestRows.createSchema(List.of(ColumnType.of(TypeKind.BIGINT)));
    Random random = new Random(1);
    for (int bitWidth = 1; bitWidth <= Long.SIZE; bitWidth++) {
      for (int rowCount = 1; rowCount < 70; rowCount += 3) {
        List<Object[]> rows = new ArrayList<>();
        for (int row = 0; row < rowCount; row++) {
          rows.add(new Object[] {Long.MIN_VALUE + (random.nextLong() >>> (Long.SIZE - bitWidth))});
        }
        assertEqualsParquet(schema, rows, random);
      }
    }
  }

  @Test
  void columnsOfNullsEqualParquet() throws IOException {
    assertEqualsParquet(
        TestRows.createSchema(TYPES),
        List.of(new Object[TYPES.size()], new Object[TYPES.size()]),
        new Random(1));
  }

  private static void assertEqualsParquet(TableSchema schema, List<Object[]> rows, Random random)
      throws IOException {
    List<ColumnBuffer> buffers = new ArrayList<>();
    for (Column column : schema.columns()) {
      ColumnBuffer values = new ColumnBuffer(column, rows.size());
      rows.forEach(row -> values.addObject(row[buffers.size()]));
      buffers.add(values);
    }
    ParquetEncoder encoder = new ParquetEncoder(schema.columns(), EncodingProfile.FAST);
    encoder.writeColumns(buffers);
    byte[] parquet = encoder.finish();
    ParquetFooter footer = ParquetFooter.read(parquet);
    BatchWriter writer = new BatchWriter(buffers);
    BatchReader reader = new BatchReader(writer.toByteArray(), schema.getColumnIds());

    assertThat(writer.getBounds()).isEqualTo(encoder.getBounds());
    assertThat(writer.getDecodedBytes()).isEqualTo(encoder.getDecodedBytes());
    assertThat(writer.getNullCount()).isEqualTo(encoder.getNullCount());
    assertThat(reader.getRowCount()).isEqualTo(rows.size());
    for (ParquetColumn column : footer.getColumns()) {
      int scale = column.getScale() + random.nextInt(2);
      int firstRow = random.nextBoolean() ? 0 : random.nextInt(rows.size());
      int count = rows.size() - firstRow;
      VectorDecoder.Result expected =
          VectorDecoder.decodeRows(
              ByteSource.ofRange(parquet, 0),
              column,
              ChunkLocation.of(footer.getRowGroups().getFirst(), column),
              scale,
              firstRow,
              new long[count]);
      VectorDecoder.Result actual =
          reader.decodeRows(column.getIndex(), scale, firstRow, new long[count], count);

      assertThat(reader.getScale(column.getIndex())).isEqualTo(column.getScale());
      assertThat(actual.isFloatingPoint()).isEqualTo(expected.isFloatingPoint());
      assertThat(listValues(actual)).as("%s", column).isEqualTo(listValues(expected));
    }
  }

  private static List<Object> listValues(VectorDecoder.Result column) {
    return IntStream.range(0, column.values().length)
        .mapToObj(
            row ->
                column.nulls().get(row)
                    ? null
                    : column.dictionary() == null
                        ? (Object) column.values()[row]
                        : column.dictionary().get((int) column.values()[row]))
        .toList();
  }
}
