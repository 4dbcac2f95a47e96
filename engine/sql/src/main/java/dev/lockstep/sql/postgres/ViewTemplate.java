package dev.lockstep.sql.postgres;

import java.time.ZoneId;
import java.util.List;

/**
 * The query of a view as PostgreSQL sessions read it: in their own time zone, and with all digits
 * of its {@link Numerics}. It is stored as JSON, so the component names must not change.
 *
 * @param query the query for {@code creationZone}
 * @param anyZoneSql the SQL of that query with a placeholder for the zone; empty if it has no such
 *     form, or does not depend on the zone
 * @param creationZone empty if the query does not depend on the zone
 * @param isStoredInUtc false if the view's own SQL has {@code creationZone}, as in release 0.3.0
 */
public record ViewTemplate(
    Body query, String anyZoneSql, String creationZone, boolean isStoredInUtc) {
  static final ZoneId STORED_ZONE = TimeZones.findSessionZone("UTC").orElseThrow();

  /** The alias of a template in a statement, by which the engine recognizes it as a view. */
  public static final String EXPANSION_ALIAS = "lockstep_view";

  /**
   * A query whose columns are followed by one scale for each of {@code scaledIndexes}.
   *
   * @param sql has a placeholder for each of {@code sources}
   * @param keyIndexes the columns that hold numeric keys
   */
  public record Body(
      String sql, List<Integer> keyIndexes, List<Integer> scaledIndexes, List<Source> sources) {}

  /** A view, and the columns and scales that its reader expects, as in {@link Body}. */
  public record Source(
      List<String> path,
      List<String> columnNames,
      List<Integer> keyIndexes,
      List<Integer> scaledIndexes) {}
}
