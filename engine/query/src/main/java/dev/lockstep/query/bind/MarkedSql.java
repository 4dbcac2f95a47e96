package dev.lockstep.query.bind;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.duckdb.ErrorTranslator;
import java.util.Optional;
import java.util.UUID;

/**
 * SQL with markers for what differs between the executions of an analyzed statement. A marker is an
 * identifier, except that comments enclose a view. So the text can be parsed, which drops those.
 */
final class MarkedSql {
  /** Stands for a source that DuckDB never binds. */
  static final String NO_RELATION = "(SELECT NULL)";

  /** Random, so that no string of a statement contains it. */
  private static final String PREFIX =
      ErrorTranslator.INTERNAL_PREFIX + UUID.randomUUID().toString().replace("-", "") + "_";

  private static final String COMMENT_START = "/*";
  private static final String COMMENT_END = "*/";
  private static final char VALUE = 'v';
  private static final char TABLE = 't';
  private static final char CATALOG_SOURCE = 'c';
  private static final char ARCHIVED_VIEW = 'a';
  private static final char VIEW_START = 's';
  private static final char VIEW_END = 'e';

  /** The SQL for the markers, by their indexes. */
  @FunctionalInterface
  interface Substitutes {
    String renderTable(int tableIndex);

    /** Returns the literal of one of the {@link OpenValues}. */
    default String renderValue(int valueIndex) {
      throw new IllegalStateException("no open value has valueIndex=" + valueIndex);
    }

    /** Renders a system table or an exposed relation. */
    default String renderCatalogSource(int sourceIndex) {
      throw new IllegalStateException("no catalog source has sourceIndex=" + sourceIndex);
    }

    /** Renders a view with an archive, which has no subquery that DuckDB could run. */
    default String renderArchivedView(int queryIndex) {
      throw new IllegalStateException("no view with an archive has queryIndex=" + queryIndex);
    }

    /** Returns empty to keep the subquery of the view. */
    default Optional<String> renderView(int queryIndex) {
      return Optional.empty();
    }
  }

  private MarkedSql() {}

  static String markValue(int valueIndex) {
    return createMarker(VALUE, valueIndex);
  }

  static String markTable(int tableIndex) {
    return createMarker(TABLE, tableIndex);
  }

  static String markCatalogSource(int sourceIndex) {
    return createMarker(CATALOG_SOURCE, sourceIndex);
  }

  static String markArchivedView(int queryIndex) {
    return createMarker(ARCHIVED_VIEW, queryIndex);
  }

  static String markView(int queryIndex, String subquery) {
    return createComment(VIEW_START, queryIndex) + subquery + createComment(VIEW_END, queryIndex);
  }

  private static String createComment(char kind, int index) {
    return COMMENT_START + createMarker(kind, index) + COMMENT_END;
  }

  private static String createMarker(char kind, int index) {
    return PREFIX + kind + index + "_";
  }

  /** Replaces each marker of {@code sql}. It does not look for markers in the substitutes. */
  static String render(String sql, Substitutes substitutes) {
    StringBuilder result = new StringBuilder();
    int position = 0;
    for (int start = sql.indexOf(PREFIX); start >= 0; start = sql.indexOf(PREFIX, position)) {
      int kindOffset = start + PREFIX.length();
      char kind = sql.charAt(kindOffset);
      int end = sql.indexOf('_', kindOffset);
      int index = Integer.parseInt(sql, kindOffset + 1, end, 10);
      boolean isComment = kind == VIEW_START || kind == VIEW_END;
      result.append(sql, position, start - (isComment ? COMMENT_START.length() : 0));
      position = end + 1 + (isComment ? COMMENT_END.length() : 0);
      switch (kind) {
        case VALUE -> result.append(substitutes.renderValue(index));
        case TABLE -> result.append(substitutes.renderTable(index));
        case CATALOG_SOURCE -> result.append(substitutes.renderCatalogSource(index));
        case ARCHIVED_VIEW -> result.append(substitutes.renderArchivedView(index));
        case VIEW_START -> {
          Optional<String> computed = substitutes.renderView(index);
          if (computed.isPresent()) {
            result.append(computed.get());
            position = sql.indexOf(createComment(VIEW_END, index), position);
          }
        }
        default -> checkState(kind == VIEW_END, "unknown marker kind=%s", kind);
      }
    }
    return result.append(sql, position, sql.length()).toString();
  }
}
