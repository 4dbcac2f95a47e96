package dev.lockstep.staging;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.LeafColumns;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.value.NestedConverter;
import dev.lockstep.input.value.ValueConverter;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.parquet.read.NestedValue;
import dev.lockstep.parquet.read.ParquetDecoder;
import dev.lockstep.parquet.write.ParquetEncoder;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random nested values survive the Parquet encoder, as whole fields and as leaf columns. */
class NestedParquetTest {
  private static final List<ColumnType> SCALARS =
      List.of(
          ColumnType.of(TypeKind.BIGINT),
          ColumnType.of(TypeKind.DOUBLE),
          ColumnType.of(TypeKind.VARCHAR),
          ColumnType.of(TypeKind.BOOLEAN),
          ColumnType.ofDecimal(30, 0));

  @TempDir Path directory;

  static LongStream listSeeds() {
    return LongStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void readsWhatItHasWritten(long seed) throws IOException {
    Random random = new Random(seed);
    ColumnType type = drawType(random, 4).assignIds(new AtomicInteger(1)::incrementAndGet);
    Column column = new Column(1, "a", type, true);
    TableSchema schema = TableSchema.create(List.of(column), List.of(), List.of());
    // Some files have several pages.
    List<Object> values =
        Stream.generate(() -> drawValue(random, type))
            .limit(seed % 20 == 0 ? 25_000 : 200)
            .toList();
    NestedConverter converter =
        new NestedConverter(new ValueConverter(schema, InputOptions.DEFAULT), column);
    List<Object[]> rows = new ArrayList<>();
    for (Object value : values) {
      rows.add(new Object[schema.columns().size()]);
      converter.convertValue(value, rows.getLast(), 0);
    }

    ParquetEncoder encoder = new ParquetEncoder(schema.columns());
    encoder.writeRowGroup(rows);
    byte[] content = encoder.finish();

    assertThat(TableSchema.fromProto(schema.toProto())).isEqualTo(schema);
    assertThat(LeafColumns.listDeclaredColumns(schema.columns())).containsExactly(column);
    try (FileChannel file =
        FileChannel.open(Files.write(directory.resolve("a.parquet"), content))) {
      ParquetFooter footer = ParquetFooter.readNested(file);
      ParquetDecoder fields = new ParquetDecoder(file, footer, footer.getColumns());
      for (Object value : values) {
        assertThat(fields.readRow()[0]).isEqualTo(usePhysicalNames(value, type));
      }
    }
    ParquetFooter footer = ParquetFooter.read(content);
    assertThat(footer.getColumns())
        .map(ParquetColumn::getName)
        .isEqualTo(Lists.transform(schema.columns(), Column::getPhysicalName));
    ParquetDecoder leaves = new ParquetDecoder(content, footer, footer.getColumns());
    for (Object[] row : rows) {
      assertThat(Arrays.deepEquals(leaves.readRow(), row)).isTrue();
    }
  }

  private static ColumnType drawType(Random random, int depth) {
    Supplier<ColumnType> child =
        () ->
            depth == 1 || random.nextInt(3) == 0
                ? SCALARS.get(random.nextInt(SCALARS.size()))
                : drawType(random, depth - 1);
    return switch (random.nextInt(3)) {
      case 0 -> ColumnType.ofList(child.get());
      case 1 -> ColumnType.ofMap(SCALARS.getFirst(), child.get());
      default ->
          ColumnType.ofStruct(
              IntStream.rangeClosed(0, random.nextInt(3))
                  .mapToObj(index -> new ColumnType.Field(0, "f" + index, child.get()))
                  .toList());
    };
  }

  private static Object drawValue(Random random, ColumnType type) {
    if (random.nextInt(4) == 0) {
      return null;
    }
    int length = random.nextInt(4);
    Supplier<List<Object>> elements =
        () ->
            Stream.generate(() -> drawValue(random, type.getElementType())).limit(length).toList();
    return switch (type.kind()) {
      case LIST -> new NestedValue.Array(elements.get());
      case MAP ->
          new NestedValue.Entries(
              LongStream.range(0, length).<Object>mapToObj(key -> key).toList(), elements.get());
      case STRUCT ->
          new NestedValue.Struct(
              Lists.transform(type.fields(), ColumnType.Field::name),
              type.fields().stream().map(field -> drawValue(random, field.type())).toList());
      case BIGINT -> random.nextLong();
      case DOUBLE -> random.nextDouble();
      case BOOLEAN -> random.nextBoolean();
      case DECIMAL -> new BigDecimal(new BigInteger(30 * length, random).negate());
      default -> "é".repeat(length);
    };
  }

  private static Object usePhysicalNames(Object value, ColumnType type) {
    UnaryOperator<List<Object>> elements =
        list ->
            list.stream().map(element -> usePhysicalNames(element, type.getElementType())).toList();
    return switch (value) {
      case NestedValue.Array array -> new NestedValue.Array(elements.apply(array.elements()));
      case NestedValue.Entries map ->
          new NestedValue.Entries(map.keys(), elements.apply(map.values()));
      case NestedValue.Struct struct ->
          new NestedValue.Struct(
              Lists.transform(type.fields(), field -> Column.getPhysicalName(field.id())),
              IntStream.range(0, type.fields().size())
                  .mapToObj(
                      index ->
                          usePhysicalNames(
                              struct.values().get(index), type.fields().get(index).type()))
                  .toList());
      case null, default -> value;
    };
  }
}
