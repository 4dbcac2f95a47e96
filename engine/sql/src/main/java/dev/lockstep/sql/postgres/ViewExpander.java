package dev.lockstep.sql.postgres;

import com.google.common.collect.Lists;
import dev.lockstep.sql.postgres.parser.Cursor;
import dev.lockstep.sql.postgres.scope.Relation;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Replaces a view with its {@link ViewTemplate}, if its stored SQL would give another result. */
public final class ViewExpander {
  /** No statement can have a NUL character. */
  static final String ZONE_PLACEHOLDER = "\0zone\0";

  private static final int SECONDS_PER_HOUR = 3_600;

  /** A subquery that substitutes for a view. */
  public record Expansion(String sql, Relation relation) {}

  private final Context context;
  private final Environment environment;
  private final @Nullable ViewDraft draft;
  private final Map<List<String>, Optional<ViewTemplate>> neededTemplates = new HashMap<>();

  ViewExpander(Context context, Environment environment, @Nullable ViewDraft draft) {
    this.context = context;
    this.environment = environment;
    this.draft = draft;
  }

  static String renderPlaceholder(int sourceIndex) {
    return "\0" + sourceIndex + "\0";
  }

  /** Returns whether the table or view {@code path} becomes a subquery. */
  public boolean isExpanded(List<String> path) {
    return draft == null
        ? !context.isInView() && findNeededTemplate(path).isPresent()
        : environment.findStoredName(path).isPresent() && !environment.isTable(path);
  }

  /** Expands the view {@code path}, whose stored SQL has the columns of {@code stored}. */
  public Expansion expandView(List<String> path, Relation stored) {
    Optional<ViewTemplate.Body> withKeys =
        findNeededTemplate(path)
            .map(ViewTemplate::query)
            .filter(body -> !body.keyIndexes().isEmpty());
    List<Expression> columns = new ArrayList<>(stored.columns().get());
    ViewTemplate.Source source =
        new ViewTemplate.Source(
            path,
            columns.stream().map(Expression::getLabel).toList(),
            withKeys.map(ViewTemplate.Body::keyIndexes).orElse(List.of()),
            withKeys
                .filter(_ -> context.getColumnUsage().tracksScales())
                .map(ViewTemplate.Body::scaledIndexes)
                .orElse(List.of()));
    for (int index : source.keyIndexes()) {
      Expression column = columns.get(index);
      columns.set(index, column.withType(getKeyType(column.getType())));
    }
    return new Expansion(
        "(" + (draft == null ? renderSource(source) : draft.addSource(source)) + ")",
        new Relation(stored.name(), () -> columns, source.scaledIndexes()).withTablePath(path));
  }

  private Optional<ViewTemplate> findNeededTemplate(List<String> path) {
    // The first entry ends a cycle, which outdated templates in a cache can form.
    Optional<ViewTemplate> known = neededTemplates.putIfAbsent(path, Optional.empty());
    if (known != null) {
      return known;
    }
    Optional<ViewTemplate> template = environment.findViewTemplate(path).filter(this::isNeeded);
    neededTemplates.put(path, template);
    return template;
  }

  private boolean isNeeded(ViewTemplate template) {
    return !template.query().keyIndexes().isEmpty()
        || (template.isStoredInUtc()
            ? !template.creationZone().isEmpty() && !context.isUtc()
            : hasOtherZone(template))
        || template.query().sources().stream()
            .anyMatch(source -> findNeededTemplate(source.path()).isPresent());
  }

  private boolean hasOtherZone(ViewTemplate template) {
    return !template.creationZone().isEmpty()
        && !template.creationZone().equals(TimeZones.getName(context.getTimeZone().normalized()));
  }

  /** Selects what {@code source} expects by name, since the view may have been replaced since. */
  private String renderSource(ViewTemplate.Source source) {
    List<String> path = source.path();
    Optional<ViewTemplate> template = findNeededTemplate(path);
    ViewTemplate.Body body =
        template
            .map(ViewTemplate::query)
            .orElse(
                new ViewTemplate.Body(
                    "SELECT * FROM " + Cursor.quotePath(path), List.of(), List.of(), List.of()));
    List<Column> columns = environment.describeRelation(path);
    List<String> names = Lists.transform(columns, Column::name);
    List<String> aliases =
        IntStream.range(0, names.size() + body.scaledIndexes().size())
            .mapToObj(index -> "column_" + index)
            .toList();
    List<String> items = new ArrayList<>();
    for (String name : source.columnNames()) {
      int index = names.indexOf(name);
      boolean expectsKey = source.keyIndexes().contains(items.size());
      boolean isKey = body.keyIndexes().contains(index);
      checkColumn(index >= 0 && (isKey || !expectsKey), path, name);
      items.add(
          isKey && !expectsKey
              ? decodeKey(aliases.get(index), columns.get(index).type())
              : aliases.get(index));
    }
    for (int expectedIndex : source.scaledIndexes()) {
      String name = source.columnNames().get(expectedIndex);
      int scaleIndex = body.scaledIndexes().indexOf(names.indexOf(name));
      checkColumn(scaleIndex >= 0, path, name);
      items.add(aliases.get(names.size() + scaleIndex));
    }
    return "SELECT %s FROM (%s) AS %s%s"
        .formatted(
            String.join(", ", items),
            template.map(needed -> renderTemplate(path, needed)).orElse(body.sql()),
            ViewTemplate.EXPANSION_ALIAS,
            Cursor.quoteNames(aliases));
  }

  private String decodeKey(String column, SqlType storedType) {
    return context.cast(Expression.of(column, getKeyType(storedType)), storedType).getSql();
  }

  private static SqlType getKeyType(SqlType storedType) {
    return storedType.kind() == SqlType.Kind.ARRAY
        ? SqlType.UNSCALED_NUMERIC.toArrayType()
        : SqlType.UNSCALED_NUMERIC;
  }

  private static void checkColumn(boolean isUnchanged, List<String> path, String column) {
    if (!isUnchanged) {
      throw new DialectException(
          "0A000",
          "column %s of the view %s has changed; create the views that read it again"
              .formatted(column, String.join(".", path)));
    }
  }

  private String renderTemplate(List<String> path, ViewTemplate template) {
    String sql =
        hasOtherZone(template)
            ? template.anyZoneSql().replace(ZONE_PLACEHOLDER, renderZone(path, template))
            : template.query().sql();
    neededTemplates.put(path, Optional.empty());
    List<ViewTemplate.Source> sources = template.query().sources();
    for (int index = 0; index < sources.size(); index++) {
      sql = sql.replace(renderPlaceholder(index), renderSource(sources.get(index)));
      context.chargeText(Expression.of(sql, SqlType.OPAQUE));
    }
    neededTemplates.put(path, Optional.of(template));
    return sql;
  }

  private String renderZone(List<String> path, ViewTemplate template) {
    ZoneId zone = context.getTimeZone();
    if (template.anyZoneSql().isEmpty()
        || (zone instanceof ZoneOffset offset
            && offset.getTotalSeconds() % SECONDS_PER_HOUR != 0)) {
      throw DialectException.createUnsupported(
          "reading the view %s with TimeZone=%s"
              .formatted(String.join(".", path), TimeZones.getName(zone)),
          "use the TimeZone of its creation, or write AT TIME ZONE in the view");
    }
    // DuckDB takes only names, and those of offsets count westwards.
    return Expression.ofString(
            zone instanceof ZoneOffset offset
                ? "Etc/GMT%+d".formatted(-offset.getTotalSeconds() / SECONDS_PER_HOUR)
                : TimeZones.getName(zone))
        .getSql();
  }
}
