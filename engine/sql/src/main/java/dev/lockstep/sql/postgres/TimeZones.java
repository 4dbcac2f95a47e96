package dev.lockstep.sql.postgres;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Resolves time zones as PostgreSQL does. Java and DuckDB give some names other meanings. */
public final class TimeZones {
  /** The abbreviations whose offset has never changed. Others, such as MSK, are refused. */
  private static final ImmutableMap<String, ZoneId> ZONES_BY_ABBREVIATION =
      parseAbbreviations(
          """
          -10:00 hst, -09:00 akst, -08:00 akdt pst, -07:00 mst pdt, -06:00 cst mdt,
          -05:00 cdt cot est pet, -04:00 ast edt, -03:30 nst, -03:00 adt brt, -02:30 ndt,
          -02:00 brst, +00:00 gmt uct ut utc wet z zulu, +01:00 bst cet met mez wat,
          +02:00 cest eet ist mest mesz sast, +03:00 eat eest idt, +05:00 pkt, +05:45 npt,
          +07:00 ict, +08:00 awst hkt myt pht, +09:00 jst kst, +09:30 acst, +10:00 aest,
          +10:30 acdt, +11:00 aedt, +12:00 nzst, +13:00 nzdt
          """);

  private static final ImmutableMap<String, String> IDS_BY_LOWERCASE_NAME =
      Maps.uniqueIndex(EngineZoneRules.listNames(), Ascii::toLowerCase);
  private static final Pattern POSIX_ZONE =
      Pattern.compile("(?:[a-z]{3,}|<[-+:\\w]+>)?([+-]?)(0?\\d|1[0-7])(?::([0-5]\\d))?");
  private static final Pattern FINAL_OFFSET =
      Pattern.compile("\\d:\\d\\d(?::\\d\\d(?:\\.\\d++)?)? ?(?:Z|[+-]\\d\\d(?::?\\d\\d)?)$");

  private TimeZones() {}

  /**
   * Returns whether the value of {@code text} as a {@code type} may depend on the session's zone.
   */
  public static boolean needsSessionZone(String text, SqlType type) {
    return type.equals(SqlType.TIMESTAMPTZ)
        ? !FINAL_OFFSET.matcher(text).find()
        : type.getElementType().equals(SqlType.TIMESTAMPTZ);
  }

  /** Resolves the zone in a timestamp or in AT TIME ZONE, where CET has no daylight saving time. */
  public static Optional<ZoneId> findZone(String name) {
    return Optional.ofNullable(ZONES_BY_ABBREVIATION.get(Ascii.toLowerCase(name)))
        .or(() -> findSessionZone(name));
  }

  /** Resolves an IANA name, or a POSIX offset such as UTC+2, which is west of Greenwich. */
  public static Optional<ZoneId> findSessionZone(String name) {
    String lowercaseName = Ascii.toLowerCase(name);
    String id = IDS_BY_LOWERCASE_NAME.get(lowercaseName);
    if (id != null) {
      return Optional.of(EngineZoneRules.getZone(id));
    }
    // Java omits these IANA names.
    if (List.of("est", "hst", "mst").contains(lowercaseName)) {
      return Optional.ofNullable(ZONES_BY_ABBREVIATION.get(lowercaseName));
    }
    Matcher posix = POSIX_ZONE.matcher(lowercaseName);
    if (!posix.matches()) {
      return Optional.empty();
    }
    int sign = "-".equals(posix.group(1)) ? 1 : -1;
    return Optional.of(
        ZoneOffset.ofHoursMinutes(
            sign * Integer.parseInt(Objects.requireNonNull(posix.group(2))),
            sign * Integer.parseInt(Objects.requireNonNullElse(posix.group(3), "0"))));
  }

  /** Returns the IANA name or the offset of a zone that this class has resolved. */
  public static String getName(ZoneId zone) {
    return EngineZoneRules.getName(zone.getId());
  }

  private static ImmutableMap<String, ZoneId> parseAbbreviations(String table) {
    ImmutableMap.Builder<String, ZoneId> zones = ImmutableMap.builder();
    for (String entry : Splitter.on(',').trimResults().split(table)) {
      List<String> fields = Splitter.on(' ').splitToList(entry);
      fields.stream().skip(1).forEach(name -> zones.put(name, ZoneOffset.of(fields.getFirst())));
    }
    return zones.buildOrThrow();
  }
}
