package dev.lockstep.maintenance.cleanup;

import static dev.lockstep.maintenance.MaintainedWarehouse.RETENTION;
import static dev.lockstep.maintenance.MaintainedWarehouse.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.maintenance.InterceptingStore.Point;
import dev.lockstep.maintenance.MaintainedWarehouse;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Versions that expire while a verification runs. */
class LongVerificationTest {
  private MaintainedWarehouse warehouse;
  private TableName table;
  private long firstVersion;
  private String dataKey;

  @BeforeEach
  void writeFile(@TempDir Path directory) {
    warehouse = new MaintainedWarehouse(directory);
    table = warehouse.createTable("events", false);
    firstVersion = warehouse.writeRows(table, List.of(createRow(1, 1L, "row")));
    dataKey =
        Iterables.getOnlyElement(warehouse.getTable(table).listEntries(Filter.all()))
            .content()
            .findFile()
            .orElseThrow()
            .location()
            .objectKey();
    warehouse.createTable("other", false);
  }

  @AfterEach
  void stopWarehouse() {
    warehouse.close();
  }

  /** The shifted clock outruns the renewal of leases, as on a node that was frozen. */
  @Test
  void failsIfTheVersionThatItBeganWithHasExpired() {
    warehouse.objects.deleteObjects(List.of(dataKey));
    warehouse.store.runOnce(Point.BEFORE_RANGE_READ, this::expireVersions);

    assertThatThrownBy(warehouse::verify)
        .hasFieldOrPropertyWithValue("code", ErrorCode.VERSION_EXPIRED);
  }

  @Test
  void reportsAnObjectThatATagSharesWithAnExpiringVersion() {
    warehouse.context.retention().createTag("old", firstVersion);
    dropFileAndExpireVersionsDuringVerification();
    warehouse.objects.deleteObjects(List.of(dataKey));

    assertThat(warehouse.verify().problems()).singleElement().asString().contains(dataKey);
  }

  @Test
  void ignoresAnObjectThatCleanupDeletesMeanwhile() {
    dropFileAndExpireVersionsDuringVerification();

    assertThat(warehouse.verify().problems()).isEmpty();
    assertThat(warehouse.listKeys(dataKey)).isEmpty();
  }

  private void dropFileAndExpireVersionsDuringVerification() {
    warehouse.deleteRows(table, "id = 1");
    warehouse.compactFully();
    warehouse.context.retention().createTag("latest", warehouse.getLatest().getVersion());
    warehouse.store.runOnce(Point.BEFORE_RANGE_READ, this::expireVersions);
  }

  private void expireVersions() {
    warehouse.createTable("later", false);
    warehouse.passTime(RETENTION.multipliedBy(3));
  }
}
