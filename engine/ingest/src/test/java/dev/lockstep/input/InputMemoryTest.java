package dev.lockstep.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.ByteSource;
import com.sun.management.ThreadMXBean;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.input.arrow.ArrowStream;
import dev.lockstep.input.reader.InputFile;
import dev.lockstep.staging.RowSource;
import dev.lockstep.staging.StagedFile;
import dev.lockstep.staging.Stager;
import dev.lockstep.storage.InMemoryObjectStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import org.apache.arrow.compression.CommonsCompressionFactory;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.compression.CompressionUtil.CodecType;
import org.apache.arrow.vector.dictionary.Dictionary;
import org.apache.arrow.vector.dictionary.DictionaryProvider.MapDictionaryProvider;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.DictionaryEncoding;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What readers declare to the memory budget of a node with the least supported heap. */
class InputMemoryTest {
  private final MemoryBudget budget = new MemoryBudget(1L << 30);

  @Test
  void loadsShortValuesOfManyLargeDictionaries() throws IOException {
    List<String> entries = IntStream.range(0, 100_000).mapToObj("%032d"::formatted).toList();
    RowSource source = encodeIndexes(entries, 120, 1, (_, _) -> 0);

    assertThat(budget.getLoadQueue().runLoad(() -> {}, () -> TestInput.computeFingerprint(source)))
        .isEqualTo(
            TestInput.computeFingerprint(
                encodeIndexes(entries.subList(0, 1), 120, 1, (_, _) -> 0)));
  }

  @Test
  void copiesLongRowsOnlyOnTheThreadThatReservedThem() throws IOException {
    int valueBytes = 8 << 20;
    int longRowCount = 8;
    RowSource source =
        encodeIndexes(
            List.of("a".repeat(valueBytes), "b"),
            1,
            longRowCount * 2_048,
            (_, row) -> Math.min(row % 2_048, 1));
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    var _ = TestInput.computeFingerprint(source);
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(valueBytes);
    var _ = TestInput.computeFingerprint(source.findFormat3Source().orElseThrow());

    // By row, each long value is copied from its vector, and then decoded.
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isGreaterThan(2L * longRowCount * valueBytes);
  }

  @Test
  void loadsALongCsvValueOfDelimiters() {
    String value = ",".repeat(14 << 20);
    RowSource source =
        InputFiles.open(
            "v\n\"%s\"\n".formatted(value).getBytes(UTF_8),
            InputFormat.CSV,
            "input",
            InputOptions.DEFAULT);

    List<List<Object>> rows =
        budget
            .getLoadQueue()
            .runLoad(
                () -> {}, () -> TestInput.readRows(source, TestInput.createSchema("v VARCHAR")));

    assertThat(rows.equals(List.of(List.of(value)))).isTrue();
  }

  @Test
  void readsLongValuesInDifferentRowsOfManyColumns() throws IOException {
    int count = 40;
    RowSource source =
        encodeIndexes(
            List.of("a".repeat(10 << 20), "b"),
            count,
            count,
            (column, row) -> column == row ? 0 : 1);

    assertThat(budget.getLoadQueue().runLoad(() -> {}, () -> TestInput.computeFingerprint(source)))
        .isEqualTo(TestInput.computeFingerprint(source));
  }

  /** With 40 columns the reader's declaration exceeds the limit, and with 14 the pipeline's. */
  @ParameterizedTest
  @ValueSource(ints = {14, 40})
  void stagesLongValuesInDifferentRowsOfManyColumns(int count, @TempDir Path directory)
      throws IOException {
    RowSource source =
        encodeIndexes(
            List.of("a".repeat(10 << 20), "b"),
            count,
            count,
            (column, row) -> column == row ? 0 : 1);
    TableSchema schema =
        TestInput.createSchema(
            IntStream.range(0, count).mapToObj("c%d VARCHAR"::formatted).toArray(String[]::new));
    Stager stager =
        new Stager(
            new InMemoryObjectStore(), new StagingPrefix("0123456789"), directory, new Random(1));

    List<StagedFile> files =
        budget.getLoadQueue().runLoad(() -> {}, () -> stager.stageRows(schema, source));

    assertThat(files.stream().mapToLong(staged -> staged.file().rowCount()).sum()).isEqualTo(count);
    assertThat(files.stream().mapToLong(staged -> staged.file().decodedBytes()).sum())
        .isEqualTo(count * ((10L << 20) + count - 1 + (long) count * DataFile.BYTES_PER_VALUE));
  }

  @Test
  void refusesLongValuesInOneRow() throws IOException {
    RowSource source =
        encodeIndexes(List.of("a".repeat(10 << 20), "b"), 40, 2, (_, row) -> 1 - row);

    assertThatThrownBy(
            () ->
                budget.getLoadQueue().runLoad(() -> {}, () -> TestInput.computeFingerprint(source)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
  }

  /** Closing the stream's allocator throws if any of its native memory remains. */
  @ParameterizedTest
  @EnumSource(names = {"ZSTD", "LZ4_FRAME"})
  void freesABatchThatCannotBeDecompressed(CodecType codec) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (BufferAllocator allocator = new RootAllocator();
        IntVector values = new IntVector("v", allocator)) {
      IntStream.range(0, 10_000).forEach(row -> values.setSafe(row, row % 7));
      values.setValueCount(10_000);
      try (ArrowStreamWriter writer =
          new ArrowStreamWriter(
              VectorSchemaRoot.of(values),
              null,
              Channels.newChannel(output),
              IpcOption.DEFAULT,
              CommonsCompressionFactory.INSTANCE,
              codec)) {
        writer.writeBatch();
      }
    }
    byte[] bytes = output.toByteArray();
    String frameMagic = codec == CodecType.ZSTD ? "(\u00b5/\u00fd" : "\u0004\"M\u0018";
    bytes[new String(bytes, ISO_8859_1).lastIndexOf(frameMagic)] ^= 1;
    ArrowStream stream = new ArrowStream(new InputFile(null, ByteSource.wrap(bytes), "input"));

    assertThatThrownBy(stream::readBatch).hasMessageContaining("not a valid Arrow stream");
    assertThatCode(stream::close).doesNotThrowAnyException();
  }

  /** Returns one Arrow batch whose columns share a dictionary of {@code entries}. */
  private static RowSource encodeIndexes(
      List<String> entries, int columnCount, int rowCount, IntBinaryOperator indexByCell)
      throws IOException {
    DictionaryEncoding encoding = new DictionaryEncoding(1, false, null);
    FieldType type = new FieldType(true, new ArrowType.Int(32, true), encoding);
    Schema schema =
        new Schema(
            IntStream.range(0, columnCount)
                .mapToObj(index -> new Field("c" + index, type, List.of()))
                .toList());
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (BufferAllocator allocator = new RootAllocator();
        VarCharVector values = new VarCharVector("values", allocator);
        VectorSchemaRoot batch = VectorSchemaRoot.create(schema, allocator)) {
      for (int index = 0; index < entries.size(); index++) {
        values.setSafe(index, entries.get(index).getBytes(UTF_8));
      }
      values.setValueCount(entries.size());
      for (int column = 0; column < columnCount; column++) {
        for (int row = 0; row < rowCount; row++) {
          ((IntVector) batch.getVector(column)).setSafe(row, indexByCell.applyAsInt(column, row));
        }
      }
      batch.setRowCount(rowCount);
      try (ArrowStreamWriter writer =
          new ArrowStreamWriter(
              batch, new MapDictionaryProvider(new Dictionary(values, encoding)), output)) {
        writer.writeBatch();
      }
    }
    return InputFiles.open(output.toByteArray(), InputFormat.ARROW, "input", InputOptions.DEFAULT);
  }
}
