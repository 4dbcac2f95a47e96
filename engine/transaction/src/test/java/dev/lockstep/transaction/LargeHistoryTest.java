package dev.lockstep.transaction;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.conflict.ConflictIndex;
import dev.lockstep.commit.request.CandidateLoader;
import dev.lockstep.commit.request.ChangeHistory;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.change.ReadDigest;
import dev.lockstep.format.change.RecordedChange;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.TableName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Conflict checks and clones of a table that has had 14 deletes with 2 MB of metadata each. */
class LargeHistoryTest extends WarehouseTestBase {
  private static final int DELETE_COUNT = 14;

  private final List<Long> deleteVersions = new ArrayList<>();

  @BeforeEach
  void commitLongDeletes() {
    for (int index = 1; index <= DELETE_COUNT; index++) {
      String prefix = index + "x".repeat(2000);
      String values =
          IntStream.range(0, 500)
              .mapToObj(suffix -> "'" + prefix + suffix + "'")
              .collect(joining(","));
      String depot = index == DELETE_COUNT ? "South" : "East";
      deleteVersions.add(
          warehouse.commit(
              BaseVersion.LATEST,
              TestWarehouse.createDelete(
                  VEHICLES, "depot IN ('%s', %s)".formatted(depot, values))));
    }
  }

  @Test
  void loadsOnlyWindowsOfAHistoryThatExceedsItsMemory() {
    var scheduler = SystemScheduler.INSTANCE;
    var nodes = TestWarehouse.createNodeCache(warehouse.getStore());
    CandidateLoader loader =
        new CandidateLoader(
            new ConflictIndex(nodes, 1 << 20, scheduler),
            new ChangeHistory(nodes, warehouse.getStore(), /* maxHeapBytes= */ 20 << 20, scheduler),
            scheduler);
    var published = warehouse.getCommitService().getHeadTracker().readLatest();
    var table = warehouse.getSnapshot(published.version()).getTable(TableName.parse(VEHICLES));
    RowPredicate allRows =
        new RowPredicate(Filter.all(), Map.of(), new RowPredicate.TransientSql("true"));
    ReadDigest read =
        ReadDigest.create(
            new TableRead(TableTarget.of(table), List.of(allRows), false), List.of(), List.of(1));
    var search = new CandidateLoader.Search(published, table, read, initialVersion, Long.MAX_VALUE);
    Deadline deadline = Deadline.createAfter(scheduler, Duration.ofHours(1));

    assertThat(loader.loadCandidates(search, Integer.MAX_VALUE, deadline, () -> {}).isPresent())
        .isFalse();

    List<List<Long>> windows = new ArrayList<>();
    var _ =
        loader.findInCandidates(
            search,
            deadline,
            changes -> {
              windows.add(changes.stream().map(RecordedChange::getVersion).toList());
              return Optional.empty();
            });
    assertThat(windows).allMatch(window -> window.size() == 1);
    assertThat(windows.stream().flatMap(List::stream)).isEqualTo(deleteVersions);

    var lastFour =
        new CandidateLoader.Search(
            published, table, read, deleteVersions.get(DELETE_COUNT - 5), Long.MAX_VALUE);
    assertThat(
            loader.loadCandidates(lastFour, Integer.MAX_VALUE, deadline, () -> {}).map(List::size))
        .as("after the refused load has returned its bytes")
        .contains(4);
  }

  @Test
  void reportsExactlyTheConflictOfTheLastWindow() {
    warehouse
        .assertRefused(
            ErrorCode.CONFLICT,
            () ->
                warehouse.commit(
                    initialBase, TestWarehouse.createUpsert(VEHICLES, "{'id':3,'depot':'West'}")))
        .contains("version %d deleted key".formatted(deleteVersions.getLast()));

    warehouse.commit(initialBase, TestWarehouse.createUpsert(VEHICLES, "{'id':1,'depot':'West'}"));

    assertThat(warehouse.query("SELECT id FROM fleet.vehicles WHERE depot = 'West'"))
        .containsExactly("1");
  }

  @Test
  void refusesTheCloneThatPassesTheMetadataLimitBeforeItRunsLaterStatements() {
    String clone = "CREATE TABLE fleet.copy%d CLONE fleet.vehicles";

    warehouse
        .assertRefused(
            ErrorCode.LIMIT_EXCEEDED,
            () ->
                warehouse.execute(
                    clone.formatted(1),
                    clone.formatted(2),
                    clone.formatted(3),
                    "DROP TABLE fleet.absent"))
        .contains("copy fewer tables at once");

    warehouse.execute(clone.formatted(1));
    assertThat(warehouse.query("SELECT id FROM fleet.copy1 ORDER BY id")).containsExactly("1", "9");
  }
}
