package dev.lockstep.query.bind;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps the analyses of each shape of statement. A key has the templates, the columns of the
 * tables, the signatures of the views and what the rewrites read of the values, so no entry is ever
 * stale. Thread-safe.
 */
final class AnalysisCache {
  /** A longer statement holds data, such as long lists, and rarely repeats. */
  static final int MAX_STATEMENT_LENGTH = 100_000;

  static final int MAX_EXPANDED_LENGTH = 2 * MAX_STATEMENT_LENGTH;

  private static final long MAX_CACHED_CHARACTERS = 8 << 20;

  /** Stands for the objects of an entry, and the templates and columns that its key retains. */
  private static final int MIN_WEIGHT = 2_000;

  /** The analyses of one key differ in their {@link OpenValues.Conditions}. */
  private static final int MAX_VARIANT_COUNT = 8;

  private record Key(List<Object> shape, List<String> values) {}

  private final Cache<Key, List<AnalyzedStatement>> variantsByKey =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHED_CHARACTERS)
          .weigher(AnalysisCache::weighEntry)
          .build();

  private static int weighEntry(Key key, List<AnalyzedStatement> variants) {
    return key.values.stream().mapToInt(String::length).sum()
        + variants.stream().mapToInt(variant -> MIN_WEIGHT + variant.sql().length()).sum();
  }

  static boolean canCache(ResolvedStatement statement, OpenValues values) {
    return !statement.readsCatalog()
        && statement.getRoot().parsed.sql().length() <= MAX_STATEMENT_LENGTH
        && statement.expansion.getLength() + values.getLength() <= MAX_EXPANDED_LENGTH;
  }

  /** Calls {@code analyzer} unless an earlier analysis is valid for {@code values}. */
  AnalyzedStatement getAnalysis(
      ResolvedStatement statement, OpenValues values, Supplier<AnalyzedStatement> analyzer) {
    if (!canCache(statement, values)) {
      return analyzer.get();
    }
    Key key = new Key(statement.shapeKey, values.key);
    for (AnalyzedStatement variant :
        Objects.requireNonNullElse(variantsByKey.getIfPresent(key), List.<AnalyzedStatement>of())) {
      if (variant.accepts(values)) {
        return variant;
      }
    }
    AnalyzedStatement analysis = analyzer.get();
    if (analysis.conditions() != null) {
      variantsByKey.asMap().merge(key, List.of(analysis), AnalysisCache::addVariant);
    }
    return analysis;
  }

  private static List<AnalyzedStatement> addVariant(
      List<AnalyzedStatement> earlier, List<AnalyzedStatement> added) {
    return Stream.concat(added.stream(), earlier.stream()).limit(MAX_VARIANT_COUNT).toList();
  }
}
