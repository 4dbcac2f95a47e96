package dev.lockstep.transaction.branch;

import static dev.lockstep.transaction.TestWarehouse.createAppend;
import static dev.lockstep.transaction.TestWarehouse.createDelete;
import static dev.lockstep.transaction.TestWarehouse.createOverwrite;
import static dev.lockstep.transaction.TestWarehouse.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.lockstep.commit.KeyState;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.branch.Branch;
import dev.lockstep.format.branch.BranchCheck;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.Cancellation;
import dev.lockstep.transaction.BaseVersion;
import dev.lockstep.transaction.CommitRequest;
import dev.lockstep.transaction.CommitResult;
import dev.lockstep.transaction.Operation;
import dev.lockstep.transaction.TestWarehouse;
import dev.lockstep.transaction.Transaction;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.assertj.core.api.AbstractStringAssert;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BranchTest {
  private static final String EVENTS = "FROM d.events ORDER BY ALL";
  private static final String CORRECTION = "UPDATE d.events SET v = 2 * v WHERE day = 1";

  private TestWarehouse warehouse;

  @BeforeEach
  void createTables(@TempDir Path directory) {
    warehouse = new TestWarehouse(directory);
    warehouse.execute(
        "CREATE SCHEMA d",
        "CREATE TABLE d.events (day INTEGER, v BIGINT)",
        "CREATE TABLE d.cars (id INTEGER PRIMARY KEY, depot VARCHAR)",
        "INSERT INTO d.events VALUES (1, 10), (1, 20), (2, 30)",
        "INSERT INTO d.cars VALUES (1, 'north'), (2, 'south')");
    warehouse.execute("CREATE BRANCH fix");
  }

  @AfterEach
  void closeWarehouse() {
    warehouse.close();
  }

  private void checkBranches() {
    warehouse.getManager().getBranchMonitor().runStep(Instant.now());
  }

  private List<BranchStatus> listStatuses() {
    return warehouse
        .getManager()
        .getBranchMonitor()
        .listStatuses(getLatest(), AccessPolicy.ALLOW_ALL, new Cancellation());
  }

  private Snapshot getLatest() {
    return warehouse.getSnapshot(warehouse.getLatestVersion());
  }

  private void compactTable(String name) {
    warehouse.compactUntilIdle(warehouse.createCompactor(), name, warehouse.getLatestVersion());
  }

  private static CommitRequest createRequest(BaseVersion base, DatasetRights rights, String sql) {
    return TestWarehouse.createRequest(base, List.of(), rights, Operation.Sql.of(sql));
  }

  private AbstractStringAssert<?> assertFails(ErrorCode code, Runnable call) {
    LockstepException error = catchThrowableOfType(LockstepException.class, call::run);
    assertThat(error).as("the error").isNotNull();
    assertThat(error.getCode()).as(error.getMessage()).isEqualTo(code);
    return assertThat(error.getMessage());
  }

  @Test
  void showsChangesOnlyOnTheBranchUntilItIsPublished() {
    warehouse.executeOnBranch("fix", CORRECTION);
    warehouse.commitToBranch("FIX", createUpsert("d.cars", "{'id': 1, 'depot': 'west'}"));
    warehouse.execute("INSERT INTO d.events VALUES (3, 40)");

    assertThat(warehouse.queryBranch("fix", EVENTS)).containsExactly("1|20", "1|40", "2|30");
    assertThat(warehouse.query(EVENTS)).containsExactly("1|10", "1|20", "2|30", "3|40");

    assertThat(warehouse.executeAndCount("PUBLISH BRANCH fix")).isZero();

    assertThat(warehouse.query(EVENTS)).containsExactly("1|20", "1|40", "2|30", "3|40");
    assertThat(warehouse.query("FROM d.cars ORDER BY id")).containsExactly("1|west", "2|south");
    assertFails(ErrorCode.VERSION_NOT_FOUND, () -> warehouse.queryBranch("fix", EVENTS));
    assertFails(ErrorCode.VERSION_NOT_FOUND, () -> warehouse.executeOnBranch("fix", CORRECTION));
  }

  @Test
  void publishesTheFilesOfTheBranchWithoutCopying() {
    warehouse.executeOnBranch("fix", CORRECTION);
    Snapshot before = getLatest();
    List<FileEntry> branchEntries =
        Branch.findBranch(before, "fix").orElseThrow().listEntries(before.getReader());

    warehouse.execute("PUBLISH BRANCH fix");

    Table table = getLatest().getTable(TableName.parse("d.events"));
    assertThat(table.listChangesSince(before.getVersion(), 1).orElseThrow().getFirst().entries())
        .map(FileEntry::listFiles)
        .isEqualTo(branchEntries.stream().map(FileEntry::listFiles).toList());
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void keepsNewRowsEvenIfTheyEqualOldOnes(boolean checks, boolean compacts) {
    warehouse.executeOnBranch("fix", CORRECTION);
    for (int index = 0; index < 5; index++) {
      warehouse.commit(
          BaseVersion.LATEST, createAppend("d.events", "{'day': 1, 'v': 10}, {'day': 5, 'v': 1}"));
      if (compacts) {
        compactTable("d.events");
      }
      if (checks && index < 4) {
        checkBranches();
      }
    }
    warehouse.execute("DELETE FROM d.events WHERE day = 5");

    assertFails(ErrorCode.CONFLICT, () -> warehouse.execute("PUBLISH BRANCH fix"))
        .contains("5 rows", "KEEP NEW ROWS");
    assertThat(warehouse.executeAndCount("PUBLISH BRANCH fix KEEP NEW ROWS")).isEqualTo(5);

    assertThat(warehouse.query("SELECT day, v, count(*) FROM d.events GROUP BY ALL ORDER BY ALL"))
        .containsExactly("1|10|5", "1|20|1", "1|40|1", "2|30|1");
  }

  @Test
  void forgetsANewRowThatIsDeletedAfterACheck() {
    warehouse.executeOnBranch("fix", CORRECTION);
    warehouse.execute("INSERT INTO d.events VALUES (1, 7), (1, 8)");
    checkBranches();
    warehouse.execute("DELETE FROM d.events WHERE v = 7");

    assertThat(warehouse.executeAndCount("PUBLISH BRANCH fix KEEP NEW ROWS")).isOne();

    assertThat(warehouse.query(EVENTS)).containsExactly("1|8", "1|20", "1|40", "2|30");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "[%s]"})
  void keepsTheSignOfANewZero(String template) {
    warehouse.execute(
        "CREATE TABLE d.f AS SELECT 1 AS n, %s AS x".formatted(template.formatted("0::DOUBLE")),
        "CREATE BRANCH zeros");
    warehouse.executeOnBranch("zeros", "DELETE FROM d.f WHERE n % 2 = 1");
    warehouse.execute(
        "INSERT INTO d.f SELECT unnest([1, 3]), " + template.formatted("'-0.0'::DOUBLE"),
        "DELETE FROM d.f WHERE n = 3");
    compactTable("d.f");

    warehouse.execute("PUBLISH BRANCH zeros KEEP NEW ROWS");

    assertThat(warehouse.query("SELECT x::VARCHAR FROM d.f"))
        .containsExactly(template.formatted("-0.0"));
  }

  @Test
  void readsNoRowAtPublicationIfTheCheckIsCurrent() {
    warehouse.executeOnBranch("fix", CORRECTION);
    for (int index = 0; index < 16; index++) {
      warehouse.commit(BaseVersion.LATEST, createAppend("d.events", "{'day': 1, 'v': 1}"));
      checkBranches();
    }
    compactTable("d.events");
    long version = warehouse.getLatestVersion();
    checkBranches();

    Snapshot latest = getLatest();
    assertThat(latest.getVersion()).as("the version after an idle step").isEqualTo(version);
    BranchCheck check =
        Branch.findBranch(latest, "fix").orElseThrow().findCheck(latest.getReader()).orElseThrow();
    assertThat(check.countNewRows()).isEqualTo(16);
    assertThat(check.listEntries()).hasSizeLessThanOrEqualTo(4);
    warehouse.execute("PUBLISH BRANCH fix KEEP NEW ROWS");
    assertThat(getLatest().getTable(TableName.parse("d.events")).listEntries(Filter.all()))
        .flatMap(FileEntry::listFiles)
        .containsAll(
            check.listEntries().stream().flatMap(entry -> entry.listFiles().stream()).toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM d.events WHERE v = 10",
        "UPDATE d.cars SET depot = 'east' WHERE id = 1",
        "INSERT INTO d.cars VALUES (3, 'east')",
        "ALTER TABLE d.events DROP COLUMN v",
        "DROP TABLE d.cars"
      })
  void refusesAConflictFinallyAndKeepsTheBranch(String conflictingStatement) {
    warehouse.executeOnBranch("fix", CORRECTION);
    warehouse.commitToBranch(
        "fix", createUpsert("d.cars", "{'id': 1, 'depot': 'a'}, {'id': 3, 'depot': 'b'}"));
    warehouse.execute(conflictingStatement);
    CommitRequest request =
        createRequest(BaseVersion.LATEST, DatasetRights.ALL, "PUBLISH BRANCH fix KEEP NEW ROWS");

    String message =
        assertFails(ErrorCode.CONFLICT, () -> warehouse.getManager().commit(request)).actual();

    assertThat(message).containsAnyOf("d.events", "d.cars").contains("branch 'fix'");
    assertThat(warehouse.getCommitService().getCommitter().findOutcome(request.key()))
        .isEqualTo(new KeyState.Finished(new Outcome.Refused(ErrorCode.CONFLICT, message)));
    assertThat(listStatuses().getFirst().conflict()).isNotNull();
    assertThat(warehouse.queryBranch("fix", EVENTS)).containsExactly("1|20", "1|40", "2|30");
  }

  @Test
  void conflictsOnRowsThatAStatementOnlyRead() {
    warehouse.executeOnBranch(
        "fix", "INSERT INTO d.cars SELECT sum(v), 'total' FROM d.events WHERE day = 2");
    long deletion = warehouse.execute("DELETE FROM d.events WHERE day = 2");
    checkBranches();

    assertFails(ErrorCode.CONFLICT, () -> warehouse.execute("PUBLISH BRANCH fix KEEP NEW ROWS"));

    warehouse.execute("REVERT VERSION " + deletion);
    warehouse.execute("PUBLISH BRANCH fix");
    assertThat(warehouse.query("FROM d.cars WHERE id = 30")).containsExactly("30|total");
  }

  @Test
  void storesTheExactConditionOfARead() {
    warehouse.executeOnBranch("fix", "UPDATE d.events SET v = 0 WHERE v % 20 = 0");
    warehouse.execute("INSERT INTO d.events VALUES (1, 21)", "DELETE FROM d.events WHERE v = 10");

    warehouse.execute("PUBLISH BRANCH fix");

    assertThat(warehouse.query(EVENTS)).containsExactly("1|0", "1|21", "2|30");
  }

  @Test
  void replaysAPublicationAndTellsBranchesApart() {
    CommitRequest write = createRequest(BaseVersion.LATEST, DatasetRights.ALL, CORRECTION);
    long version = warehouse.getManager().commit(write.withBranch("fix")).version();
    assertThat(warehouse.getManager().commit(write.withBranch("fix")))
        .isEqualTo(CommitResult.ofReplay(version));
    assertFails(ErrorCode.IDEMPOTENCY_KEY_REUSED, () -> warehouse.getManager().commit(write));

    CommitRequest publish =
        createRequest(BaseVersion.LATEST, DatasetRights.ALL, "PUBLISH BRANCH fix")
            .withBranch("fix");
    version = warehouse.getManager().commit(publish).version();
    assertThat(warehouse.getManager().commit(publish)).isEqualTo(CommitResult.ofReplay(version));
    assertThat(warehouse.query(EVENTS)).containsExactly("1|20", "1|40", "2|30");
  }

  @Test
  void appliesTheBaseVersionOfAPublicationToTheBranch() {
    long firstAudit = warehouse.getLatestVersion();
    long secondAudit = warehouse.executeOnBranch("fix", CORRECTION);
    warehouse.execute("INSERT INTO d.events VALUES (1, 1)");
    Operation publish = Operation.Sql.of("PUBLISH BRANCH fix KEEP NEW ROWS");

    assertFails(ErrorCode.CONFLICT, () -> warehouse.commit(BaseVersion.of(firstAudit), publish))
        .contains("was changed by version " + secondAudit);
    warehouse.commit(BaseVersion.of(secondAudit), publish);

    assertThat(warehouse.query(EVENTS)).containsExactly("1|1", "1|20", "1|40", "2|30");
  }

  @Test
  void serializesConcurrentCommitsToABranch() {
    try (ExecutorService writers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < 4; index++) {
        int day = 10 + index;
        writers.execute(
            () -> warehouse.executeOnBranch("fix", "UPDATE d.events SET v = v + 1 WHERE day = 2"));
        writers.execute(
            () ->
                warehouse.commitToBranch(
                    "fix",
                    createOverwrite(
                        "d.events", "day = " + day, "{'day': %d, 'v': 1}".formatted(day))));
      }
    }
    assertThat(warehouse.queryBranch("fix", "SELECT sum(v) FROM d.events WHERE day > 1"))
        .containsExactly("38");

    try (Transaction stale = warehouse.beginOnBranch("fix")) {
      stale.apply(Operation.Sql.of(CORRECTION));
      warehouse.commitToBranch("fix", createDelete("d.events", "v = 10"));
      assertFails(ErrorCode.CONFLICT, () -> stale.commit(""));
    }
  }

  @Test
  void backfillsANewColumnAndShowsViews() {
    warehouse.execute(
        "CREATE MATERIALIZED VIEW d.daily AS SELECT day, sum(v) AS total FROM d.events GROUP BY day",
        "DROP BRANCH fix",
        "CREATE BRANCH fix");
    warehouse.executeOnBranch("fix", "ALTER TABLE d.events ADD COLUMN km BIGINT");
    warehouse.executeOnBranch("fix", "CREATE TABLE d.staging AS SELECT 3 AS factor");
    warehouse.executeOnBranch(
        "fix",
        "UPDATE d.events SET km = v, v = v * (FROM d.staging) WHERE km IS NULL",
        "DROP TABLE d.staging");
    warehouse.executeOnBranch("fix", "DELETE FROM d.events WHERE km IS NULL");
    warehouse.execute("INSERT INTO d.events VALUES (2, 1)");

    assertThat(warehouse.queryBranch("fix", "FROM d.daily ORDER BY 1"))
        .containsExactly("1|90", "2|90");
    assertThat(warehouse.query("FROM d.daily ORDER BY 1")).containsExactly("1|30", "2|31");
    warehouse.execute("PUBLISH BRANCH fix KEEP NEW ROWS");

    assertThat(warehouse.query(EVENTS))
        .containsExactly("1|30|10", "1|60|20", "2|1|null", "2|90|30");
    assertThat(warehouse.query("FROM d.daily ORDER BY 1")).containsExactly("1|90", "2|91");
  }

  @Test
  void keepsTheValuesOfAColumnThatWasAddedAfterTheBase() {
    warehouse.commitToBranch("fix", createDelete("d.events", "day = 1"));
    warehouse.execute("INSERT INTO d.events VALUES (1, 1)");
    checkBranches();
    warehouse.execute(
        "ALTER TABLE d.events ADD COLUMN note VARCHAR",
        "INSERT INTO d.events VALUES (1, 2, 'late')");
    checkBranches();

    warehouse.execute("PUBLISH BRANCH fix KEEP NEW ROWS");

    assertThat(warehouse.query(EVENTS)).containsExactly("1|1|null", "1|2|late", "2|30|null");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE d.events",
        "ALTER TABLE d.events RENAME TO other",
        "ALTER TABLE d.events DROP COLUMN v",
        "CREATE OR REPLACE TABLE d.events AS SELECT 1 AS day",
        "CREATE TABLE d.copy CLONE d.events",
        "CREATE POLICY p ON d.events USING (day = lockstep_claim('tenant'))",
        "REVERT VERSION 1"
      })
  void refusesWhatABranchCannotHold(String sql) {
    warehouse
        .assertRefused(ErrorCode.INVALID_REQUEST, () -> warehouse.executeOnBranch("fix", sql))
        .contains("not supported on a branch");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE BRANCH Fix",
        "CREATE BRANCH b EXPIRES IN INTERVAL 25 HOUR",
        "CREATE BRANCH b EXPIRES IN INTERVAL 0 SECOND",
        "CREATE BRANCH b EXPIRES IN INTERVAL 1 MONTH",
        "CREATE BRANCH \"a b\"",
        "PUBLISH BRANCH fix KEEP ROWS"
      })
  void refusesInvalidStatements(String sql) {
    warehouse.assertRefused(ErrorCode.INVALID_SQL, () -> warehouse.execute(sql));
  }

  @Test
  void checksRightsAtCreationAndAgainAtPublication() {
    DatasetRights reader = new DatasetRights(AccessPolicy.ALLOW_ALL, "other"::equals);
    DatasetRights limited = new DatasetRights(AccessPolicy.ofDatasets("d"::equals), "d"::equals);
    warehouse
        .getManager()
        .commit(createRequest(BaseVersion.LATEST, limited, CORRECTION).withBranch("fix"));

    for (CommitRequest request :
        List.of(
            createRequest(BaseVersion.LATEST, limited, "CREATE BRANCH b"),
            createRequest(BaseVersion.LATEST, reader, CORRECTION).withBranch("fix"),
            createRequest(BaseVersion.LATEST, reader, "DROP BRANCH fix"),
            createRequest(BaseVersion.LATEST, reader, "PUBLISH BRANCH fix"))) {
      warehouse.assertRefused(
          ErrorCode.PERMISSION_DENIED, () -> warehouse.getManager().commit(request));
    }
  }

  @Test
  void dropsExpiredBranches() {
    warehouse.execute("CREATE BRANCH short EXPIRES IN INTERVAL 6 HOUR");
    Instant later = Instant.now().plus(Duration.ofHours(7));
    assertFails(
            ErrorCode.VERSION_NOT_FOUND,
            () -> BranchResolver.getBranch(getLatest(), "short", later))
        .contains("expired");

    warehouse.getManager().getBranchMonitor().runStep(later);

    assertThat(Branch.listBranches(getLatest()))
        .map(branch -> branch.id().name())
        .containsExactly("fix");
  }

  @Test
  void limitsTheNumberOfBranches() {
    warehouse.execute(
        IntStream.range(1, Branch.MAX_BRANCH_COUNT)
            .mapToObj(index -> "CREATE BRANCH b" + index)
            .toArray(String[]::new));

    assertFails(ErrorCode.LIMIT_EXCEEDED, () -> warehouse.execute("CREATE BRANCH extra"));
  }

  @Test
  void listsChangesAndNewRows() {
    warehouse.executeOnBranch("fix", CORRECTION);
    warehouse.execute("INSERT INTO d.events VALUES (1, 1)");

    BranchStatus status = listStatuses().getFirst();

    assertThat(status.tables())
        .containsExactly(new BranchStatus.TableChanges(TableName.parse("d.events"), 2, 1, false));
    assertThat(status.newRowCount()).isOne();
    assertThat(status.conflict()).isNull();
  }
}
