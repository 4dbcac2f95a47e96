package dev.lockstep.sql.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class EngineZoneRulesTest {
  @Test
  void hasTheOffsetsOfDuckDbInEveryZone() throws Exception {
    Path newResource = Path.of("target", EngineZoneRules.RESOURCE_NAME);
    List<String> differentZones = new ArrayList<>();
    try (ZoneRulesGenerator generator = new ZoneRulesGenerator()) {
      for (String name : EngineZoneRules.listNames()) {
        if (!generator.matchesEngine(name, EngineZoneRules.getZone(name).getRules())) {
          differentZones.add(name);
        }
      }
      if (!differentZones.isEmpty()) {
        generator.writeResource(newResource);
      }
    }

    assertThat(differentZones).as("replace the resource with %s", newResource).isEmpty();
    assertThat(EngineZoneRules.listNames()).hasSizeGreaterThan(590);
  }
}
