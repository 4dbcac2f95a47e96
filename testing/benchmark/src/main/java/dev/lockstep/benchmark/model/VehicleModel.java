package dev.lockstep.benchmark.model;

import dev.lockstep.benchmark.data.Commit;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Operation;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.TableSpec;
import dev.lockstep.benchmark.data.Vehicles;
import dev.lockstep.benchmark.model.VehicleTable.Sums;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The model of the workload {@code telemetry}: dense arrays by vehicle, which take millions of rows
 * a second. Only the first fact table can be read by time.
 */
public final class VehicleModel implements DatasetModel {
  @FunctionalInterface
  private interface RangeVisitor {
    void visitRange(int fromVehicle, int toVehicle);
  }

  private final Vehicles vehicles;
  private final int tenantCount;

  /** A view shares the element of its source. */
  private final VehicleTable[] tables;

  public VehicleModel(Dataset dataset, int historyDayCount) {
    vehicles = new Vehicles(dataset);
    tenantCount = dataset.tenantCount();
    tables = new VehicleTable[dataset.tables().size()];
    for (TableSpec table : dataset.tables()) {
      TableSpec.View view = table.view();
      if (view != null) {
        tables[table.index()] = tables[view.source().index()];
      } else if (table.hasPrimaryKey()) {
        tables[table.index()] = new KeyedTable(table.shape(), vehicles.getCount());
      } else {
        tables[table.index()] =
            new EventTable(
                vehicles.getCount(), historyDayCount, table.equals(dataset.getFactTable()));
      }
    }
  }

  /** Returns one cell for each vehicle, without a maximum amount. */
  @Override
  public List<Cell> listCells(TableSpec table, Scope scope) {
    List<Cell> cells = new ArrayList<>();
    visitRanges(
        scope,
        (fromVehicle, toVehicle) -> {
          for (int vehicle = fromVehicle; vehicle < toVehicle; vehicle++) {
            Sums sums = new Sums();
            tables[table.index()].sumRows(
                vehicle, vehicle + 1, scope.fromTime(), scope.toTime(), sums);
            if (sums.count > 0) {
              cells.add(
                  new Cell(
                      vehicles.getTenant(vehicle),
                      scope.fromTime(),
                      vehicle,
                      new Totals(sums.count, sums.amount),
                      /* maxAmount= */ 0,
                      sums.maxTime,
                      sums.largeCount));
            }
          }
        });
    return cells;
  }

  @Override
  public SortedMap<Long, Totals> sumByInterval(TableSpec table, Scope scope, long intervalMicros) {
    SortedMap<Long, Totals> totals = new TreeMap<>();
    for (long time = scope.fromTime(); time < scope.toTime(); time += intervalMicros) {
      Sums sums = sumRows(table, scope, time, time + intervalMicros);
      if (sums.count > 0) {
        totals.put(time, new Totals(sums.count, sums.amount));
      }
    }
    return totals;
  }

  @Override
  public long countRows(TableSpec table, @Nullable Scope scope) {
    if (scope != null) {
      return sumRows(table, scope, scope.fromTime(), scope.toTime()).count;
    }
    Sums sums = new Sums();
    tables[table.index()].sumRows(0, vehicles.getCount(), 0, Long.MAX_VALUE, sums);
    return sums.count;
  }

  @Override
  public void applyCommit(Commit commit, long version) {
    for (Operation operation : commit.operations()) {
      VehicleTable table = tables[operation.table().index()];
      if (operation instanceof Operation.Overwrite(_, Scope scope, _)) {
        visitRanges(
            scope,
            (fromVehicle, toVehicle) ->
                table.deleteRows(fromVehicle, toVehicle, scope.fromTime(), scope.toTime()));
      }
      operation.rows().forEach(table::writeRow);
    }
  }

  /** Each tenant has one writer, so every refusal is a false conflict. */
  @Override
  public Optional<String> findConflict(Commit commit) {
    return Optional.empty();
  }

  private Sums sumRows(TableSpec table, Scope scope, long fromTime, long toTime) {
    Sums sums = new Sums();
    visitRanges(
        scope,
        (fromVehicle, toVehicle) ->
            tables[table.index()].sumRows(fromVehicle, toVehicle, fromTime, toTime, sums));
    return sums;
  }

  private void visitRanges(Scope scope, RangeVisitor visitor) {
    Integer vehicle = scope.member();
    if (vehicle != null) {
      visitor.visitRange(vehicle, vehicle + 1);
    } else if (scope.tenants().size() == tenantCount) {
      visitor.visitRange(0, vehicles.getCount());
    } else {
      for (int tenant : scope.tenants()) {
        visitor.visitRange(vehicles.getFirstVehicle(tenant), vehicles.getFirstVehicle(tenant + 1));
      }
    }
  }
}
