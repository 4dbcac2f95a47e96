package dev.lockstep.sql.postgres;

import com.google.common.base.Joiner;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Derives the resource of {@link EngineZoneRules} from DuckDB's {@code timezone} function. */
final class ZoneRulesGenerator implements AutoCloseable {
  private static final long DAY_SECONDS = 86_400;
  private static final long START = Instant.parse("1840-01-01T00:00:00Z").getEpochSecond();
  private static final long END = Instant.parse("2100-01-01T00:00:00Z").getEpochSecond();

  private final Connection database;

  ZoneRulesGenerator() throws SQLException {
    database = DriverManager.getConnection("jdbc:duckdb:");
  }

  /** Compares at both sides of each transition, and every 100 days, until 2110. */
  boolean matchesEngine(String name, ZoneRules rules) throws SQLException {
    List<Long> seconds = listSeconds(END + 3650 * DAY_SECONDS, 100 * DAY_SECONDS);
    for (ZoneOffsetTransition next = rules.nextTransition(Instant.ofEpochSecond(START));
        next != null && next.toEpochSecond() < END;
        next = rules.nextTransition(next.getInstant())) {
      seconds.addAll(List.of(next.toEpochSecond() - 1, next.toEpochSecond()));
    }
    return queryOffsets(name, seconds)
        .equals(Lists.transform(seconds, second -> rules.getOffset(Instant.ofEpochSecond(second))));
  }

  void writeResource(Path file) throws SQLException, IOException {
    List<String> names = new ArrayList<>();
    try (Statement statement = database.createStatement();
        ResultSet rows = statement.executeQuery("SELECT name FROM pg_timezone_names()")) {
      while (rows.next()) {
        names.add(rows.getString(1));
      }
    }
    names.retainAll(ZoneId.getAvailableZoneIds());
    Collections.sort(names);
    Map<String, List<String>> namesByRules = new LinkedHashMap<>();
    for (String name : names) {
      ZoneRules rules = ZoneId.of(name).getRules();
      String text = formatRules(matchesEngine(name, rules) ? rules : deriveRules(name, rules));
      namesByRules.computeIfAbsent(text, _ -> new ArrayList<>()).add(name);
    }
    Files.write(
        file,
        namesByRules.entrySet().stream()
            .map(entry -> String.join(" ", entry.getValue()) + "|" + entry.getKey())
            .toList());
  }

  private static String formatRules(ZoneRules rules) {
    Joiner parts = Joiner.on(',');
    return String.join(
        "|",
        rules.getOffset(Instant.MIN).getId(),
        rules.getTransitions().stream()
            .map(transition -> parts.join(transition.toEpochSecond(), transition.getOffsetAfter()))
            .collect(Collectors.joining(" ")),
        rules.getTransitionRules().stream()
            .map(
                rule ->
                    parts.join(
                        rule.getMonth(),
                        rule.getDayOfMonthIndicator(),
                        rule.getDayOfWeek(),
                        rule.getLocalTime(),
                        rule.isMidnightEndOfDay(),
                        rule.getTimeDefinition(),
                        rule.getStandardOffset(),
                        rule.getOffsetBefore(),
                        rule.getOffsetAfter()))
            .collect(Collectors.joining(" ")));
  }

  /** A zone that still changes its clocks in the last year continues with the JDK's rules. */
  private ZoneRules deriveRules(String name, ZoneRules jdkRules) throws SQLException {
    List<Long> days = listSeconds(END, DAY_SECONDS);
    List<ZoneOffset> offsets = queryOffsets(name, days);
    List<ZoneOffsetTransition> transitions = new ArrayList<>();
    for (int index = 1; index < days.size(); index++) {
      ZoneOffset before = offsets.get(index - 1);
      if (!before.equals(offsets.get(index))) {
        long second = findTransition(name, days.get(index - 1), before);
        transitions.add(
            ZoneOffsetTransition.of(
                LocalDateTime.ofEpochSecond(second, 0, before), before, offsets.get(index)));
      }
    }
    boolean isRecurring =
        !transitions.isEmpty() && transitions.getLast().toEpochSecond() > END - 365 * DAY_SECONDS;
    return ZoneRules.of(
        offsets.getFirst(),
        offsets.getFirst(),
        List.of(),
        transitions,
        isRecurring ? jdkRules.getTransitionRules() : List.of());
  }

  /** Returns the first second of the day after {@code start} that lacks {@code offset}. */
  private long findTransition(String name, long start, ZoneOffset offset) throws SQLException {
    long second = start;
    for (long step : List.of(300L, 1L)) {
      List<Long> probes =
          LongStream.iterate(second, value -> value + step).limit(301).boxed().toList();
      long equalCount = queryOffsets(name, probes).stream().takeWhile(offset::equals).count();
      second += (equalCount - 1) * step;
    }
    return second + 1;
  }

  private static List<Long> listSeconds(long end, long step) {
    return new ArrayList<>(
        LongStream.iterate(START, second -> second < end, second -> second + step)
            .boxed()
            .toList());
  }

  private List<ZoneOffset> queryOffsets(String name, List<Long> seconds) throws SQLException {
    try (PreparedStatement statement =
        database.prepareStatement(
            "SELECT epoch(timezone(?, to_timestamp(s)))::BIGINT - s FROM unnest(?::BIGINT[]) t(s)")) {
      statement.setString(1, name);
      statement.setString(2, seconds.toString());
      List<ZoneOffset> offsets = new ArrayList<>();
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          offsets.add(ZoneOffset.ofTotalSeconds(rows.getInt(1)));
        }
      }
      return offsets;
    }
  }

  @Override
  public void close() throws SQLException {
    database.close();
  }
}
