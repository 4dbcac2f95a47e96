package dev.lockstep.transaction;

import static dev.lockstep.transaction.TestWarehouse.createAppend;
import static dev.lockstep.transaction.TestWarehouse.createOverwrite;
import static dev.lockstep.transaction.TestWarehouse.createRequest;
import static dev.lockstep.transaction.TestWarehouse.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The writer owns {@code own}, may only write {@code inbox}, and has no right on {@code fleet}. */
class DatasetRightsTest extends WarehouseTestBase {
  private static final DatasetRights RIGHTS =
      new DatasetRights(AccessPolicy.ofDatasets("own"::equals), Set.of("own", "inbox")::contains);

  @BeforeEach
  void createDatasets() {
    warehouse.execute(
        "CREATE SCHEMA own",
        "CREATE SCHEMA inbox",
        "CREATE TABLE own.t (id BIGINT PRIMARY KEY, n INT)",
        "CREATE TABLE inbox.t (id BIGINT PRIMARY KEY, n INT)",
        "CREATE VIEW own.v AS FROM fleet.events");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO fleet.events VALUES (1, 1)",
        "DELETE FROM FLEET.events",
        "TRUNCATE own.t, fleet.events",
        "DROP TABLE IF EXISTS fleet.none",
        "DROP SCHEMA fleet CASCADE",
        "CREATE SCHEMA other",
        "ALTER TABLE fleet.events RENAME TO own.events",
        "ALTER TABLE own.t RENAME TO fleet.t",
        "ALTER TABLE inbox.t RENAME TO own.received",
        "INSERT INTO own.t FROM fleet.events",
        "INSERT INTO own.t FROM own.v",
        "INSERT INTO own.t VALUES ((SELECT max(id) FROM fleet.events), 1)",
        "INSERT INTO own.t VALUES (1, 1) ON CONFLICT DO UPDATE SET n = (SELECT count(*) FROM fleet.events)",
        "CREATE TABLE own.copy AS FROM fleet.events",
        "CREATE VIEW own.w AS FROM fleet.events",
        "DELETE FROM own.t WHERE id IN (SELECT id FROM fleet.events)",
        "MERGE INTO own.t USING fleet.events USING (id) WHEN MATCHED THEN DELETE",
        "MERGE INTO inbox.t USING own.t s USING (id) WHEN MATCHED THEN DELETE",
        "UPDATE inbox.t SET n = 1"
      })
  void deniesStatement(String sql) {
    warehouse.assertRefused(
        ErrorCode.PERMISSION_DENIED, () -> commit(List.of(), Operation.Sql.of(sql)));
  }

  @Test
  void deniesOperationsAndDeclaredReadsOnCachedTables() {
    warehouse.commit(BaseVersion.LATEST, createAppend(EVENTS, ""));
    List<DeclaredRead> reads = List.of(new DeclaredRead.Rows(TableName.parse(EVENTS), null));
    Operation restore = new Operation.Restore(List.of(TableName.parse(EVENTS)), initialVersion);

    warehouse.assertRefused(
        ErrorCode.PERMISSION_DENIED, () -> commit(List.of(), createAppend(EVENTS, "")));
    warehouse.assertRefused(
        ErrorCode.PERMISSION_DENIED, () -> commit(reads, createUpsert("own.t", "")));
    warehouse.assertRefused(ErrorCode.PERMISSION_DENIED, () -> commit(List.of(), restore));
  }

  @Test
  void allowsWritesWithoutTheRightToRead() {
    commit(
        List.of(),
        Operation.Sql.of("INSERT INTO INBOX.t VALUES (1, 1), (2, 2)"),
        createOverwrite("inbox.t", "id = 1", "{'id':3}"));

    assertThat(readTable("inbox.t")).containsExactly("2|2", "3|null");
  }

  private void commit(List<DeclaredRead> reads, Operation... operations) {
    BaseVersion base = BaseVersion.of(warehouse.getLatestVersion());
    warehouse.getManager().commit(createRequest(base, reads, RIGHTS, operations));
  }
}
