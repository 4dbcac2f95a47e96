package dev.lockstep.maintenance.compaction;

import static dev.lockstep.maintenance.MaintainedWarehouse.RETENTION;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.StoredKeyIndex;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.QueryResult;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The key index that compaction stores in the large files of a keyed table. */
final class KeyIndexTest {
  private static final int ROW_COUNT = 300_000;
  private static final long ALL_AGED = Long.MAX_VALUE - 1;

  private final MaintainedWarehouse warehouse;
  private TableName sessions = new TableName("fleet", "sessions");
  private TypeKind keyKind = TypeKind.BIGINT;

  KeyIndexTest(@TempDir Path directory) {
    warehouse = new MaintainedWarehouse(directory);
  }

  @AfterEach
  void closeWarehouse() {
    warehouse.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"BIGINT", "VARCHAR", "UUID"})
  void readsOnlyTheRowGroupsOfTheListedKeys(TypeKind kind) {
    loadSessions(kind);
    long indexBytes =
        (long) requireNonNull(getFile().keyIndex()).pageCount() * StoredKeyIndex.PAGE_BYTES;
    long columnBytes = getFile().location().length() - indexBytes;

    Lookup absent = selectTenants(LongStream.range(ROW_COUNT, ROW_COUNT + 10));
    assertThat(absent.rows()).isEmpty();
    assertThat(absent.fetchedBytes()).isLessThan(columnBytes / 10);

    Lookup present = selectTenants(LongStream.of(123_456));
    assertThat(present.rows()).containsExactly(List.of(456L));
    assertThat(present.fetchedBytes()).isLessThan(columnBytes / 3);

    assertThat(selectTenants(LongStream.range(0, 3_000).map(index -> index * 100)).rows())
        .hasSize(3_000);
  }

  @Test
  void findsTheNewestRowOfAKey() {
    loadSessions(TypeKind.BIGINT);
    warehouse.writeRows(sessions, List.of(List.of(createKey(7), -1L)));
    warehouse.deleteRows(sessions, "tenant = 8");

    assertThat(selectTenants(LongStream.of(7, 8, 9)).rows())
        .containsExactlyInAnyOrder(List.of(-1L), List.of(9L));
  }

  @Test
  void erasesADeletedKeyFromTheIndexByTheDeadline() {
    loadSessions(TypeKind.BIGINT);
    DataFile original = getFile();
    long hash = StoredKeyIndex.hashValue(Value.ofLong((Long) createKey(7)));
    assertThat(hasEntry(original, hash)).isTrue();

    warehouse.deleteRows(sessions, "id = " + createKey(7));
    warehouse.compactFully();
    warehouse.scheduler.setWallClockShift(Duration.ofDays(3));
    warehouse.compactUntilIdle(ALL_AGED, /* maxRoundCount= */ 10);
    warehouse.passTime(RETENTION.multipliedBy(19).dividedBy(12));

    assertThat(warehouse.listKeys(StagingPrefix.ROOT))
        .containsExactly(getFile().location().objectKey());
    assertThat(getFile().rowCount()).isEqualTo(ROW_COUNT - 1);
    assertThat(hasEntry(getFile(), hash)).isFalse();
  }

  @Test
  void takesNoIndexFromAClient() {
    loadSessions(TypeKind.BIGINT);

    assertThat(DataFile.fromBytes(getFile().toBytes()).keyIndex()).isNull();
  }

  private boolean hasEntry(DataFile file, long hash) {
    StoredKeyIndex index = requireNonNull(file.keyIndex());
    BitSet rowGroups = new BitSet();
    index.addRowGroups(
        ByteBuffer.wrap(
            warehouse.objects.getRange(
                file.location().objectKey(),
                index.getPageOffset(index.findPage(hash)),
                StoredKeyIndex.PAGE_BYTES)),
        hash,
        rowGroups);
    return !rowGroups.isEmpty();
  }

  /** Clustering makes each row group span all keys. */
  private void loadSessions(TypeKind kind) {
    keyKind = kind;
    sessions =
        warehouse.createTable(
            "sessions",
            TableSchema.create(
                List.of(
                    new Column(1, "id", ColumnType.of(kind), false),
                    new Column(2, "tenant", ColumnType.of(TypeKind.BIGINT), true)),
                List.of(1),
                List.of(2)));
    warehouse.writeRows(
        sessions,
        LongStream.range(0, ROW_COUNT)
            .mapToObj(index -> List.of(createKey(index), index % 1_000))
            .toList());
    warehouse.compactFully();
  }

  private Object createKey(long index) {
    long hash = Hashing.farmHashFingerprint64().hashLong(index).asLong();
    return switch (keyKind) {
      case VARCHAR -> "é" + Long.toHexString(hash);
      case UUID -> new UUID(hash, ~hash);
      default -> hash;
    };
  }

  private DataFile getFile() {
    return Iterables.getOnlyElement(warehouse.getTable(sessions).listEntries(Filter.all()))
        .content()
        .findFile()
        .orElseThrow();
  }

  private Lookup selectTenants(LongStream indexes) {
    String keys =
        indexes
            .mapToObj(index -> "'%s'::%s".formatted(createKey(index), keyKind))
            .collect(Collectors.joining(", "));
    try (QueryEngine engine = warehouse.createColdEngine()) {
      QueryResult result =
          engine.execute(
              QueryContext.of(warehouse.getLatest(), AccessPolicy.ALLOW_ALL),
              "SELECT tenant FROM fleet.sessions WHERE id IN (%s)".formatted(keys),
              List.of());
      List<List<Object>> rows = result.readAllRows();
      return new Lookup(rows, result.getStats().fetchedBytes());
    }
  }

  private record Lookup(List<List<Object>> rows, long fetchedBytes) {}
}
