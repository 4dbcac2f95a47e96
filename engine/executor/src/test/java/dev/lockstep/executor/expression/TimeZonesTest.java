package dev.lockstep.executor.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Writes the fingerprints of the zones on which this JDK and DuckDB agree to {@code target}. */
final class TimeZonesTest {
  @Test
  void usesOnlyZonesWhoseOffsetsEqualThoseOfDuckDb() throws Exception {
    List<String> fingerprints = new ArrayList<>();
    List<String> differentZones = new ArrayList<>();
    try (ReferenceDatabase database = new ReferenceDatabase()) {
      List<Object> knownNames =
          database.queryValues("name", ValueType.VARCHAR, "FROM pg_timezone_names()");
      for (String name : ZoneId.getAvailableZoneIds()) {
        if (knownNames.contains(name) && hasEqualOffsets(database, name)) {
          fingerprints.add(TimeZones.computeFingerprint(name));
        } else {
          differentZones.add(name);
        }
      }
    }
    Collections.sort(fingerprints);
    Files.write(Path.of("target", "time-zones.txt"), fingerprints);

    assertThat(differentZones).noneMatch(TimeZones::isVerified);
    assertThat(TimeZones.isVerified("UTC")).isTrue();
  }

  private static boolean hasEqualOffsets(ReferenceDatabase database, String name)
      throws SQLException {
    ZoneRules rules = ZoneId.of(name).getRules();
    List<Long> seconds = new ArrayList<>();
    for (long second = TimeZones.START.getEpochSecond();
        second < TimeZones.END.getEpochSecond();
        second += 14 * 86_400) {
      seconds.add(second);
    }
    TimeZones.listTransitions(rules)
        .forEach(
            transition ->
                Collections.addAll(
                    seconds, transition.toEpochSecond() - 1, transition.toEpochSecond()));
    return database
        .queryValues(
            "epoch(timezone('%s', to_timestamp(s)))::BIGINT - s".formatted(name),
            ValueType.BIGINT,
            "FROM unnest('%s'::BIGINT[]) t(s)".formatted(seconds))
        .equals(
            seconds.stream()
                .<Object>map(
                    second ->
                        (long) rules.getOffset(Instant.ofEpochSecond(second)).getTotalSeconds())
                .toList());
  }
}
