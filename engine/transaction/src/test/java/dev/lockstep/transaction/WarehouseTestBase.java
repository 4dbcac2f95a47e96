package dev.lockstep.transaction;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a warehouse with a keyed and an unkeyed table of three rows each. */
public abstract class WarehouseTestBase {
  protected static final String VEHICLES = "fleet.vehicles";
  protected static final String EVENTS = "fleet.events";

  protected TestWarehouse warehouse;
  protected long initialVersion;
  protected BaseVersion initialBase;

  @BeforeEach
  final void createWarehouse(@TempDir Path directory) {
    warehouse = new TestWarehouse(directory);
    initialVersion =
        warehouse.commit(
            BaseVersion.LATEST,
            Operation.Sql.of("CREATE SCHEMA fleet"),
            Operation.Sql.of(
                "CREATE TABLE fleet.vehicles (id BIGINT PRIMARY KEY, depot VARCHAR, trips INT)"),
            Operation.Sql.of("CREATE TABLE fleet.events (id BIGINT, distance INT)"),
            TestWarehouse.createUpsert(
                VEHICLES,
                "{'id':1,'depot':'North','trips':10}, {'id':3,'depot':'South','trips':30},"
                    + " {'id':9,'trips':90}"),
            TestWarehouse.createAppend(
                EVENTS, "{'id':1,'distance':100}, {'id':1,'distance':100}, {'id':9}"));
    initialBase = BaseVersion.of(initialVersion);
  }

  @AfterEach
  final void closeWarehouse() {
    warehouse.close();
  }

  protected final List<String> readTable(String table) {
    return warehouse.query("SELECT * FROM " + table + " ORDER BY ALL");
  }
}
