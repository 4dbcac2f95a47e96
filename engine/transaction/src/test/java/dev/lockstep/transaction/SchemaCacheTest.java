package dev.lockstep.transaction;

import static dev.lockstep.transaction.TestWarehouse.createAppend;
import static dev.lockstep.transaction.TestWarehouse.createRequest;
import static dev.lockstep.transaction.TestWarehouse.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.csv.CsvRows;
import dev.lockstep.input.reader.InputFile;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commits through a node that has cached its tables before another node changes them. */
class SchemaCacheTest extends WarehouseTestBase {
  private TransactionManager node;

  @BeforeEach
  void cacheSchemas() {
    node = warehouse.createManager(warehouse.getResolver(), warehouse.getStore());
    commitThroughNode(
        BaseVersion.LATEST, createAppend(EVENTS, "{'id':2}"), createUpsert(VEHICLES, "{'id':2}"));
  }

  private void commitThroughNode(BaseVersion base, Operation... operations) {
    var _ = node.commit(createRequest(base, List.of(), DatasetRights.ALL, operations));
  }

  @Test
  void loadsThePartitionValueOfAnAddedColumn(@TempDir Path directory) throws IOException {
    warehouse.execute("ALTER TABLE fleet.events ADD COLUMN region VARCHAR");
    InputFile file =
        new InputFile(Files.writeString(directory.resolve("a.csv"), "id\n5\n"), "region=eu/a.csv");

    commitThroughNode(
        BaseVersion.LATEST,
        new Operation.Append(
            TableName.parse(EVENTS), RowInput.of(new CsvRows(file, InputOptions.DEFAULT))));

    assertThat(warehouse.query("SELECT region FROM fleet.events WHERE id = 5"))
        .containsExactly("eu");
  }

  @Test
  void comparesWithAnAddedColumnThatIsNamedLikeAKeyword() {
    warehouse.execute("CREATE TABLE fleet.tasks (id BIGINT, due DATE)");
    commitThroughNode(BaseVersion.LATEST, createAppend("fleet.tasks", "{'id':1}"));
    warehouse.execute(
        "ALTER TABLE fleet.tasks ADD COLUMN \"current_date\" DATE",
        "INSERT INTO fleet.tasks VALUES (2, '1960-01-02', '1960-01-01')",
        "INSERT INTO fleet.tasks VALUES (3, '1960-01-02', '1960-01-03')");

    commitThroughNode(
        BaseVersion.LATEST,
        new Operation.Delete(TableName.parse("fleet.tasks"), "due < current_date"));

    assertThat(warehouse.query("SELECT id FROM fleet.tasks ORDER BY id")).containsExactly("1", "2");
  }

  @Test
  void refusesABaseAtWhichTheNameBelongedToAnotherTable() {
    String[] swap = {
      "ALTER TABLE fleet.vehicles RENAME TO swapped",
      "ALTER TABLE fleet.standby RENAME TO vehicles",
      "ALTER TABLE fleet.swapped RENAME TO standby"
    };
    warehouse.execute("CREATE TABLE fleet.standby (id BIGINT PRIMARY KEY)");
    BaseVersion base = BaseVersion.of(warehouse.execute(swap));
    warehouse.execute(swap);

    warehouse.assertRefused(
        ErrorCode.CONFLICT, () -> commitThroughNode(base, createUpsert(VEHICLES, "{'id':1}")));
  }

  @Test
  void refusesAChangedReadOfANameWhoseCachedTableIsWrittenUnderAnotherName() {
    BaseVersion base = replaceEvents();
    warehouse.execute("INSERT INTO fleet.events VALUES (7, 1)");

    warehouse.assertRefused(ErrorCode.CONFLICT, () -> readEventsAndAppendToArchive(base));
  }

  @Test
  void acceptsAnUnchangedReadOfANameWhoseCachedTableIsWrittenUnderAnotherName() {
    BaseVersion base = replaceEvents();
    warehouse.execute("INSERT INTO fleet.archive VALUES (7, 1)");

    readEventsAndAppendToArchive(base);

    assertThat(warehouse.query("SELECT id FROM fleet.archive WHERE id IN (7, 8) ORDER BY id"))
        .containsExactly("7", "8");
  }

  private BaseVersion replaceEvents() {
    return BaseVersion.of(
        warehouse.execute(
            "ALTER TABLE fleet.events RENAME TO archive",
            "CREATE TABLE fleet.events (id BIGINT, distance INT)"));
  }

  private void readEventsAndAppendToArchive(BaseVersion base) {
    List<DeclaredRead> reads = List.of(new DeclaredRead.Rows(TableName.parse(EVENTS), "id = 7"));
    Operation append = createAppend("fleet.archive", "{'id':8}");
    var _ = node.commit(createRequest(base, reads, DatasetRights.ALL, append));
  }
}
