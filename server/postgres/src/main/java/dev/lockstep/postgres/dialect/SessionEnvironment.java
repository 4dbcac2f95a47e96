package dev.lockstep.postgres.dialect;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.postgres.type.TextDecoder;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.bind.RelationResolver;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.json.Json;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.sql.postgres.Column;
import dev.lockstep.sql.postgres.Environment;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.IntervalValue;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.ViewTemplate;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The environment of one translation: a session's zone, and the sources of its types. */
record SessionEnvironment(
    QueryEngine engine,
    Dialect.Statement statement,
    Supplier<QueryContext> context,
    Function<List<String>, List<ResultColumn>> relationDescriber,
    Function<List<String>, List<Column>> targetDescriber,
    Function<String, List<ResultColumn>> queryDescriber,
    ToIntFunction<String> oidEvaluator,
    Function<TableName, String> templateFinder,
    MemoryBudget.Lease memory,
    TranslationMonitor monitor)
    implements Environment, AutoCloseable {
  @Override
  public void runCheckpoint() {
    monitor.runCheckpoint();
  }

  @Override
  public void close() {
    monitor.close();
  }

  @Override
  public ZoneId getTimeZone() {
    return statement.zone();
  }

  @Override
  public Optional<Instant> findStatementTime() {
    return Optional.ofNullable(statement.startTime());
  }

  @Override
  public List<String> getSearchPath() {
    return statement.searchPath();
  }

  @Override
  public Optional<String> findStoredName(List<String> name) {
    String dataset = Identifiers.normalize(name.get(Math.max(0, name.size() - 2)));
    Grants grants = statement.principal().grants();
    if (!grants.canRead(dataset) && !grants.canWrite(dataset)) {
      return Optional.empty();
    }
    Snapshot snapshot = context.get().snapshot();
    return name.size() == 1
        ? snapshot.findDataset(dataset).map(Dataset::name)
        : new RelationResolver(context.get()).findStoredName(statement.qualifyName(name));
  }

  @Override
  public boolean isTable(List<String> name) {
    return context.get().snapshot().findTable(statement.qualifyName(name)).isPresent();
  }

  @Override
  public boolean hasPrimaryKey(List<String> name) {
    return context
        .get()
        .snapshot()
        .findTable(statement.qualifyName(name))
        .filter(table -> table.getSchema().hasPrimaryKey())
        .isPresent();
  }

  @Override
  public int getMaxLength(List<String> name, int index) {
    Snapshot snapshot = context.get().snapshot();
    TableName relation = statement.qualifyName(name);
    Relation.View view =
        snapshot.findRelation(relation).flatMap(RelationResolver::findView).orElse(null);
    return view != null
        ? view.getMaxLength(index)
        : snapshot
            .findTable(relation)
            .map(table -> table.getSchema().declaredColumns().get(index).maxLength())
            .orElse(0);
  }

  @Override
  public void reserveMemory(long byteCount) {
    memory.reserveBytes(byteCount);
  }

  @Override
  public List<Column> describeRelation(List<String> name) {
    return convertColumns(relationDescriber.apply(name));
  }

  @Override
  public String encodeViewTemplate(ViewTemplate template) {
    return Json.MAPPER.valueToTree(template).toString();
  }

  private static ViewTemplate decodeViewTemplate(String json) {
    try {
      return Json.MAPPER.readValue(json, ViewTemplate.class);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Optional<ViewTemplate> findViewTemplate(List<String> name) {
    try {
      TableName view = statement.qualifyName(name);
      return statement.principal().grants().canRead(Identifiers.normalize(view.dataset()))
          ? Optional.of(templateFinder.apply(view))
              .filter(template -> !template.isEmpty())
              .map(SessionEnvironment::decodeViewTemplate)
          : Optional.empty();
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.TABLE_NOT_FOUND) {
        throw e;
      }
      return Optional.empty(); // It can be a system relation. The engine reports any other name.
    }
  }

  @Override
  public List<Column> describeTarget(List<String> name) {
    return targetDescriber.apply(name);
  }

  @Override
  public void recordSchemaRead(List<String> name) {
    // The snapshot reports the lookup to the transaction.
    var _ = context.get().snapshot().findSchema(statement.qualifyName(name));
  }

  @Override
  public List<Column> describeQuery(String sql) {
    return convertColumns(queryDescriber.apply(sql));
  }

  @Override
  public Expression parseLiteral(String text, SqlType type) {
    return Constants.parseLiteral(text, type, statement.zone());
  }

  @Override
  public IntervalValue parseInterval(String text) {
    return TextDecoder.parseInterval(text);
  }

  @Override
  public Optional<String> findDependentView(
      List<String> name, Optional<String> column, List<List<String>> ignoredNames) {
    TableName table = statement.qualifyName(name);
    List<String> expectedNames =
        Stream.concat(Stream.of(table.dataset(), name.getLast()), column.stream())
            .map(Identifiers::normalize)
            .toList();
    Grants grants = statement.principal().grants();
    return context.get().snapshot().searchViews(expectedNames).entrySet().stream()
        .filter(view -> !view.getKey().equals(table))
        .filter(
            view ->
                ignoredNames.stream().map(statement::qualifyName).noneMatch(view.getKey()::equals))
        .filter(view -> grants.canRead(Identifiers.normalize(view.getKey().dataset())))
        .filter(
            view ->
                listIdentifiers(view.getKey().dataset(), view.getValue())
                    .containsAll(expectedNames))
        .filter(view -> mayRead(view.getKey(), table))
        .map(view -> view.getKey().dataset() + "." + view.getKey().name())
        .findFirst();
  }

  /** An identifier in a view can also be a column or an alias, so only binding the view tells. */
  private boolean mayRead(TableName view, TableName table) {
    try {
      // The description of a cached plan lists no views.
      return engine
          .describe(context.get(), "EXPLAIN FROM " + view.toSql())
          .tables()
          .contains(table);
    } catch (LockstepException e) {
      return switch (e.getCode()) {
        case INVALID_SQL, TABLE_NOT_FOUND -> false; // The view is broken already.
        case PERMISSION_DENIED -> true;
        default -> throw e;
      };
    }
  }

  @Override
  public int evaluateOid(String lookup) {
    return oidEvaluator.applyAsInt(lookup);
  }

  /** Returns {@code dataset}, and the identifiers of {@code view} that do not follow AS. */
  private static Set<String> listIdentifiers(String dataset, Relation.View view) {
    List<Token> tokens = Lexer.tokenize(view.sql());
    return Stream.concat(
            Stream.of(dataset),
            IntStream.range(1, tokens.size())
                .filter(index -> !tokens.get(index - 1).matches("AS"))
                .mapToObj(tokens::get)
                .filter(Token::isIdentifier)
                .map(Token::getUnquotedText))
        .map(Identifiers::normalize)
        .collect(Collectors.toSet());
  }

  static List<Column> convertColumns(List<ResultColumn> columns) {
    return columns.stream()
        .map(column -> new Column(column.name(), SqlType.fromEngineName(column.type())))
        .toList();
  }
}
