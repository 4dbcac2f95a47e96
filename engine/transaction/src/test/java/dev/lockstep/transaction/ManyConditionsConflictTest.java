package dev.lockstep.transaction;

import static dev.lockstep.transaction.TestWarehouse.createAppend;
import static dev.lockstep.transaction.TestWarehouse.createDelete;
import static dev.lockstep.transaction.TestWarehouse.createUpsert;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.query.QueryResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The exact conflict check, with more conditions than DuckDB can plan in one statement. */
class ManyConditionsConflictTest extends WarehouseTestBase {
  private static final String TABLE = "fleet.t";
  private static final int LIST_SIZE = 6;
  private static final int READ_COUNT = 30;
  private static final int WRITE_COUNT = 36;

  private long base;

  /** How a later commit conflicts with a read. */
  private enum Write {
    DELETE,
    REPLACE,
    ADD
  }

  @BeforeEach
  void createTable() {
    base =
        warehouse.execute(
            "CREATE TABLE fleet.t (k BIGINT PRIMARY KEY, v INT, visits INT, unused INT)",
            "INSERT INTO fleet.t SELECT i, i, 0, 0 FROM range(10000) r(i)");
  }

  @Test
  void commitsAfterHundredsOfDeletesOfOtherRows() {
    for (int index = 0; index < 500; index++) {
      warehouse.commit(BaseVersion.LATEST, createDelete(TABLE, "k IN " + renderList(index, 0)));
    }

    warehouse.commit(
        BaseVersion.of(base), Operation.Sql.of("UPDATE fleet.t SET visits = 1 WHERE v = 1001"));

    assertThat(warehouse.query("SELECT count(*), sum(visits) FROM fleet.t"))
        .containsExactly("7000|1");
  }

  @Test
  void commitsAHundredUpdatesWithAFunction() {
    try (Transaction transaction = warehouse.begin()) {
      for (int index = 0; index < 100; index++) {
        transaction.apply(
            Operation.Sql.of("UPDATE fleet.t SET visits = 1 WHERE abs(v) = " + 2 * index));
      }
      warehouse.commit(BaseVersion.LATEST, createUpsert(TABLE, "{'k':3,'v':3}"));
      transaction.commit("");
    }

    assertThat(warehouse.query("SELECT sum(visits) FROM fleet.t")).containsExactly("100");
  }

  @ParameterizedTest
  @CsvSource({"0", "250", "499"})
  void checksOneDeleteWithHundredsOfLists(int listIndex) {
    long version =
        warehouse.commit(
            BaseVersion.LATEST,
            createDelete(
                TABLE,
                joinTerms(
                    500,
                    " OR ",
                    index ->
                        "(visits < %d AND k IN %s)".formatted(index + 1, renderList(index, 0)))));
    String update = "UPDATE fleet.t SET visits = 1 WHERE v = ";
    int value = getValue(listIndex, 3);

    warehouse
        .assertRefused(
            ErrorCode.CONFLICT,
            () -> warehouse.commit(BaseVersion.of(base), Operation.Sql.of(update + value)))
        .contains("version %d deleted".formatted(version));
    warehouse.commit(BaseVersion.of(base), Operation.Sql.of(update + (value + 1)));
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 12);
  }

  /**
   * Reads cover even values, and other commits write odd ones, apart from the chosen conflicts. The
   * sizes are small enough for a check in one statement, which gives the same results.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void namesTheEarliestConflictInAnyGroup(int seed) {
    Random random = new Random(31L * seed);
    Write write = Write.values()[seed % 3];
    // By the index of a later commit, the read with which it conflicts.
    Map<Integer, Integer> conflicts = new HashMap<>();
    int position = seed / 3;
    if (position < 3) {
      int firstWriteIndex = (position + seed) % 3 * (WRITE_COUNT - 1) / 2;
      conflicts.put(firstWriteIndex, position * (READ_COUNT - 1) / 2);
      for (int index = firstWriteIndex + 1; index < WRITE_COUNT; index += 1 + random.nextInt(12)) {
        conflicts.put(index, random.nextInt(READ_COUNT));
      }
    }
    int wideningIndex = random.nextInt(2 * READ_COUNT);
    int dropIndex = random.nextInt(2 * READ_COUNT);
    try (Transaction transaction = warehouse.begin()) {
      for (int index = 0; index < READ_COUNT; index++) {
        if (index == wideningIndex) {
          transaction.apply(Operation.Sql.of("ALTER TABLE fleet.t ALTER v TYPE BIGINT"));
        }
        if (index == dropIndex) {
          transaction.apply(Operation.Sql.of("ALTER TABLE fleet.t DROP COLUMN unused"));
        }
        // A replacement of an updated row would conflict by its key, whatever the conditions.
        if (write != Write.REPLACE && random.nextInt(4) == 0) {
          transaction.apply(
              Operation.Sql.of(
                  "UPDATE fleet.t SET visits = 1 WHERE abs(v) = " + getValue(index, 3)));
        } else {
          String unusedTest = index < dropIndex ? " AND unused = 0" : "";
          recordQuery(transaction, "FROM fleet.t WHERE v IN " + renderList(index, 0) + unusedTest);
        }
      }
      transaction.apply(createAppend(EVENTS, "{'id':5}"));
      for (int index = 0; index < WRITE_COUNT; index++) {
        Integer readIndex = conflicts.get(index);
        int value = readIndex == null ? getValue(index, 3) + 1 : getValue(readIndex, 3);
        warehouse.commit(BaseVersion.LATEST, createWrite(write, index, value));
      }

      if (conflicts.isEmpty()) {
        assertThat(transaction.commit("")).isEqualTo(base + WRITE_COUNT + 1);
      } else {
        long version = base + 1 + conflicts.keySet().stream().min(Integer::compare).orElseThrow();
        warehouse
            .assertRefused(ErrorCode.CONFLICT, () -> transaction.commit(""))
            .contains("version %d ".formatted(version));
      }
    }
  }

  /** The other values keep the bounds wide, so that metadata cannot decide. */
  private static Operation createWrite(Write write, int index, int value) {
    String rows = "{'k':-1,'v':-1,'unused':0}, {'k':%d,'v':%d,'unused':0}, {'k':99999,'v':99999}";
    return switch (write) {
      case DELETE ->
          createDelete(TABLE, "k IN " + renderList(index, 1).replace(")", ", " + value + ")"));
      case REPLACE -> createUpsert(TABLE, rows.formatted(value, -1));
      case ADD -> createUpsert(TABLE, rows.formatted(20_000 + index, value));
    };
  }

  private void recordQuery(Transaction transaction, String sql) {
    try (QueryResult result =
        warehouse.getEngine().execute(transaction.getQueryContext(), sql, List.of())) {
      transaction.recordScans(result.getScans());
      assertThat(result.readAllRows()).hasSize(LIST_SIZE);
    }
  }

  /** The lists interleave, so that the bounds of each cover values of all others. */
  private static int getValue(int listIndex, int valueIndex) {
    return 2 * listIndex + 1000 * valueIndex;
  }

  private static String renderList(int listIndex, int offset) {
    return "("
        + joinTerms(LIST_SIZE, ", ", index -> String.valueOf(getValue(listIndex, index) + offset))
        + ")";
  }

  private static String joinTerms(int count, String separator, IntFunction<String> renderTerm) {
    return IntStream.range(0, count).mapToObj(renderTerm).collect(joining(separator));
  }
}
