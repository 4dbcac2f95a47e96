package dev.lockstep.maintenance.throttle;

import static dev.lockstep.maintenance.MaintainedWarehouse.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.sequencer.WriteThrottle;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.maintenance.MaintainedWarehouse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class ThrottleTest {
  /** About 8 MB. */
  private static final int ROWS_PER_UPSERT = 8_000;

  private final Random random = new Random(1);
  private MaintainedWarehouse warehouse;
  private TableName table;
  private WriteThrottle throttle;

  @BeforeEach
  void startWarehouse(@TempDir Path directory) {
    warehouse = new MaintainedWarehouse(directory);
    table = warehouse.createTable("vehicles", true);
    throttle = warehouse.createUpsertThrottle().andThen(new BacklogThrottle());
  }

  @AfterEach
  void stopWarehouse() {
    warehouse.close();
  }

  @Test
  void keepsTableWithinTwiceItsLiveBytesIfCompactionRunsOnlyAfterRefusals() {
    int keyCount = 10 * ROWS_PER_UPSERT;
    for (int start = 0; start < keyCount; start += ROWS_PER_UPSERT) {
      assertThat(tryUpsert(LongStream.range(start, start + ROWS_PER_UPSERT))).isTrue();
    }
    long liveBytes = getTableBytes();

    int refusalCount = 0;
    for (int index = 0; index < 24; index++) {
      if (!tryUpsert(random.longs(0, keyCount).distinct().limit(ROWS_PER_UPSERT))) {
        refusalCount++;
        assertThat((double) getTableBytes() / liveBytes).isGreaterThan(1.75);
        assertThat(tryUpsert(LongStream.of(1))).isTrue();
        assertThat(isAdmitted(List.of(BacklogThrottle.TRUNCATION, getOldestContent()))).isTrue();
        warehouse.compactUntilIdle(-1, /* maxRoundCount= */ 10);
      }
      assertThat((double) getTableBytes() / liveBytes).isLessThan(2.05);
    }

    assertThat(refusalCount).isEqualTo(2);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/overlapping-upserts-exceed-limits.md",
      withExceptions = AssertionError.class)
  void keepsTableWithinTwiceItsLiveBytesUnderConcurrentUpserts() {
    int keyCount = 10 * ROWS_PER_UPSERT;
    for (int start = 0; start < keyCount; start += ROWS_PER_UPSERT) {
      warehouse.writeRows(table, createRows(LongStream.range(start, start + ROWS_PER_UPSERT)));
    }
    long liveBytes = getTableBytes();

    Stream.generate(
            () -> prepareUpsert(random.longs(0, keyCount).distinct().limit(ROWS_PER_UPSERT)))
        .limit(12)
        .flatMap(Optional::stream)
        .toList()
        .forEach(commit -> assertThat(commit.get()).isInstanceOf(Outcome.Committed.class));

    assertThat((double) getTableBytes() / liveBytes).isLessThan(2.05);
  }

  @Test
  void admitsFirstLoadWithRandomKeysWithoutCompaction() {
    for (int index = 0; index < 16; index++) {
      assertThat(tryUpsert(random.longs(ROWS_PER_UPSERT))).isTrue();
    }
  }

  @Test
  void refusesBurstAtTheFixedLimitIfCompactionHasRemovedNothing() {
    assertThat(tryUpsert(LongStream.of(1))).isTrue();
    for (int index = 0; index < 4; index++) {
      int fileCount = BacklogThrottle.MAX_BACKLOG / 4;
      assertThat(isAdmitted(Collections.nCopies(fileCount, getOldestContent()))).isTrue();
      appendFiles(fileCount);
    }

    assertThat(isAdmitted(List.of(getOldestContent()))).isFalse();
  }

  private void appendFiles(int fileCount) {
    warehouse.commit(
        stager ->
            IntStream.range(0, fileCount)
                .mapToObj(id -> warehouse.stageRows(stager, table, List.of(createRow(id, 1L, ""))))
                .toList());
  }

  private List<List<Object>> createRows(LongStream ids) {
    return ids.mapToObj(id -> createRow(id, 1L, generatePayload())).toList();
  }

  private boolean tryUpsert(LongStream ids) {
    return prepareUpsert(ids)
        .filter(commit -> commit.get() instanceof Outcome.Committed)
        .isPresent();
  }

  /** Returns the commit of the upsert, if the throttle admits it. */
  private Optional<Supplier<Outcome>> prepareUpsert(LongStream ids) {
    List<List<Object>> rows = createRows(ids);
    List<EntryContent> contents = new ArrayList<>();
    Supplier<Outcome> commit =
        warehouse.prepare(
            stager -> {
              var write = (Change.WriteRows) warehouse.stageRows(stager, table, rows);
              contents.addAll(write.contents());
              return List.of(write);
            });
    return isAdmitted(contents) ? Optional.of(commit) : Optional.empty();
  }

  private boolean isAdmitted(List<EntryContent> contents) {
    Change write = new Change.WriteRows(TableTarget.of(warehouse.getTable(table)), contents, null);
    try {
      throttle.checkWrite(warehouse.getLatest(), ChangeSet.of(write));
      return true;
    } catch (LockstepException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.OVERLOADED);
      return false;
    }
  }

  private EntryContent getOldestContent() {
    return warehouse.getTable(table).listEntries(_ -> true, 1).getFirst().content();
  }

  private long getTableBytes() {
    return warehouse.getTable(table).findSummary().orElseThrow().byteCount();
  }

  private String generatePayload() {
    byte[] bytes = new byte[990];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }
}
