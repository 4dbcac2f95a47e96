package dev.lockstep.postgres.session;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.format.change.DefinitionRead;
import dev.lockstep.format.root.Definition;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.postgres.catalog.CatalogQuery;
import dev.lockstep.postgres.catalog.CatalogScope;
import dev.lockstep.postgres.dialect.Dialect;
import dev.lockstep.query.bind.RelationResolver;
import dev.lockstep.server.auth.Grants;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A node's recent results of catalog queries with a {@link CatalogScope}. A key has the digests of
 * all definitions in that scope, so DDL needs no invalidation. Thread-safe.
 */
public final class CatalogCache {
  private static final long MAX_BYTES = 16 << 20;

  /** Everything that determines a result. */
  record Key(
      String sql,
      List<String> parameters,
      ZoneId zone,
      List<String> searchPath,
      Grants grants,
      List<DefinitionRead> definitions) {}

  /** {@code absentNames} are those in the search path under which the translator found nothing. */
  private record Entry(RowRecorder.Recording recording, List<TableName> absentNames) {}

  private final Cache<Key, Entry> entries =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .recordStats()
          .maximumWeight(MAX_BYTES)
          .weigher(
              (Key key, Entry entry) ->
                  2 * key.toString().length() + Math.toIntExact(entry.recording().byteCount()))
          .build();

  /**
   * Returns empty unless a scope bounds what {@code query} reads from the system relations. The
   * observer of {@code snapshot} then has seen that scope.
   */
  static Optional<Key> findKey(CatalogQuery query, Dialect.Statement statement, Snapshot snapshot) {
    Grants grants = statement.principal().grants();
    // Policies decide which tables a tenant sees, and other tables decide the columns of a view.
    return CatalogScope.findSearches(query, statement.parameters())
        .filter(searches -> !grants.hasClaims() && !findsView(searches, snapshot))
        .map(
            searches ->
                new Key(
                    statement.sql(),
                    statement.parameters().stream()
                        .map(value -> value.getType() + " " + value.getSql())
                        .toList(),
                    statement.zone(),
                    statement.searchPath(),
                    grants,
                    searches.stream().map(search -> DefinitionRead.of(search, snapshot)).toList()));
  }

  private static boolean findsView(List<Definition.RelationSearch> searches, Snapshot snapshot) {
    return searches.stream()
        .flatMap(search -> snapshot.searchRelations(search).values().stream())
        .anyMatch(relation -> RelationResolver.findView(relation).isPresent());
  }

  public long getHitCount() {
    return entries.stats().hitCount();
  }

  Optional<Rows> findRows(Key key, Snapshot snapshot) {
    return Optional.ofNullable(entries.getIfPresent(key))
        .filter(entry -> areAbsent(entry.absentNames(), snapshot))
        .map(entry -> entry.recording().openRows());
  }

  /**
   * Returns {@code rows}, and caches them once all have been read.
   *
   * @param lookups the definitions that the query has read besides those of {@code key}
   */
  Rows recordRows(Key key, Rows rows, Set<Definition> lookups, Snapshot snapshot) {
    List<TableName> names =
        lookups.stream()
            .flatMap(
                lookup ->
                    lookup instanceof Definition.RelationName(TableName name)
                        ? Stream.of(name)
                        : Stream.empty())
            .toList();
    return names.size() == lookups.size() && areAbsent(names, snapshot)
        ? new RowRecorder(rows, recording -> entries.put(key, new Entry(recording, names)))
            .getRows()
        : rows;
  }

  private static boolean areAbsent(List<TableName> names, Snapshot snapshot) {
    return names.stream().allMatch(name -> snapshot.findRelation(name).isEmpty());
  }
}
