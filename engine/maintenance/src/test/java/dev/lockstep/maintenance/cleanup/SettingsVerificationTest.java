package dev.lockstep.maintenance.cleanup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.maintenance.MaintainedWarehouse;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The objects that no version references, but that a catalog restore needs. */
final class SettingsVerificationTest {
  private static final String SETTINGS_KEY = "tags/0000000000000002";

  private MaintainedWarehouse warehouse;

  @BeforeEach
  void createTaggedWarehouse(@TempDir Path directory) {
    warehouse = new MaintainedWarehouse(directory);
    warehouse.context.retention().createTag("audit", 1);
    assertThat(warehouse.listKeys("tags/")).endsWith(SETTINGS_KEY);
    assertThat(warehouse.verify().problems()).isEmpty();
  }

  @AfterEach
  void closeWarehouse() {
    warehouse.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {SETTINGS_KEY, Warehouse.MARKER_KEY})
  void reportsLostObject(String key) {
    warehouse.objects.deleteObjects(List.of(key));

    assertThat(warehouse.verify().problems()).singleElement().asString().contains(key);
  }

  @ParameterizedTest
  @ValueSource(strings = {SETTINGS_KEY, Warehouse.MARKER_KEY})
  void reportsDamagedObject(String key) {
    byte[] content = warehouse.objects.getObject(key).clone();
    content[0] ^= 1;
    warehouse.objects.deleteObjects(List.of(key));
    warehouse.objects.putIfAbsent(key, content);

    assertThat(warehouse.verify().problems()).singleElement().asString().contains(key);
  }

  @Test
  void passesAfterTagChangeReplacesLostBackup() {
    warehouse.objects.deleteObjects(List.of(SETTINGS_KEY));

    warehouse.context.retention().createTag("repair", 1);

    assertThat(warehouse.verify().problems()).isEmpty();
  }
}
