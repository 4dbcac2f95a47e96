package dev.lockstep.staging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.lockstep.common.LoadQueue;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.Resolution;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.value.ValueConverter;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.write.ParquetEncoder;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClientFilesTest extends StagingTestBase {
  private static final TableSchema SCHEMA = TestRows.createSchema(TestRows.ALL_TYPES);

  /** The order of the key differs from that of the columns. */
  private static final TableSchema KEYED_SCHEMA =
      TableSchema.create(
          List.of(new Column(1, "id", BIGINT, false), new Column(2, "region", VARCHAR, false)),
          List.of(2, 1),
          List.of());

  private BooleanSupplier hasDeadlinePassed = () -> false;

  @ParameterizedTest
  @CsvSource({"1,1", "7,2", "9,9", "500,2", "500,400", "3000,40", "15000,3"})
  void describesSmallFileAsItsWriterDoes(int rowCount, int distinctCount) {
    StagedFile staged =
        stageFile(
            SCHEMA,
            TestRows.generateRows(TestRows.ALL_TYPES, rowCount, distinctCount, new Random(1)));

    assertThat(describeFile(SCHEMA, falsify(staged.file()))).isEqualTo(staged);
  }

  @ParameterizedTest
  @CsvSource({"1,1", "7,2", "500,2", "500,400", "15000,3", "60000,3", "60000,60000"})
  void contradictsOnlyAFalseStoredDescription(int rowCount, int distinctCount) {
    DataFile file =
        stageFile(
                SCHEMA,
                TestRows.generateRows(TestRows.ALL_TYPES, rowCount, distinctCount, new Random(1)))
            .file();

    assertThat(findTrueRowCount(file)).isEmpty();
    Bounds onlyNulls = new Bounds(Maps.toMap(file.columnIds(), _ -> ColumnBounds.ONLY_NULLS));
    DataFile falsified =
        new DataFile(
            file.location(), rowCount, file.schemaId(), file.columnIds(), List.of(), onlyNulls);
    assertThat(findTrueRowCount(falsified)).hasValue(rowCount);
  }

  @ParameterizedTest
  @CsvSource({"500,false", "60000,true"})
  void contradictsStoredValueListWithTrueExtremes(int rowCount, boolean hasTail) {
    DataFile file =
        stageFile(
                SCHEMA,
                TestRows.generateRows(TestRows.ALL_TYPES, rowCount, rowCount, new Random(1)))
            .file();
    int columnId =
        SCHEMA.columns().stream()
            .filter(column -> column.type().equals(BIGINT))
            .findFirst()
            .orElseThrow()
            .id();
    ColumnBounds actual = file.bounds().columns().get(columnId);
    Bounds extremes =
        new Bounds(
            Map.of(columnId, ColumnBounds.ofValues(List.of(actual.min(), actual.max()), true)));
    assertThat(file.location().tail() != null).isEqualTo(hasTail);

    assertThat(
            findTrueRowCount(
                new DataFile(
                    file.location(),
                    rowCount,
                    file.schemaId(),
                    file.columnIds(),
                    List.of(),
                    extremes)))
        .hasValue(rowCount);
  }

  private OptionalLong findTrueRowCount(DataFile file) {
    return new StoredDescriptions(
            store,
            directory,
            MemoryBudget.createForHeap().getLoadQueue(),
            SCHEMA,
            new ValueConverter(SCHEMA, InputOptions.DEFAULT)::convertValue)
        .findTrueRowCount(file);
  }

  @Test
  void decodesNoOptionalColumnOfSmallFileAfterTheDeadline() {
    DataFile file =
        stageFile(SCHEMA, TestRows.generateRows(TestRows.ALL_TYPES, 500, 400, new Random(1)))
            .file();
    hasDeadlinePassed = () -> true;

    assertThat(describeFile(SCHEMA, file).file().bounds().columns()).isEmpty();
  }

  @Test
  void decodesTheKeyOfSmallFileAfterTheDeadline() {
    DataFile file = stageFile(KEYED_SCHEMA, createKeyedRows(1_000)).file();
    hasDeadlinePassed = () -> true;

    assertThat(describeFile(KEYED_SCHEMA, file).file().bounds().columns()).containsOnlyKeys(1, 2);
  }

  @Test
  void computesKeyHashes() {
    StagedFile staged = stageFile(KEYED_SCHEMA, createKeyedRows(1_000));

    assertThat(staged.keyHashes()).isPresent();
    assertThat(describeFile(KEYED_SCHEMA, falsify(staged.file()))).isEqualTo(staged);
  }

  @Test
  void describesLargeFileByItsValues() {
    List<Object[]> rows = TestRows.generateRows(TestRows.ALL_TYPES, 60_000, 60_000, new Random(1));
    StagedFile staged = stageFile(SCHEMA, rows);

    DataFile described = describeFile(SCHEMA, falsify(staged.file())).file();

    assertThat(described.location().tail()).isNotNull();
    assertThat(described.decodedBytes()).isZero();
    assertThat(described.level()).isZero();
    assertThat(described.listUncheckedColumnIds()).isEmpty();
    assertBoundsCoverRows(described.bounds(), SCHEMA, rows);
  }

  @Test
  void doesNotDecodeLongValuesOfSmallFile() {
    TableSchema schema = TestRows.createSchema(List.of(VARCHAR));
    List<Object[]> rows = Collections.nCopies(3_000, new Object[] {"x".repeat(4_000)});

    DataFile described = describeFile(schema, falsify(stageFile(schema, rows).file())).file();

    assertThat(described.decodedBytes()).isZero();
    assertBoundsCoverRows(described.bounds(), schema, rows);
  }

  @Test
  void refusesFileOfAnotherType() {
    DataFile file = stageFile(KEYED_SCHEMA, createKeyedRows(1)).file();

    assertThatThrownBy(() -> describeFile(TestRows.createSchema(List.of(BIGINT, BIGINT)), file))
        .hasMessage("it has no column 'c2' of type BIGINT");
  }

  @Test
  void refusesRepeatedKeyInSmallFile() {
    assertRepeatedKeyIsRefused(/* rowCount= */ 10);
  }

  @Test
  void refusesRepeatedKeyInLargeFile() {
    assertRepeatedKeyIsRefused(/* rowCount= */ 20_000);
  }

  @Test
  void ignoresFalseStatisticsOfLargeFile() throws IOException {
    int rowCount = 300_000;
    List<Object[]> rows = createKeyedRows(rowCount);
    ParquetEncoder encoder = new ParquetEncoder(KEYED_SCHEMA.columns());
    encoder.writeRowGroup(rows);
    int bodyLength = (int) encoder.getSize();
    byte[] content = encoder.finish();
    byte[] footer = ByteString.copyFrom(content).substring(bodyLength).toByteArray();
    int maxOffset = Bytes.indexOf(footer, Longs.toByteArray(Long.reverseBytes(rowCount - 1)));
    content[bodyLength + maxOffset]--;
    DataFile file = adoptFile(KEYED_SCHEMA, Files.write(directory.resolve("file"), content)).file();
    stager.finish(ByteString.EMPTY);

    assertBoundsCoverRows(describeFile(KEYED_SCHEMA, file).file().bounds(), KEYED_SCHEMA, rows);
  }

  @ParameterizedTest
  @CsvSource({"false,0", "false,299998", "true,0", "true,299998"})
  void refusesKeyThatAnotherRowGroupRepeats(boolean isLate, long repeatedId) {
    hasDeadlinePassed = () -> isLate;
    List<Object[]> rows = createKeyedRows(299_999);
    DataFile file =
        stager
            .withoutPacking()
            .stageFile(
                KEYED_SCHEMA,
                rows.size() + 1,
                encoder -> {
                  encoder.writeRowGroup(createScatteredRows(rows));
                  encoder.writeRowGroup(
                      createScatteredRows(List.<Object[]>of(new Object[] {repeatedId, "north"})));
                });

    assertThat(file.location().tail()).isNotNull();
    assertThatThrownBy(() -> describeFile(KEYED_SCHEMA, file))
        .hasMessage("it holds several rows with one primary key");
  }

  @Test
  void refusesKeysThatDifferInTheSignOfZero() {
    TableSchema schema =
        TableSchema.create(List.of(new Column(1, "id", DOUBLE, false)), List.of(1), List.of());
    List<Object[]> rows = List.of(new Object[] {0.0}, new Object[] {-0.0});
    DataFile file =
        stager.withoutPacking().stageFile(schema, 2, encoder -> encoder.writeRowGroup(rows));

    assertThatThrownBy(() -> describeFile(schema, file))
        .hasMessage("it holds several rows with one primary key");
  }

  @Test
  void acceptsKeysThatDifferInOneColumn() {
    List<Object[]> rows =
        LongStream.range(0, 40_000)
            .mapToObj(id -> new Object[] {id / 200, "r" + id % 200})
            .toList();

    assertThat(describeFile(KEYED_SCHEMA, stageFile(KEYED_SCHEMA, rows).file()).file().rowCount())
        .isEqualTo(40_000);
  }

  /** With {@code checkCount} above 0, the deadline passes during the work on the other column. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4})
  void givesBoundsOnlyToKeyAfterDeadline(int checkCount) {
    TableSchema schema =
        TableSchema.create(
            List.of(new Column(1, "amount", BIGINT, true), new Column(2, "id", BIGINT, false)),
            List.of(2),
            List.of());
    Random random = new Random(1);
    List<Object[]> rows =
        Stream.generate(() -> new Object[] {random.nextLong(), random.nextLong()})
            .limit(100_000)
            .toList();
    DataFile file = stageFile(schema, rows).file();
    AtomicInteger remainingCount = new AtomicInteger(checkCount);
    hasDeadlinePassed = () -> remainingCount.getAndDecrement() <= 0;

    DataFile described = describeFile(schema, file).file();

    assertThat(described.listUncheckedColumnIds()).containsExactly(1);
    assertThat(described.bounds().findColumn(2)).isEqualTo(file.bounds().findColumn(2));
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void refusesNullInRequiredColumnAfterDeadline() {
    TableSchema nullable = TestRows.createSchema(List.of(BIGINT));
    Random random = new Random(1);
    List<Object[]> rows =
        LongStream.range(0, 200_000)
            .mapToObj(index -> new Object[] {index == 199_999 ? null : random.nextLong()})
            .toList();
    DataFile file = stageFile(nullable, rows).file();
    TableSchema schema =
        TableSchema.create(List.of(new Column(1, "id", BIGINT, false)), List.of(), List.of());
    hasDeadlinePassed = () -> true;

    assertThatThrownBy(() -> describeFile(schema, file)).hasMessageContaining("NULL");
  }

  @Test
  void describesFileOfWidenedKey() {
    Random random = new Random(1);
    List<Object[]> rows =
        IntStream.range(0, 120_000)
            .mapToObj(id -> new Object[] {id, random.nextLong(), random.nextLong()})
            .toList();
    Function<ColumnType, TableSchema> schemas =
        type ->
            TableSchema.create(
                List.of(
                    new Column(1, "id", type, false),
                    new Column(2, "a", BIGINT, true),
                    new Column(3, "b", BIGINT, true)),
                List.of(1),
                List.of());
    DataFile file = stageFile(schemas.apply(ColumnType.of(TypeKind.INTEGER)), rows).file();

    assertThat(describeFile(schemas.apply(BIGINT), file).file().bounds()).isEqualTo(file.bounds());
  }

  private StagedFile describeFile(TableSchema schema, DataFile file) {
    LoadQueue loadQueue = new MemoryBudget(1L << 30).getLoadQueue();
    return new ClientFiles(
            store,
            directory,
            loadQueue,
            new ValueConverter(schema, InputOptions.DEFAULT)::convertValue,
            () -> {},
            hasDeadlinePassed)
        .describeFile(schema, file, () -> StoredTail.read(store, file.location()));
  }

  /** Keeps the ids distinct, and makes them incompressible. */
  private static List<Object[]> createScatteredRows(List<Object[]> rows) {
    return rows.stream()
        .map(row -> new Object[] {new Random((Long) row[0]).nextLong(), row[1]})
        .toList();
  }

  private void assertRepeatedKeyIsRefused(int rowCount) {
    List<Object[]> rows = Collections.nCopies(rowCount, new Object[] {1L, "north"});
    DataFile file =
        stager
            .withoutPacking()
            .stageFile(KEYED_SCHEMA, rowCount, encoder -> encoder.writeRowGroup(rows));

    assertThatThrownBy(() -> describeFile(KEYED_SCHEMA, file))
        .isInstanceOf(InvalidInputException.class)
        .hasMessage("it holds several rows with one primary key");
  }

  private static List<Object[]> createKeyedRows(int rowCount) {
    return LongStream.range(0, rowCount).mapToObj(id -> new Object[] {id, "north"}).toList();
  }

  private StagedFile stageFile(TableSchema schema, List<Object[]> rows) {
    StagedFile staged = Iterables.getOnlyElement(stageRows(schema, rows));
    stager.finish(ByteString.EMPTY);
    return staged;
  }

  private static DataFile falsify(DataFile file) {
    return file.toBuilder()
        .setBounds(new Bounds(Map.of(1, ColumnBounds.ONLY_NULLS)))
        .setSourceUri("s3://lake/other.parquet")
        .setDecodedBytes(1)
        .setLevel(3)
        .setImportIds(List.of(1L))
        .setResolution(Resolution.NONE)
        .build();
  }
}
