package dev.lockstep.sql.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.DayOfWeek;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * DuckDB's time zone rules for {@code java.time}. A session reads and prints in Java and computes
 * in DuckDB, and the JDK has another release of the zone database. {@code EngineZoneRulesTest}
 * generates the resource, and compares it with DuckDB.
 */
final class EngineZoneRules extends ZoneRulesProvider {
  static final String RESOURCE_NAME = "zone-rules.txt";

  /** The plain names belong to the JDK's provider. */
  private static final String ID_PREFIX = "engine/";

  private static final Splitter ITEMS = Splitter.on(' ').omitEmptyStrings();
  private static final Splitter PARTS = Splitter.on(',');
  private static final ImmutableMap<String, List<String>> FIELDS_BY_NAME = readFields();

  private static final Map<String, ZoneId> ZONES_BY_NAME = new ConcurrentHashMap<>();

  static {
    ZoneRulesProvider.registerProvider(new EngineZoneRules());
  }

  private EngineZoneRules() {}

  static Set<String> listNames() {
    return FIELDS_BY_NAME.keySet();
  }

  /** Returns the zone for an element of {@link #listNames}. */
  static ZoneId getZone(String name) {
    return ZONES_BY_NAME.computeIfAbsent(name, _ -> ZoneId.of(ID_PREFIX + name));
  }

  static String getName(String zoneId) {
    return zoneId.startsWith(ID_PREFIX) ? zoneId.substring(ID_PREFIX.length()) : zoneId;
  }

  @Override
  protected Set<String> provideZoneIds() {
    return listNames().stream().map(ID_PREFIX::concat).collect(Collectors.toSet());
  }

  @Override
  protected ZoneRules provideRules(String zoneId, boolean forCaching) {
    return parseRules(Objects.requireNonNull(FIELDS_BY_NAME.get(getName(zoneId))));
  }

  @Override
  protected NavigableMap<String, ZoneRules> provideVersions(String zoneId) {
    return ImmutableSortedMap.of(RESOURCE_NAME, provideRules(zoneId, false));
  }

  /** A line has four fields: names, the first offset, transitions and recurring rules. */
  private static ImmutableMap<String, List<String>> readFields() {
    try {
      ImmutableMap.Builder<String, List<String>> fieldsByName = ImmutableMap.builder();
      for (String line :
          Resources.readLines(Resources.getResource(EngineZoneRules.class, RESOURCE_NAME), UTF_8)) {
        List<String> fields = Splitter.on('|').splitToList(line);
        ITEMS.split(fields.getFirst()).forEach(name -> fieldsByName.put(name, fields));
      }
      return fieldsByName.buildOrThrow();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ZoneRules parseRules(List<String> fields) {
    ZoneOffset firstOffset = ZoneOffset.of(fields.get(1));
    List<ZoneOffsetTransition> transitions = new ArrayList<>();
    for (String item : ITEMS.split(fields.get(2))) {
      List<String> parts = PARTS.splitToList(item);
      ZoneOffset before =
          transitions.isEmpty() ? firstOffset : transitions.getLast().getOffsetAfter();
      transitions.add(
          ZoneOffsetTransition.of(
              LocalDateTime.ofEpochSecond(Long.parseLong(parts.getFirst()), 0, before),
              before,
              ZoneOffset.of(parts.getLast())));
    }
    return ZoneRules.of(
        firstOffset,
        firstOffset,
        List.of(),
        transitions,
        ITEMS.splitToStream(fields.get(3)).map(EngineZoneRules::parseRecurringRule).toList());
  }

  private static ZoneOffsetTransitionRule parseRecurringRule(String item) {
    List<String> parts = PARTS.splitToList(item);
    return ZoneOffsetTransitionRule.of(
        Month.valueOf(parts.get(0)),
        Integer.parseInt(parts.get(1)),
        DayOfWeek.valueOf(parts.get(2)),
        LocalTime.parse(parts.get(3)),
        Boolean.parseBoolean(parts.get(4)),
        ZoneOffsetTransitionRule.TimeDefinition.valueOf(parts.get(5)),
        ZoneOffset.of(parts.get(6)),
        ZoneOffset.of(parts.get(7)),
        ZoneOffset.of(parts.get(8)));
  }
}
