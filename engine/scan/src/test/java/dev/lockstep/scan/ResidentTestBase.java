package dev.lockstep.scan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableProperties;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.scan.ScanCounters.Counter;
import dev.lockstep.scan.column.DecodedColumn;
import dev.lockstep.scan.resident.ResidentLimits;
import dev.lockstep.scan.service.ScanService;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** A table of tenants' events, and a scanner whose resident rows are compared with the files. */
abstract class ResidentTestBase extends ScanTestBase {
  static final int TENANT = 1;
  static final int ID = 2;
  static final int TIME = 3;
  static final int AMOUNT = 4;
  static final int LABEL = 5;
  static final int PRICE = 6;
  static final long MINUTE = Duration.ofMinutes(1).toNanos() / 1_000;
  static final long START_TIME = 30_000_000 * MINUTE;
  static final Rollup ROLLUP = Rollup.of("totals", ByteString.copyFromUtf8("by tenant"));

  /** How the table identifies its rows. */
  enum Shape {
    UNKEYED(List.of()),
    WITH_VIEW(List.of()),
    KEYED(List.of(TENANT, ID)),
    /** An upsert can move a row to another tenant. */
    KEYED_WITHOUT_TENANT(List.of(ID)),
    LATEST_BY(List.of(TENANT, ID));

    final ImmutableList<Integer> key;

    Shape(List<Integer> key) {
      this.key = ImmutableList.copyOf(key);
    }
  }

  final AtomicLong nanos = new AtomicLong();
  Shape shape;
  boolean hasTextKeys;
  ScanService resident;

  void createTable(Shape newShape, ResidentLimits limits) {
    shape = newShape;
    ColumnType keyType = hasTextKeys ? ColumnType.of(TypeKind.VARCHAR) : BIGINT;
    TableSchema schema =
        TableSchema.create(
            List.of(
                new Column(TENANT, "tenant", keyType, !shape.key.contains(TENANT)),
                new Column(ID, "id", keyType, false),
                new Column(
                    TIME, "time", ColumnType.of(TypeKind.TIMESTAMP), shape != Shape.LATEST_BY),
                new Column(AMOUNT, "amount", BIGINT, true),
                new Column(LABEL, "label", ColumnType.of(TypeKind.VARCHAR), true),
                new Column(PRICE, "price", ColumnType.ofDecimal(38, 2), true)),
            shape.key,
            List.of());
    if (shape == Shape.WITH_VIEW) {
      schema = schema.replaceRollups(List.of(ROLLUP));
    }
    history.createTable(
        shape == Shape.LATEST_BY
            ? schema.replaceProperties(new TableProperties(TIME, null, null))
            : schema);
    resident = openResidentScanner("resident", limits, nanos::get);
  }

  Object createKey(long key) {
    return hasTextKeys ? "key number " + key : (Object) key;
  }

  Object[] createRow(long tenant, long id, long time) {
    return new Object[] {
      createKey(tenant),
      createKey(id),
      Timestamps.toLocalDateTime(time),
      id % 7,
      "label " + id % 5,
      BigDecimal.valueOf(id, 2)
    };
  }

  Filter selectKey(int columnId, long key) {
    return Filter.equalTo(columnId, DecodedColumn.encodeValue(createKey(key)));
  }

  static Filter selectTimesFrom(long time) {
    return new Filter.Range(TIME, Value.ofLong(time), true, null, false);
  }

  /** Lets a second pass for the resident tables. */
  void runTick() {
    nanos.addAndGet(Duration.ofSeconds(1).toNanos());
    resident.maintainResidentTables();
    awaitBackgroundWork(resident);
  }

  Multiset<List<Object>> readFiles(ScanRequest request) {
    return HashMultiset.create(readRows(scanner.openScan(this, request)));
  }

  /** Returns whether the scan read any resident rows. */
  @CanIgnoreReturnValue
  boolean checkScan(ScanRequest request) {
    long previousCount = getTotal(Counter.RESIDENT_SCANS);
    assertThat(HashMultiset.create(readRows(resident.openScan(this, request))))
        .as("%s at version=%s", request.filter(), request.table().getContentVersion())
        .isEqualTo(readFiles(request));
    return getTotal(Counter.RESIDENT_SCANS) > previousCount;
  }

  long getTotal(Counter counter) {
    return resident.getTotals().get(counter);
  }
}
