package dev.lockstep.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.compaction.DatasetCompactor;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PartialAggregateStorageTest {
  private static final String QUERY =
      "SELECT customer, sum(id) FROM fleet.events GROUP BY 1 ORDER BY 1";

  private final MaintainedWarehouse warehouse;
  private final TableName events;

  PartialAggregateStorageTest(@TempDir Path directory) {
    warehouse = new MaintainedWarehouse(directory);
    events = warehouse.createTable("events", /* keyed= */ false);
    replaceRollups(
        List.of(
            Rollup.of(
                "totals", warehouse.engine.defineRollup(createContext(), QUERY).definition())));
    warehouse.writeRows(
        events,
        LongStream.range(0, 100)
            .mapToObj(id -> MaintainedWarehouse.createRow(id, id % 2, ""))
            .toList());
    warehouse.compactFully();
  }

  @AfterEach
  void closeWarehouse() {
    warehouse.close();
  }

  @Test
  void survivesCleanupAndAnswersWithoutTheRows() {
    warehouse.passTime(MaintainedWarehouse.RETENTION.multipliedBy(4));
    assertThat(warehouse.verify().problems()).isEmpty();

    warehouse.objects.deleteObjects(List.of(listReferencedKeys().getFirst()));
    try (QueryEngine engine = warehouse.createColdEngine()) {
      assertThat(engine.execute(createContext(), QUERY, List.of()).readAllRows())
          .hasToString("[[0, 2450], [1, 2500]]");
    }
  }

  @Test
  void verificationReportsAMissingPartialAggregate() {
    String key = listReferencedKeys().get(1);
    warehouse.objects.deleteObjects(List.of(key));
    assertThat(warehouse.verify().problems()).singleElement().asString().contains(key);
  }

  @Test
  void erasesTheGroupsOfDeletedRows() {
    List<String> oldKeys = listReferencedKeys();
    warehouse.deleteRows(events, "customer = 1");
    warehouse.compactFully();
    warehouse.passTime(MaintainedWarehouse.RETENTION.multipliedBy(4));
    assertThat(warehouse.listKeys("data/"))
        .hasSize(2)
        .doesNotContainAnyElementsOf(oldKeys)
        .hasSameElementsAs(listReferencedKeys());
  }

  @Test
  void deletesThePartialAggregatesOfADroppedView() {
    String rowsKey = listReferencedKeys().getFirst();
    replaceRollups(List.of());
    warehouse.compactFully();
    warehouse.passTime(MaintainedWarehouse.RETENTION.multipliedBy(4));
    assertThat(warehouse.listKeys("data/")).containsExactly(rowsKey);
  }

  @Test
  void ignoresPartialAggregatesInAClientsDescription() {
    assertThat(getFile().partials()).hasSize(1);
    assertThat(DataFile.fromBytes(getFile().toBytes()).partials()).isEmpty();
  }

  @Test
  void preloadsAFileThatOnlyGetsNewPartialAggregates(@TempDir Path directory) {
    replaceRollups(
        List.of(
            Rollup.of(
                "counts",
                warehouse
                    .engine
                    .defineRollup(createContext(), QUERY.replace("sum", "max"))
                    .definition())));
    Queue<DataFile> preloadedFiles = new ConcurrentLinkedQueue<>();
    MaintenanceDuties duties =
        new MaintenanceDuties() {
          @Override
          public boolean isCollector() {
            return false;
          }

          @Override
          public boolean ownsDataset(String dataset) {
            return true;
          }

          @Override
          public void preloadFiles(TableName name, List<DataFile> files) {
            preloadedFiles.addAll(files);
          }
        };

    var _ =
        new DatasetCompactor(
                warehouse.context, warehouse.engine, directory, duties, warehouse.metrics)
            .compactLargeFiles(warehouse.getLatest(), warehouse.getTable(events), 0, () -> {});

    assertThat(preloadedFiles)
        .flatMap(DataFile::listLocations)
        .hasSize(2)
        .isEqualTo(getFile().listLocations());
  }

  private void replaceRollups(List<Rollup> rollups) {
    Table table = warehouse.getTable(events);
    warehouse.commit(
        _ ->
            List.of(
                new Change.AlterTable(
                    TableTarget.of(table), table.getSchema().replaceRollups(rollups))));
  }

  private DataFile getFile() {
    return Iterables.getOnlyElement(warehouse.getTable(events).listEntries(Filter.all()))
        .content()
        .findFile()
        .orElseThrow();
  }

  private List<String> listReferencedKeys() {
    return Lists.transform(getFile().listLocations(), FileLocation::objectKey);
  }

  private QueryContext createContext() {
    return QueryContext.of(warehouse.getLatest(), AccessPolicy.ALLOW_ALL);
  }
}
