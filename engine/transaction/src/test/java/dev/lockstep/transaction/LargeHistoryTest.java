package dev.lockstep.transaction;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lockstep.commit.conflict.ConflictIndex;
import dev.lockstep.commit.request.CandidateLoader;
import dev.lockstep.commit.request.ChangeHistory;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Conflict checks and clones of a table that has had 14 deletes with 2 MB of metadata each. */
class LargeHistoryTest extends WarehouseTestBase {
  private static final int DELETE_COUNT = 14;
  private static final Duration TIMEOUT = Duration.ofHours(1);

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
    CandidateLoader loader = createLoader(scheduler);
    var search = createSearch(VEHICLES, initialVersion);
    Deadline deadline = Deadline.createAfter(scheduler, TIMEOUT);

    assertThat(loader.loadCandidates(search, Integer.MAX_VALUE, deadline, () -> {}).isPresent())
        .isFalse();

    List<List<Long>> windows = new ArrayList<>();
    var _ =
        loader.findInCandidates(
            search,
            TIMEOUT,
            changes -> {
              windows.add(changes.stream().map(RecordedChange::getVersion).toList());
              return Optional.empty();
            });
    assertThat(windows).allMatch(window -> window.size() == 1);
    assertThat(windows.stream().flatMap(List::stream)).isEqualTo(deleteVersions);

    var lastFour = createSearch(VEHICLES, deleteVersions.get(DELETE_COUNT - 5));
    assertThat(
            loader.loadCandidates(lastFour, Integer.MAX_VALUE, deadline, () -> {}).map(List::size))
        .as("after the refused load has returned its bytes")
        .contains(4);
  }

  @Test
  void searchesAnotherTableBetweenTwoWindows() {
    warehouse.execute("INSERT INTO fleet.events VALUES (2, 2)");
    CompletableFuture<Boolean> queued = new CompletableFuture<>();
    CandidateLoader loader =
        createLoader(
            Reflection.newProxy(
                Scheduler.class,
                (_, method, arguments) -> {
                  if (method.getName().equals("waitFor")
                      && !((CompletableFuture<?>) arguments[0]).isDone()) {
                    queued.complete(true);
                  }
                  return method.invoke(SystemScheduler.INSTANCE, arguments);
                }));
    AtomicInteger windowCount = new AtomicInteger();
    CompletableFuture<Optional<Integer>> precedingWindowCount = new CompletableFuture<>();

    var _ =
        loader.findInCandidates(
            createSearch(VEHICLES, initialVersion),
            TIMEOUT,
            _ -> {
              if (windowCount.incrementAndGet() == 1) {
                var _ =
                    precedingWindowCount.completeAsync(
                        () ->
                            loader.findInCandidates(
                                createSearch(EVENTS, initialVersion),
                                TIMEOUT,
                                _ -> Optional.of(windowCount.get())));
                CompletableFuture.anyOf(queued, precedingWindowCount).join();
              }
              return Optional.empty();
            });

    assertThat(windowCount).hasValue(DELETE_COUNT);
    assertThat(precedingWindowCount.join()).contains(1);
  }

  /** {@code historyScheduler} sees the waits for the permits of a search. */
  private CandidateLoader createLoader(Scheduler historyScheduler) {
    var scheduler = SystemScheduler.INSTANCE;
    var nodes = TestWarehouse.createNodeCache(warehouse.getStore());
    return new CandidateLoader(
        new ConflictIndex(nodes, 1 << 20, scheduler),
        new ChangeHistory(
            nodes, warehouse.getStore(), /* maxHeapBytes= */ 20 << 20, historyScheduler),
        scheduler);
  }

  private CandidateLoader.Search createSearch(String tableName, long baseVersion) {
    var published = warehouse.getCommitService().getHeadTracker().readLatest();
    var table = warehouse.getSnapshot(published.version()).getTable(TableName.parse(tableName));
    RowPredicate allRows =
        new RowPredicate(Filter.all(), Map.of(), new RowPredicate.TransientSql("true"));
    ReadDigest read =
        ReadDigest.create(
            new TableRead(TableTarget.of(table), List.of(allRows), false),
            List.of(),
            table.getSchema().primaryKey());
    return new CandidateLoader.Search(published, table, read, baseVersion, Long.MAX_VALUE);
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
    // Each clone copies only the few deletes that have not reached the file index.
    String[] statements =
        Stream.concat(
                IntStream.rangeClosed(1, 3 * DELETE_COUNT).mapToObj(clone::formatted),
                Stream.of("DROP TABLE fleet.absent"))
            .toArray(String[]::new);

    warehouse
        .assertRefused(ErrorCode.LIMIT_EXCEEDED, () -> warehouse.execute(statements))
        .contains("copy fewer tables at once");

    warehouse.execute(clone.formatted(1));
    assertThat(warehouse.query("SELECT id FROM fleet.copy1 ORDER BY id")).containsExactly("1", "9");
  }
}
