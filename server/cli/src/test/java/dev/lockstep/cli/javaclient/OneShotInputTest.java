package dev.lockstep.cli.javaclient;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterators;
import dev.lockstep.client.Committed;
import dev.lockstep.client.StagingHandle;
import dev.lockstep.client.Transaction;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.input.MemoryRows;
import dev.lockstep.staging.RowSource;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Retries with rows that can be iterated only once. */
class OneShotInputTest extends JavaClientTestBase {
  private static RowSource createOneShotRows(Object... ids) {
    Iterator<Object> iterator = Iterators.forArray(ids);
    return MemoryRows.of(
        List.of("id"), () -> Iterators.transform(iterator, id -> new Object[] {id}));
  }

  private static Committed commitPartition(String table, RowSource rows) {
    return client.runTransaction(
        "partition " + table,
        transaction -> {
          StagingHandle handle = transaction.createStagingHandle(table);
          transaction.append(List.of(handle.stageRows(rows, config.storeCredentials())));
        });
  }

  private static void overwriteWithConflict(String table, Supplier<RowSource> rows) {
    client.runTransaction(
        "overwrite " + table,
        transaction -> {
          client.runTransaction(
              "insert " + table, other -> other.executeSql("INSERT INTO " + table + " VALUES (9)"));
          transaction.overwrite(table, "true", rows.get());
        });
  }

  @Test
  void replaysOnlyEqualRows() {
    String table = createTable("id BIGINT");
    commitPartition(table, createOneShotRows(1L, 2L));

    assertThatThrownBy(() -> commitPartition(table, createOneShotRows(3L, 4L)))
        .satisfies(hasCode(ErrorCode.IDEMPOTENCY_KEY_REUSED));
    assertThat(commitPartition(table, createOneShotRows(1L, 2L)).replayed()).isTrue();
    RowSource listRows = MemoryRows.of(List.of(Map.of("id", 1L), Map.of("id", 2L)));
    assertThat(commitPartition(table, listRows).replayed()).isTrue();
  }

  @Test
  void commitsInputThatEachRunOpens() {
    String table = createTable("id BIGINT");

    overwriteWithConflict(table, () -> createOneShotRows(1L, 2L));

    assertThat(readRows(table)).containsExactly(List.of(1L), List.of(2L));
  }

  @Test
  void refusesInputThatAnEarlierRunConsumed() {
    RowSource rows = createOneShotRows(1L, 2L);
    Iterator<Map<String, ?>> iterator = List.<Map<String, ?>>of(Map.of("id", 1L)).iterator();

    for (Supplier<RowSource> source :
        List.<Supplier<RowSource>>of(() -> rows, () -> MemoryRows.of(() -> iterator))) {
      String table = createTable("id BIGINT");
      assertThatThrownBy(() -> overwriteWithConflict(table, source))
          .hasMessageContaining("an earlier pass has consumed rows");
      assertThat(readRows(table)).containsExactly(List.of(9L));
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-rewrapped-iterator-taken-for-empty.md",
      withExceptions = AssertionError.class)
  void neverTakesAnIteratorThatEachRunWrapsForEmpty() {
    String table = createTable("id BIGINT");
    Iterator<Long> ids = List.of(1L, 2L).iterator();

    try {
      overwriteWithConflict(
          table, () -> MemoryRows.of(() -> Iterators.transform(ids, id -> Map.of("id", id))));
      assertThat(readRows(table)).containsExactly(List.of(1L), List.of(2L));
    } catch (LockstepException _) {
      assertThat(readRows(table)).containsExactly(List.of(9L));
    }
  }

  @Test
  void refusesRemainderOfInputAfterAFailedPass() {
    String table = createTable("id BIGINT");
    RowSource rows = createOneShotRows(1L, "invalid", 3L);

    try (Transaction transaction = beginTransaction("remainder")) {
      assertThatThrownBy(() -> transaction.append(table, rows))
          .satisfies(hasCode(ErrorCode.INVALID_DATA));
      assertThatThrownBy(() -> transaction.append(table, rows))
          .hasMessageContaining("an earlier pass has consumed rows");
    }
  }
}
