package dev.lockstep.transaction.branch;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.TreeMultiset;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.maintenance.compaction.DatasetCompactor;
import dev.lockstep.transaction.BaseVersion;
import dev.lockstep.transaction.Operation;
import dev.lockstep.transaction.TestWarehouse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random histories of commits, branches, reverts, compaction and expiry. A publication must be the
 * three-way merge of multisets, and every read must equal the model.
 */
class BranchModelTest {
  private static final int STEP_COUNT = 140;
  private static final int ID_COUNT = 3_000;
  private static final int GROUP_COUNT = 6;
  private static final long MAX_OUTPUT_BYTES = 8 << 10;

  enum Kind {
    UNKEYED("", ""),
    KEYED("PRIMARY KEY", ""),
    LATEST_BY("PRIMARY KEY", "LATEST BY (v)");

    final String constraint;
    final String clause;

    Kind(String constraint, String clause) {
      this.constraint = constraint;
      this.clause = clause;
    }
  }

  private record Row(int id, int g, int v) {}

  /** What a write depends on: the rows that match {@code condition}, and those with its keys. */
  private record Footprint(Predicate<Row> condition, Set<Integer> keys) {
    boolean coversRow(Row row) {
      return condition.test(row) || keys.contains(row.id);
    }
  }

  private record ModelBranch(
      long baseVersion, Multiset<Row> base, Multiset<Row> rows, List<Footprint> footprints) {}

  /** The rows that it has removed were added by commits up to {@code lastRemovableVersion}. */
  private record ModelCommit(
      Multiset<Row> added,
      Multiset<Row> removed,
      List<Footprint> footprints,
      long lastRemovableVersion) {}

  private final TestWarehouse warehouse;
  private final DatasetCompactor compactor;
  private final Random random = new Random(0);
  private final Map<String, ModelBranch> branches = new TreeMap<>();
  private final NavigableMap<Long, ModelCommit> commits = new TreeMap<>();
  private final Set<Long> revertedVersions = new HashSet<>();
  private final Multiset<String> outcomes = TreeMultiset.create();
  private Multiset<Row> mainRows = LinkedHashMultiset.create();
  private Kind kind = Kind.UNKEYED;
  private int nameCount;

  BranchModelTest(@TempDir Path directory) {
    warehouse = new TestWarehouse(directory);
    compactor = warehouse.createCompactor(MAX_OUTPUT_BYTES);
  }

  @AfterEach
  void closeWarehouse() {
    warehouse.close();
  }

  static Stream<Arguments> listHistories() {
    return LongStream.rangeClosed(1, Long.getLong("branches.seedCount", 1))
        .boxed()
        .flatMap(seed -> Stream.of(Kind.values()).map(kind -> Arguments.of(kind, seed)));
  }

  @ParameterizedTest
  @MethodSource("listHistories")
  void equalsTheModel(Kind tableKind, long seed) {
    kind = tableKind;
    random.setSeed(seed);
    warehouse.execute(
        "CREATE SCHEMA d",
        "CREATE TABLE d.t (id INT %s, g INT, v INT NOT NULL) %s"
            .formatted(kind.constraint, kind.clause),
        "CREATE MATERIALIZED VIEW d.totals AS SELECT g, count(*) AS n, sum(v) AS total FROM d.t GROUP BY g");
    for (int batch = 0; batch < 3; batch++) {
      List<Operation> operations = new ArrayList<>();
      var _ = writeRows(mainRows, operations, 1_500, ID_COUNT);
      warehouse.commit(BaseVersion.LATEST, operations.getFirst());
    }
    warehouse.compactUntilIdle(compactor, "d.t", Long.MAX_VALUE - 1);

    for (int step = 0; step < STEP_COUNT; step++) {
      runStep();
      if (random.nextBoolean()) {
        checkRows(warehouse::query, mainRows);
        branches.forEach(
            (name, branch) -> checkRows(sql -> warehouse.queryBranch(name, sql), branch.rows));
      }
    }

    assertThat(outcomes).contains("published", "reverted");
    // One history in ten has no conflict, so only the default seed must reach one.
    if (seed == 1) {
      assertThat(outcomes).contains("publication refused");
    }
  }

  private void runStep() {
    int choice = random.nextInt(100);
    if (branches.isEmpty() || (choice < 5 && branches.size() < 3)) {
      String name = "b" + nameCount++;
      long version = warehouse.execute("CREATE BRANCH " + name);
      branches.put(
          name,
          new ModelBranch(version, copyRows(mainRows), copyRows(mainRows), new ArrayList<>()));
      writeBranch(name);
    } else if (choice < 40) {
      Multiset<Row> rows = copyRows(mainRows);
      List<Operation> operations = new ArrayList<>();
      List<Footprint> footprints = generateWrites(rows, operations, /* appendPercent= */ 70);
      recordCommit(
          warehouse.commit(BaseVersion.LATEST, operations.toArray(Operation[]::new)),
          rows,
          footprints,
          Long.MAX_VALUE);
    } else if (choice < 50) {
      writeBranch(chooseBranch());
    } else if (choice < 62) {
      publishBranch(chooseBranch(), /* keepsNewRows= */ random.nextInt(5) > 0);
    } else if (choice < 74) {
      revertVersion();
    } else if (choice < 86) {
      warehouse.getManager().getBranchMonitor().runStep(Instant.now());
    } else if (choice < 97) {
      warehouse.compactUntilIdle(
          random.nextBoolean() ? compactor : warehouse.createErasingCompactor(MAX_OUTPUT_BYTES),
          "d.t",
          random.nextBoolean() ? Long.MAX_VALUE - 1 : 0);
    } else {
      warehouse.expireVersions();
      warehouse.getEngine().clearCaches();
      commits.clear();
    }
  }

  private String chooseBranch() {
    return Iterables.get(branches.keySet(), random.nextInt(branches.size()));
  }

  private void writeBranch(String name) {
    ModelBranch branch = branches.get(name);
    List<Operation> operations = new ArrayList<>();
    branch.footprints.addAll(generateWrites(branch.rows, operations, /* appendPercent= */ 20));
    warehouse.commitToBranch(name, operations.toArray(Operation[]::new));
  }

  private List<Footprint> generateWrites(
      Multiset<Row> rows, List<Operation> operations, int appendPercent) {
    List<Footprint> footprints = new ArrayList<>();
    do {
      footprints.add(
          random.nextInt(100) < appendPercent
              ? writeRows(
                  rows, operations, random.nextInt(1, kind == Kind.UNKEYED ? 40 : 8), 2 * ID_COUNT)
              : changeRows(rows, operations));
    } while (random.nextInt(4) == 0);
    return footprints;
  }

  private Footprint writeRows(
      Multiset<Row> rows, List<Operation> operations, int rowCount, int maxId) {
    Map<Integer, Row> rowsById = kind == Kind.UNKEYED ? Map.of() : Maps.uniqueIndex(rows, Row::id);
    List<String> objects = new ArrayList<>();
    Set<Integer> ids =
        random.ints(rowCount, 0, maxId).boxed().collect(Collectors.toCollection(TreeSet::new));
    for (int id : ids) {
      Row row =
          new Row(
              id,
              kind == Kind.UNKEYED ? id % GROUP_COUNT : random.nextInt(GROUP_COUNT),
              random.nextInt(3));
      Row previous = rowsById.get(id);
      if (kind != Kind.LATEST_BY || previous == null || previous.v <= row.v) {
        rows.remove(previous);
        rows.add(row);
      }
      objects.add("{'id': %d, 'g': %d, 'v': %d}".formatted(row.id, row.g, row.v));
    }
    String json = String.join(",", objects);
    operations.add(
        kind == Kind.UNKEYED
            ? TestWarehouse.createAppend("d.t", json)
            : TestWarehouse.createUpsert("d.t", json));
    return new Footprint(_ -> false, kind == Kind.UNKEYED ? Set.of() : ids);
  }

  /** Deletes or updates rows. Only the condition without a remainder can be stored. */
  private Footprint changeRows(Multiset<Row> rows, List<Operation> operations) {
    int g = random.nextInt(GROUP_COUNT);
    int minId = random.nextInt(2 * ID_COUNT);
    int maxId = minId + random.nextInt(900);
    boolean isStored = random.nextBoolean();
    String where =
        "g = %d AND id BETWEEN %d AND %d%s"
            .formatted(g, minId, maxId, isStored ? "" : " AND id % 5 = 1");
    Predicate<Row> condition =
        row -> row.g == g && row.id >= minId && row.id <= maxId && (isStored || row.id % 5 == 1);
    List<Row> matches = rows.stream().filter(condition).toList();
    rows.elementSet().removeIf(condition);
    boolean isUpdate = random.nextBoolean();
    if (isUpdate) {
      matches.forEach(row -> rows.add(new Row(row.id, row.g, row.v + 1)));
    }
    operations.add(
        Operation.Sql.of(
            (isUpdate ? "UPDATE d.t SET v = v + 1" : "DELETE FROM d.t") + " WHERE " + where));
    return new Footprint(
        condition,
        kind == Kind.UNKEYED || (isStored && !isUpdate)
            ? Set.of()
            : matches.stream().map(Row::id).collect(toSet()));
  }

  private void publishBranch(String name, boolean keepsNewRows) {
    ModelBranch branch = branches.get(name);
    Multiset<Row> added = copyRows(Multisets.difference(mainRows, branch.base));
    Multiset<Row> removed = copyRows(Multisets.difference(branch.base, mainRows));
    long newRowCount = added.stream().filter(row -> coversRow(branch.footprints, row)).count();
    boolean hasConflict =
        removed.stream().anyMatch(row -> coversRow(branch.footprints, row))
            || added.stream()
                .anyMatch(
                    row ->
                        branch.footprints.stream()
                            .anyMatch(footprint -> footprint.keys.contains(row.id)));
    String sql = "PUBLISH BRANCH " + name + (keepsNewRows ? " KEEP NEW ROWS" : "");
    if (hasConflict || (newRowCount > 0 && !keepsNewRows)) {
      assertThatThrownBy(() -> warehouse.execute(sql))
          .isInstanceOfSatisfying(
              LockstepException.class,
              error ->
                  assertThat(error.getCode()).as(error.getMessage()).isEqualTo(ErrorCode.CONFLICT));
      outcomes.add("publication refused");
      if (hasConflict && random.nextInt(3) > 0) {
        warehouse.execute("DROP BRANCH " + name);
        branches.remove(name);
      }
      return;
    }
    assertThat(warehouse.executeAndCount(sql)).isEqualTo(newRowCount);
    outcomes.add("published");
    branches.remove(name);
    Multiset<Row> merged =
        copyRows(Multisets.difference(Multisets.sum(branch.rows, added), removed));
    recordCommit(warehouse.getLatestVersion(), merged, branch.footprints, branch.baseVersion);
  }

  private static boolean coversRow(List<Footprint> footprints, Row row) {
    return footprints.stream().anyMatch(footprint -> footprint.coversRow(row));
  }

  private void revertVersion() {
    if (commits.isEmpty()) {
      return;
    }
    long version =
        Iterables.get(commits.descendingKeySet(), random.nextInt(Math.min(8, commits.size())));
    ModelCommit commit = commits.get(version);
    Multiset<Row> changedRows = Multisets.sum(commit.added, commit.removed);
    Set<Integer> ids =
        kind == Kind.UNKEYED ? Set.of() : changedRows.stream().map(Row::id).collect(toSet());
    Collection<ModelCommit> laterCommits =
        commits.tailMap(version, /* inclusive= */ false).values();
    boolean mustConflict =
        revertedVersions.contains(version)
            || !Multisets.containsOccurrences(mainRows, commit.added)
            || laterCommits.stream()
                .anyMatch(
                    later ->
                        Multisets.sum(later.added, later.removed).stream()
                                .anyMatch(row -> ids.contains(row.id))
                            || (version <= later.lastRemovableVersion
                                && !Collections.disjoint(later.removed, commit.added)));
    try {
      long revertingVersion = warehouse.execute("REVERT VERSION " + version);
      assertThat(mustConflict)
          .as("whether the revert of version %d must conflict", version)
          .isFalse();
      outcomes.add("reverted");
      revertedVersions.add(version);
      recordCommit(
          revertingVersion,
          copyRows(Multisets.sum(Multisets.difference(mainRows, commit.added), commit.removed)),
          List.of(new Footprint(_ -> false, ids)),
          /* lastRemovableVersion= */ 0);
    } catch (LockstepException e) {
      assertThat(e.getCode()).as(e.getMessage()).isEqualTo(ErrorCode.CONFLICT);
      assertThat(
              mustConflict
                  || laterCommits.stream()
                      .anyMatch(
                          later ->
                              changedRows.stream()
                                  .anyMatch(row -> coversRow(later.footprints, row))))
          .as(e.getMessage())
          .isTrue();
    }
  }

  private void recordCommit(
      long version, Multiset<Row> rows, List<Footprint> footprints, long lastRemovableVersion) {
    ModelCommit commit =
        new ModelCommit(
            copyRows(Multisets.difference(rows, mainRows)),
            copyRows(Multisets.difference(mainRows, rows)),
            footprints,
            lastRemovableVersion);
    mainRows = rows;
    if (!warehouse.getSnapshot(version).getRootManifest().commit().changedTables().isEmpty()) {
      commits.put(version, commit);
    }
  }

  private static Multiset<Row> copyRows(Multiset<Row> rows) {
    return LinkedHashMultiset.create(rows);
  }

  private static void checkRows(Function<String, List<String>> query, Multiset<Row> expected) {
    assertThat(query.apply("FROM d.t").stream().sorted().toList())
        .isEqualTo(
            expected.stream().map(row -> row.id + "|" + row.g + "|" + row.v).sorted().toList());
    assertThat(query.apply("FROM d.totals ORDER BY g"))
        .isEqualTo(
            expected.stream()
                .collect(
                    Collectors.groupingBy(Row::g, TreeMap::new, Collectors.summarizingLong(Row::v)))
                .entrySet()
                .stream()
                .map(
                    group ->
                        group.getKey()
                            + "|"
                            + group.getValue().getCount()
                            + "|"
                            + group.getValue().getSum())
                .toList());
  }
}
