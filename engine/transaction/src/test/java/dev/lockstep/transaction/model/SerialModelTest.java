package dev.lockstep.transaction.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.engine.DuckDbQueryEngine;
import dev.lockstep.transaction.BaseVersion;
import dev.lockstep.transaction.DeclaredRead;
import dev.lockstep.transaction.Operation;
import dev.lockstep.transaction.TestWarehouse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random histories of concurrent commits and compactions against a serial model.
 *
 * <p>Commits are concurrent in that each is prepared on a version that may be several commits old.
 * The model predicts which are refused, executes the others on the <em>latest</em> version, and
 * must then agree with the engine on every row of every version. {@code -Dlockstep.seedCount=N}
 * runs more histories.
 */
class SerialModelTest {
  private static final int STEP_COUNT = 60;
  private static final int MAX_BASE_AGE = 5;

  /** By version. Maintenance is a commit that changes nothing. */
  private final List<ModelCommit> commits = new ArrayList<>();

  private final List<Map<String, ModelTable>> versions = new ArrayList<>();
  private final List<String> history = new ArrayList<>();
  private TestWarehouse warehouse;
  private QueryEngine prunedEngine;
  private QueryEngine unprunedEngine;
  private Random random;
  private Generator generator;
  private int conflictCount;
  private int rebaseCount;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("lockstep.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("lockstep.seedCount", 3));
  }

  @BeforeEach
  void openWarehouse(@TempDir Path directory) {
    warehouse = new TestWarehouse(directory);
    prunedEngine =
        new DuckDbQueryEngine(warehouse.createQueryConfig("pruned"), warehouse.getStore());
    unprunedEngine =
        new DuckDbQueryEngine(
            warehouse.createQueryConfig("unpruned").toBuilder().setPruningEnabled(false).build(),
            warehouse.getStore());
  }

  @AfterEach
  void closeWarehouse() {
    prunedEngine.close();
    unprunedEngine.close();
    warehouse.close();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void matchesSerialExecutionAtEveryVersion(long seed) {
    random = new Random(seed);
    generator = new Generator(random, versions);
    try {
      runHistory();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "seed=%d failed after:%n%s".formatted(seed, String.join("\n", history)), e);
    }
  }

  private void runHistory() {
    warehouse.execute("CREATE SCHEMA d");
    addUnchangedVersions();

    for (int i = 0; i < STEP_COUNT; i++) {
      if (random.nextInt(7) == 0) {
        compactTables();
      } else {
        runCommit();
      }
      // This engine has caches that follow the history as it grows.
      checkVersion(warehouse.getEngine(), versions.size() - 1);
    }

    for (int version = 0; version < versions.size(); version++) {
      checkVersion(prunedEngine, version);
      checkVersion(unprunedEngine, version);
    }
    assertThat(conflictCount).as("refused commits").isPositive();
    assertThat(rebaseCount).as("commits on an older base").isPositive();
  }

  private int pickRecentVersion() {
    return Math.max(1, versions.size() - 1 - random.nextInt(MAX_BASE_AGE));
  }

  /** The compactor, too, works on a version that later commits have superseded. */
  private void compactTables() {
    Snapshot snapshot = warehouse.getSnapshot(pickRecentVersion());
    long agedVersion = random.nextLong(snapshot.getVersion() + 1);
    history.add("compact version %d, aged %d".formatted(snapshot.getVersion(), agedVersion));
    warehouse
        .createCompactor()
        .compactTables(
            snapshot, snapshot.listTables(snapshot.findDataset("d").orElseThrow()), agedVersion);
    addUnchangedVersions();
  }

  private void addUnchangedVersions() {
    while (versions.size() <= warehouse.getLatestVersion()) {
      addVersion(new ModelCommit(versions.isEmpty() ? Map.of() : versions.getLast()));
    }
  }

  private void addVersion(ModelCommit commit) {
    commits.add(commit);
    versions.add(commit.tables);
  }

  private void runCommit() {
    boolean hasNumericBase = random.nextInt(4) > 0;
    int base = hasNumericBase ? pickRecentVersion() : versions.size() - 1;
    ModelCommit onBase = new ModelCommit(versions.get(base));
    List<DeclaredRead> reads =
        hasNumericBase && random.nextInt(4) == 0 ? declareRead(onBase) : List.of();
    List<Step> steps = new ArrayList<>();
    for (int i = random.nextInt(3); i >= 0; i--) {
      steps.add(generator.generateStep(onBase.tables, base));
      steps.getLast().effect().accept(onBase);
    }
    String description =
        "version %d on base %d: %s %s".formatted(versions.size(), base, steps, reads);
    history.add(description);
    List<ModelCommit> laterCommits = commits.subList(base + 1, commits.size());
    boolean mustConflict =
        !onBase.requirements.stream().allMatch(requirement -> requirement.test(versions.getLast()))
            || laterCommits.stream().anyMatch(later -> later.changesAnyOf(onBase.reads));
    boolean mayConflict =
        mustConflict
            || laterCommits.stream().anyMatch(later -> later.changesAnyOf(onBase.permittedReads));
    try {
      long version =
          warehouse.commit(
              hasNumericBase ? BaseVersion.of(base) : BaseVersion.LATEST,
              reads,
              steps.stream().map(Step::operation).toArray(Operation[]::new));
      assertThat(version).isEqualTo(versions.size());
    } catch (LockstepException e) {
      assertThat(e.getCode()).as("%s failed: %s", description, e).isEqualTo(ErrorCode.CONFLICT);
      assertThat(mayConflict).as("%s had a false conflict: %s", description, e).isTrue();
      history.add("refused: " + e.getMessage());
      conflictCount++;
      return;
    }
    assertThat(mustConflict).as("%s missed a conflict", description).isFalse();
    rebaseCount += laterCommits.isEmpty() ? 0 : 1;
    ModelCommit onLatest = new ModelCommit(versions.getLast());
    steps.forEach(step -> step.effect().accept(onLatest));
    addVersion(onLatest);
  }

  private List<DeclaredRead> declareRead(ModelCommit commit) {
    if (commit.tables.isEmpty()) {
      return List.of();
    }
    String name = Generator.pick(random, List.copyOf(commit.tables.keySet()));
    ModelTable table = commit.useTable(name);
    Condition condition = Condition.generate(random, table);
    commit.reads.add(new ModelCommit.Read(table.identity, condition.isTrue()));
    return List.of(new DeclaredRead.Rows(TableName.parse(name), condition.sql()));
  }

  private void checkVersion(QueryEngine engine, int version) {
    Snapshot snapshot = warehouse.getSnapshot(version);
    assertThat(
            snapshot.listDatasets().stream()
                .flatMap(dataset -> snapshot.listTables(dataset).stream()))
        .map(table -> table.getName().toString())
        .containsExactlyElementsOf(versions.get(version).keySet());
    QueryContext context = QueryContext.of(snapshot, AccessPolicy.ALLOW_ALL);
    for (Map.Entry<String, ModelTable> entry : versions.get(version).entrySet()) {
      ModelTable table = entry.getValue();
      for (Condition condition :
          List.of(
              new Condition("TRUE", _ -> true, _ -> false), Condition.generate(random, table))) {
        String sql = "SELECT * FROM %s WHERE %s".formatted(entry.getKey(), condition.sql());
        assertThat(engine.execute(context, sql, List.of()).readAllRows())
            .map(row -> row.stream().map(AwkwardValues::formatValue).toList())
            .as("%s at version %d", sql, version)
            .containsExactlyInAnyOrderElementsOf(table.formatRows(condition.isTrue()));
      }
    }
  }
}
