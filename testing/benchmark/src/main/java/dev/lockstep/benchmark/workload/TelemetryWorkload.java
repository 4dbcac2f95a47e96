package dev.lockstep.benchmark.workload;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.lockstep.benchmark.data.Row.Field.AMOUNT;
import static dev.lockstep.benchmark.data.Row.Field.MEMBER;
import static dev.lockstep.benchmark.data.Row.Field.NOISE;
import static dev.lockstep.benchmark.data.Row.Field.TENANT;
import static dev.lockstep.benchmark.data.Row.Field.TIME;

import dev.lockstep.benchmark.data.Column;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.TableKind;
import dev.lockstep.benchmark.data.TableShape;
import dev.lockstep.benchmark.data.TableSpec;
import dev.lockstep.benchmark.data.TenantAccess;
import dev.lockstep.benchmark.data.Vehicles;
import dev.lockstep.benchmark.model.Cell;
import dev.lockstep.benchmark.model.DatasetModel;
import dev.lockstep.benchmark.model.VehicleModel;
import dev.lockstep.benchmark.workload.RollupsWorkload.ViewKind;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The main workload: the schema of {@link RollupsWorkload} at a real data rate, with hashed keys,
 * and a keyed table of latest positions instead of that view.
 */
public final class TelemetryWorkload implements Workload {
  /** The index of the first table of sessions, which every commit writes. */
  static final int SESSIONS_INDEX = 3;

  /** The index of the first table of positions, which every commit writes. */
  static final int POSITIONS_INDEX = 7;

  /** The speed of an event whose amount is {@link Cell#LARGE_AMOUNT}. */
  static final int SPEED_LIMIT_KMH = 90;

  /** The noise of an event has two coordinates of this width, and then random bits. */
  static final int COORDINATE_BITS = 20;

  /** Datasets have distinct customers, so that each has its own JWT and its own share of a node. */
  private static final long CUSTOMER_IDS_PER_DATASET = 1_000_000;

  private static final long COORDINATE_MASK = (1 << COORDINATE_BITS) - 1;
  private static final List<String> EVENT_TYPES =
      List.of(
          "position",
          "position",
          "position",
          "position",
          "position",
          "ignition",
          "braking",
          "door");
  private static final Column VEHICLE = Column.ofBigint("vehicle_id", MEMBER, Vehicles::hashId);

  private final RollupsWorkload rollups = new RollupsWorkload();

  @Override
  public double getDefaultSkew() {
    return rollups.getDefaultSkew();
  }

  @Override
  public int getDefaultHistoryDayCount() {
    return rollups.getDefaultHistoryDayCount();
  }

  /** At about 22 stored bytes a row, the history has 10 GB. */
  @Override
  public Sizes getDefaultSizes() {
    return new Sizes(36_000, 500, 450_000_000, 0.01);
  }

  @Override
  public TenantAccess getTenantAccess() {
    return TenantAccess.TENANT_JWT;
  }

  @Override
  public TableShape getShape(TableKind kind) {
    return createShape(kind, createCustomerColumn(0));
  }

  @Override
  public List<TableSpec> adaptTables(int datasetIndex, List<TableSpec> tables) {
    checkArgument(
        tables.size() > POSITIONS_INDEX,
        "the workload telemetry needs 8 tables in each dataset, but dataset %s has %s; raise --tables",
        datasetIndex,
        tables.size());
    Column customer = createCustomerColumn(datasetIndex);
    List<TableSpec> relations = new ArrayList<>();
    for (TableSpec table :
        rollups.adaptTables(
            datasetIndex,
            tables.stream()
                .map(table -> replaceShape(table, createShape(table.getKind(), customer)))
                .toList())) {
      TableSpec.View view = table.view();
      boolean isPositions =
          view != null && table.name().equals(ViewKind.POSITIONS.getName(view.source()));
      relations.add(isPositions ? replaceShape(table, createPositionsShape(customer)) : table);
    }
    return relations;
  }

  @Override
  public DatasetModel createModel(WorkloadSettings settings, Dataset dataset) {
    return new VehicleModel(dataset, settings.historyDayCount());
  }

  @Override
  public BatchSource createBatchSource(WorkloadSettings settings, Dataset dataset) {
    checkArgument(!settings.isAppendOnly(), "the workload telemetry has no --mix append");
    checkArgument(
        dataset.tenantCount() <= CUSTOMER_IDS_PER_DATASET,
        "dataset %s has %s tenants, above the limit of %s",
        dataset.name(),
        dataset.tenantCount(),
        CUSTOMER_IDS_PER_DATASET);
    return new TelemetryBatchSource(settings, dataset);
  }

  @Override
  public QuerySource createQuerySource(
      WorkloadSettings settings, Dataset dataset, Dataset otherDataset) {
    return new TelemetryQuerySource(settings, dataset);
  }

  @Override
  public Query createReconcileQuery(Dataset dataset, Scope scope) {
    return rollups.createReconcileQuery(dataset, scope);
  }

  /** Reads one tenant, because an audit of all would be a query of a whole dataset. */
  @Override
  public Query createSpotCheck(Dataset dataset, List<TableSpec> tables, RandomGenerator random) {
    int tenant = random.nextInt(dataset.tenantCount());
    return Query.createAudit(tables, List.of(tenant)).withTenantToken(tenant);
  }

  /** A position is a function of its time, so that the model can check the latest one. */
  static double computeLatitude(long time) {
    return decodeLatitude(Vehicles.hashId(time));
  }

  static double computeLongitude(long time) {
    return decodeLongitude(Vehicles.hashId(time));
  }

  private static double decodeLatitude(long bits) {
    return (4_500_000 + (bits & COORDINATE_MASK)) / 1e5;
  }

  private static double decodeLongitude(long bits) {
    return (bits >> COORDINATE_BITS & COORDINATE_MASK) / 1e5;
  }

  private static Column createCustomerColumn(int datasetIndex) {
    return Column.ofBigint(
        "customer_id", TENANT, tenant -> datasetIndex * CUSTOMER_IDS_PER_DATASET + tenant);
  }

  private static TableSpec replaceShape(TableSpec table, TableShape shape) {
    return new TableSpec(
        table.dataset(),
        shape.baseName() + "_" + table.index(),
        table.index(),
        shape,
        shape.kind().isKeyed(),
        /* view= */ null);
  }

  private TableShape createShape(TableKind kind, Column customer) {
    TableShape shape = rollups.getShape(kind);
    List<Column> columns =
        shape.columns().stream()
            .map(column -> column.field() == TENANT ? customer : replaceColumn(column))
            .toList();
    if (kind != TableKind.SESSION) {
      return new TableShape(kind, shape.baseName(), columns);
    }
    List<Column> sessionColumns = new ArrayList<>(columns);
    sessionColumns.add(2, VEHICLE);
    return new TableShape(
        kind, shape.baseName(), sessionColumns, List.of(columns.get(1)), /* latestBy= */ null);
  }

  /** Returns the column that takes the position of one of {@link FleetWorkload}. */
  private static Column replaceColumn(Column column) {
    String name = column.name();
    String type = column.sqlType();
    return switch (name) {
      case "vehicle_id" -> VEHICLE;
      case "session_id" ->
          Column.ofBigint(name, NOISE, bits -> Vehicles.hashId(Vehicles.decodeSessionKey(bits)));
      case "event_id" -> Column.ofBigint(name, NOISE, bits -> Vehicles.hashId(bits) >>> 23);
      case "event_type" ->
          new Column(name, type, NOISE, bits -> EVENT_TYPES.get((int) (bits >>> 61)));
      case "latitude" -> Column.ofDouble(name, NOISE, TelemetryWorkload::decodeLatitude);
      case "longitude" -> Column.ofDouble(name, NOISE, TelemetryWorkload::decodeLongitude);
      case "speed_kmh" ->
          new Column(
              name, type, AMOUNT, amount -> (int) (amount * SPEED_LIMIT_KMH / Cell.LARGE_AMOUNT));
      default -> column;
    };
  }

  private static TableShape createPositionsShape(Column customer) {
    Column time =
        new Column("event_time", "TIMESTAMP NOT NULL", TIME, Column.ofTime("event_time").encoder());
    return new TableShape(
        TableKind.SESSION,
        "positions",
        List.of(
            customer,
            VEHICLE,
            time,
            Column.ofDouble("latitude", TIME, TelemetryWorkload::computeLatitude),
            Column.ofDouble("longitude", TIME, TelemetryWorkload::computeLongitude),
            Column.ofBigint("trip_distance_m", AMOUNT)),
        List.of(VEHICLE),
        time);
  }
}
