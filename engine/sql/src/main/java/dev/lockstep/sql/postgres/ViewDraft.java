package dev.lockstep.sql.postgres;

import static java.util.Objects.requireNonNull;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects a {@link ViewTemplate.Body} while CREATE VIEW is translated for one time zone. */
public final class ViewDraft {
  /** Zones with clock changes, for which a translation has its most general form. */
  private static final List<String> PROBE_ZONES = List.of("Antarctica/Troll", "Pacific/Chatham");

  private final ZoneId zone;
  private final List<ViewTemplate.Source> sources = new ArrayList<>();
  private ViewTemplate.@Nullable Body body;

  private ViewDraft(ZoneId zone) {
    this.zone = zone;
  }

  /**
   * Returns the template of a new view, or empty if its stored SQL is right for every reader.
   *
   * @param translator translates the CREATE VIEW statement with a draft
   */
  static Optional<ViewTemplate> createTemplate(ZoneId sessionZone, Consumer<ViewDraft> translator) {
    ViewDraft draft = new ViewDraft(sessionZone);
    translator.accept(draft);
    ViewTemplate.Body body = requireNonNull(draft.body);
    List<String> variants =
        PROBE_ZONES.stream().map(name -> translateForAnyZone(name, translator)).distinct().toList();
    String anyZoneSql = variants.size() == 1 ? variants.getFirst() : "";
    if (anyZoneSql.isEmpty() || anyZoneSql.contains(ViewExpander.ZONE_PLACEHOLDER)) {
      return Optional.of(
          new ViewTemplate(body, anyZoneSql, TimeZones.getName(sessionZone.normalized()), true));
    }
    // A source can later be replaced with a view that needs a template.
    return body.keyIndexes().isEmpty() && body.sources().isEmpty()
        ? Optional.empty()
        : Optional.of(new ViewTemplate(body, "", "", true));
  }

  /** Returns "" if the query is refused in the zone {@code zoneName}. */
  private static String translateForAnyZone(String zoneName, Consumer<ViewDraft> translator) {
    ViewDraft draft = new ViewDraft(TimeZones.findSessionZone(zoneName).orElseThrow());
    try {
      translator.accept(draft);
    } catch (DialectException _) {
      return "";
    }
    return requireNonNull(draft.body)
        .sql()
        .replace(Expression.ofString(zoneName).getSql(), ViewExpander.ZONE_PLACEHOLDER);
  }

  ZoneId getZone() {
    return zone;
  }

  /** Returns the placeholder of {@code source}. */
  String addSource(ViewTemplate.Source source) {
    if (!sources.contains(source)) {
      sources.add(source);
    }
    return ViewExpander.renderPlaceholder(sources.indexOf(source));
  }

  public void setQuery(String sql, List<Integer> keyIndexes, List<Integer> scaledIndexes) {
    body = new ViewTemplate.Body(sql, keyIndexes, scaledIndexes, List.copyOf(sources));
    sources.clear(); // Another pass may follow.
  }
}
