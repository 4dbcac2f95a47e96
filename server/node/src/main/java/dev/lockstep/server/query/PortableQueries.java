package dev.lockstep.server.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.query.TableScan;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.proto.ForwardedQuery;
import dev.lockstep.server.proto.ForwardedStatement;
import dev.lockstep.server.proto.PortableQuery;
import dev.lockstep.server.proto.PortableQueryList;
import dev.lockstep.server.proto.PortableQueryRequest;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The common shapes of pages, in a form that can run on any dataset whose tables have the same
 * columns. Thread-safe.
 */
final class PortableQueries {
  private static final int MAX_SHAPE_COUNT = 1024;
  private static final int MAX_QUERY_BYTES = 8 << 10;
  private static final int MAX_QUERIES_PER_RESPONSE = 16;

  /** Bounds how long a node holds the literals of a query. */
  private static final Duration MAX_AGE = Duration.ofHours(12);

  /** Valid SQL has no NUL. */
  private static final String DATASET_PLACEHOLDER = "\0d;";

  /** The tables of a dataset that {@code principal} and others have read on this node. */
  private record LocalDataset(Principal principal, Map<Long, String> namesByFingerprint) {}

  private final ShapeHistory recordedOnce = new ShapeHistory();
  private final ShapeHistory recordedTwice = new ShapeHistory();
  private final Set<Long> knownShapes = Collections.newSetFromMap(createBoundedMap());
  private final Map<Long, PortableQuery> commonQueries = createBoundedMap();
  private final Map<String, LocalDataset> datasets = createBoundedMap();

  private static <K, V> Map<K, V> createBoundedMap() {
    return Caffeine.newBuilder()
        .maximumSize(MAX_SHAPE_COUNT)
        .expireAfterWrite(MAX_AGE)
        .executor(Runnable::run)
        .<K, V>build()
        .asMap();
  }

  /** Records a successful page. Its shape is common from its second occurrence. */
  void recordQuery(
      long textShape, Principal principal, QueryRequest request, List<TableScan> scans) {
    if (recordedTwice.findLatency(textShape).isPresent()
        || scans.isEmpty()
        || request.getSqlLength() > MAX_QUERY_BYTES) {
      return;
    }
    boolean isCommon = recordedOnce.findLatency(textShape).isPresent();
    (isCommon ? recordedTwice : recordedOnce).recordLatency(textShape, Duration.ZERO);
    Map<String, Long> fingerprintsByName = new LinkedHashMap<>();
    for (TableScan scan : scans) {
      String columns =
          Lists.transform(
                  scan.table().getSchema().columns(), column -> column.name() + " " + column.type())
              .toString();
      long fingerprint = Hashing.farmHashFingerprint64().hashString(columns, UTF_8).asLong();
      fingerprintsByName.put(Ascii.toLowerCase(scan.name().name()), fingerprint);
      datasets
          .computeIfAbsent(
              Ascii.toLowerCase(scan.name().dataset()),
              _ -> new LocalDataset(principal, createBoundedMap()))
          .namesByFingerprint
          .put(fingerprint, scan.name().name());
    }
    List<String> tableNames = List.copyOf(fingerprintsByName.keySet());
    PortableQuery.Builder query =
        PortableQuery.newBuilder()
            .addAllSchemaFingerprints(fingerprintsByName.values())
            .addAllStatements(ForwardedQueries.encodeQuery(principal, request).getStatementsList());
    query
        .getStatementsBuilderList()
        .forEach(statement -> statement.setSql(replaceNames(statement.getSql(), tableNames)));
    query.setShape(
        ShapeHistory.computeShape(
                Lists.transform(query.getStatementsList(), ForwardedStatement::getSql))
            + query.getSchemaFingerprintsList().hashCode());
    knownShapes.add(query.getShape());
    if (isCommon) {
      addCommonQuery(query.build());
    }
  }

  private static String replaceNames(String sql, List<String> tableNames) {
    List<Token> tokens = Lexer.tokenize(sql);
    List<Integer> tableIndexes =
        Lists.transform(
            tokens,
            token ->
                token.isIdentifier()
                    ? tableNames.indexOf(Ascii.toLowerCase(token.getUnquotedText()))
                    : -1);
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < tokens.size(); index++) {
      text.append(tokens.get(index).separator());
      if (index + 2 < tokens.size()
          && tokens.get(index + 1).matches(".")
          && tableIndexes.get(index + 2) >= 0) {
        text.append(DATASET_PLACEHOLDER);
      } else {
        int tableIndex = tableIndexes.get(index);
        text.append(tableIndex >= 0 ? getTablePlaceholder(tableIndex) : tokens.get(index).text());
      }
    }
    return text.toString();
  }

  private static String getTablePlaceholder(int tableIndex) {
    return "\0t" + tableIndex + ";";
  }

  void addCommonQuery(PortableQuery query) {
    if (query.getSerializedSize() <= MAX_QUERY_BYTES) {
      commonQueries.putIfAbsent(query.getShape(), query);
    }
  }

  PortableQueryRequest createRequest(Set<String> datasetNames) {
    return PortableQueryRequest.newBuilder()
        .addAllKnownShapes(knownShapes)
        .addAllSchemaFingerprints(
            Maps.filterKeys(datasets, datasetNames::contains).values().stream()
                .flatMap(dataset -> dataset.namesByFingerprint.keySet().stream())
                .distinct()
                .limit(MAX_SHAPE_COUNT)
                .toList())
        .build();
  }

  PortableQueryList listCommonQueries(PortableQueryRequest request) {
    Set<Long> excludedShapes = Set.copyOf(request.getKnownShapesList());
    Set<Long> fingerprints = Set.copyOf(request.getSchemaFingerprintsList());
    return PortableQueryList.newBuilder()
        .addAllQueries(
            commonQueries.values().stream()
                .filter(
                    query ->
                        !excludedShapes.contains(query.getShape())
                            && fingerprints.containsAll(query.getSchemaFingerprintsList()))
                .limit(MAX_QUERIES_PER_RESPONSE)
                .toList())
        .build();
  }

  /** Returns {@code query} on the tables of one of {@code datasetNames}, and marks it as known. */
  Optional<ForwardedQuery> bindQuery(PortableQuery query, Set<String> datasetNames) {
    knownShapes.add(query.getShape());
    return datasets.entrySet().stream()
        .filter(
            entry ->
                datasetNames.contains(entry.getKey())
                    && entry
                        .getValue()
                        .namesByFingerprint
                        .keySet()
                        .containsAll(query.getSchemaFingerprintsList()))
        .findAny()
        .map(entry -> bindQuery(query, entry.getKey(), entry.getValue()));
  }

  private static ForwardedQuery bindQuery(PortableQuery query, String name, LocalDataset dataset) {
    ForwardedQuery.Builder bound =
        ForwardedQuery.newBuilder()
            .setDefaultDataset(name)
            .setTokenId(dataset.principal.tokenId())
            .setGrants(dataset.principal.grants().toMessage());
    for (ForwardedStatement statement : query.getStatementsList()) {
      String sql = statement.getSql().replace(DATASET_PLACEHOLDER, Identifiers.quote(name));
      for (int index = 0; index < query.getSchemaFingerprintsCount(); index++) {
        String table =
            dataset.namesByFingerprint.getOrDefault(query.getSchemaFingerprints(index), "");
        sql = sql.replace(getTablePlaceholder(index), Identifiers.quote(table));
      }
      bound.addStatements(statement.toBuilder().setSql(sql));
    }
    return bound.build();
  }
}
