package dev.lockstep.postgres.dialect;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.postgres.wire.Errors;
import dev.lockstep.postgres.wire.PostgresException;
import dev.lockstep.query.Cancellation;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.QueryResult;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.query.ExpectedSchemas;
import dev.lockstep.server.query.QueryRequest;
import dev.lockstep.server.query.RelationSchema;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.sql.postgres.Column;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.PreparedTranslation;
import dev.lockstep.sql.postgres.QueryShape;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.Translation;
import dev.lockstep.sql.postgres.Translator;
import java.time.Instant;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Translates the statements of all sessions of a node. Thread-safe. */
public final class Dialect {
  private static final long MAX_CACHED_COLUMN_COUNT = 200_000;
  private static final long MAX_CACHED_CHARACTERS = 8 << 20;

  /** Approximates the objects of a cached query, and of each of its columns, in characters. */
  private static final int OBJECT_WEIGHT = 200;

  /**
   * A statement in PostgreSQL's dialect, with the session state that determines its meaning.
   *
   * @param tokens those of {@code sql}, if the client has just sent that text
   * @param startTime the value of {@code statement_timestamp()}; null for that of {@code now()}
   * @param registrar lists and watches the statement, until the action that it returns runs
   */
  public record Statement(
      String sql,
      @Nullable List<Token> tokens,
      List<Expression> parameters,
      ZoneId zone,
      List<String> searchPath,
      Principal principal,
      @Nullable Instant startTime,
      Function<Cancellation, Runnable> registrar) {
    List<Token> getTokens() {
      return tokens == null ? Lexer.tokenize(sql) : tokens;
    }

    QueryShape createShape() {
      return tokens == null
          ? QueryShape.ofParameters(sql, parameters)
          : QueryShape.extractLiterals(sql, tokens, parameters);
    }

    /** A version check for these spares a node the root manifest, which is a store request. */
    public List<String> guessDatasets() {
      return QueryRequest.guessDatasets(List.of(sql), Iterables.getFirst(searchPath, null)).stream()
          .filter(principal.grants()::canRead)
          .toList();
    }

    public Statement withTokens(@Nullable List<Token> newTokens) {
      return new Statement(
          sql, newTokens, parameters, zone, searchPath, principal, startTime, registrar);
    }

    TableName qualifyName(List<String> path) {
      if (path.size() > 3 || (path.size() == 3 && !path.getFirst().equals("lockstep"))) {
        throw new LockstepException(
            ErrorCode.INVALID_SQL,
            "table name %s is not of the form dataset.table".formatted(String.join(".", path)));
      }
      String dataset =
          path.size() > 1 ? path.get(path.size() - 2) : Iterables.getFirst(searchPath, null);
      if (dataset == null) {
        throw new LockstepException(
            ErrorCode.TABLE_NOT_FOUND,
            "table %s does not exist; name a table as dataset.table, or set search_path"
                .formatted(path.getLast()));
      }
      return new TableName(dataset, path.getLast());
    }
  }

  /** Everything but schemas that determines a translation which reads no snapshot. */
  private record QueryKey(
      String sql,
      Set<Integer> fixedIndexes,
      List<Object> parameters,
      ZoneId zone,
      List<String> searchPath,
      boolean isAdmin,
      Set<String> readableDatasets,
      Set<String> writableDatasets,
      @Nullable Instant startTime) {
    static QueryKey of(Statement statement, QueryShape shape, Set<Integer> fixedIndexes) {
      // Tenants share translations, since the executing node applies their policies.
      Grants grants = statement.principal().grants();
      return new QueryKey(
          shape.text(),
          fixedIndexes,
          PreparedTranslation.createKey(shape.values(), fixedIndexes),
          statement.zone(),
          statement.searchPath(),
          grants.admin(),
          grants.read(),
          grants.write(),
          statement.startTime());
    }
  }

  private record TranslatedQuery(Translation translation, ExpectedSchemas schemas) {}

  private record PreparedQuery(PreparedTranslation translation, ExpectedSchemas schemas) {}

  private final QueryEngine engine;
  private final MemoryBudget budget;
  private final Translator translator = new Translator();
  private final Cache<TableName, RelationSchema> recentSchemas =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_COLUMN_COUNT)
          .weigher(
              (TableName _, RelationSchema schema) ->
                  schema.columns().size() + schema.postgresTemplate().length() / OBJECT_WEIGHT)
          .build();

  /** For the text of a {@link QueryShape}, the values on which its translation has depended. */
  private final Cache<String, Set<Integer>> fixedIndexesByShape =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHED_CHARACTERS)
          .weigher(
              (String sql, Set<Integer> indexes) -> sql.length() + OBJECT_WEIGHT * indexes.size())
          .build();

  private final LongAdder translationCount = new LongAdder();
  private final Cache<QueryKey, PreparedQuery> recentQueries =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHED_CHARACTERS)
          .weigher(Dialect::computeWeight)
          .build();

  public Dialect(QueryEngine engine, MemoryBudget budget) {
    this.budget = budget;
    this.engine = engine;
  }

  /** Translates {@code statement} with the schemas of the snapshot that will execute it. */
  public Translation translate(Statement statement, QueryContext context) {
    return translateWithLease(createEnvironment(statement, () -> context));
  }

  /** Returns how many statements have been translated, and not served from the cache. */
  public long getTranslationCount() {
    return translationCount.sum();
  }

  /** Translates a query that can also name the relations and macros of {@code session}. */
  public Translation translateInSession(
      Statement statement, QueryContext context, InternalSession session, Set<String> objectNames) {
    Function<String, List<ResultColumn>> queryDescriber =
        sql -> {
          try (QueryResult result =
              session.query(session.bindSelect(sql + " WHERE false", List.of()))) {
            return result.getColumns();
          }
        };
    Function<List<String>, List<ResultColumn>> relationDescriber =
        path ->
            path.size() == 1 && objectNames.contains(path.getFirst())
                ? queryDescriber.apply("SELECT * FROM " + Identifiers.quote(path.getFirst()))
                : engine.describeRelation(context, statement.qualifyName(path));
    return translateWithLease(
        memory ->
            new SessionEnvironment(
                engine,
                statement,
                () -> context,
                relationDescriber,
                relationDescriber.andThen(SessionEnvironment::convertColumns),
                queryDescriber,
                lookup -> evaluateOid(session, lookup),
                name -> RelationSchema.findTemplate(context, name),
                memory,
                new TranslationMonitor(context::cancellation, statement.registrar())));
  }

  private static int evaluateOid(InternalSession session, String lookup) {
    try (QueryResult result = session.query(session.bindSelect("SELECT " + lookup, List.of()))) {
      return ((Number) requireNonNull(requireNonNull(result.readRow()).getFirst())).intValue();
    }
  }

  private Translation translateWithLease(Function<MemoryBudget.Lease, SessionEnvironment> factory) {
    try (MemoryBudget.Lease memory = budget.openLease();
        SessionEnvironment environment = factory.apply(memory)) {
      Statement statement = environment.statement();
      translationCount.increment();
      return translator.translate(statement.getTokens(), statement.parameters(), environment);
    }
  }

  private Function<MemoryBudget.Lease, SessionEnvironment> createEnvironment(
      Statement statement, Supplier<QueryContext> context) {
    return createEnvironment(
        statement,
        context,
        context,
        name -> engine.describeRelation(context.get(), name),
        name -> RelationSchema.findTemplate(context.get(), name));
  }

  /**
   * {@code monitoredContext} is {@code context}, for a use on which the translation does not
   * depend.
   */
  private Function<MemoryBudget.Lease, SessionEnvironment> createEnvironment(
      Statement statement,
      Supplier<QueryContext> context,
      Supplier<QueryContext> monitoredContext,
      Function<TableName, List<ResultColumn>> schemas,
      Function<TableName, String> templates) {
    return memory ->
        new SessionEnvironment(
            engine,
            statement,
            context,
            path -> {
              TableName name = statement.qualifyName(path);
              if (!Identifiers.normalize(name.dataset()).equals("information_schema")) {
                statement.principal().grants().checkRead(Identifiers.normalize(name.dataset()));
              }
              return schemas.apply(name);
            },
            path -> {
              TableName name = statement.qualifyName(path);
              statement.principal().getDatasetRights().checkWritable(name.dataset());
              // A view is no valid target, and describing one would read other datasets.
              var table = context.get().snapshot().findTable(name);
              return table.isPresent()
                  ? Lists.transform(
                      table.get().getSchema().declaredColumns(),
                      column ->
                          new Column(
                              column.name(),
                              SqlType.fromEngineName(column.type().toString()),
                              column.maxLength()))
                  : SessionEnvironment.convertColumns(schemas.apply(name));
            },
            sql -> engine.describe(context.get(), sql).columns(),
            _ -> {
              throw DialectException.createUnsupported(
                  "a regclass, regtype or regnamespace outside a query", "select its value first");
            },
            templates,
            memory,
            new TranslationMonitor(
                () -> monitoredContext.get().cancellation(), statement.registrar()));
  }

  /**
   * Translates and executes a query that may run on another node. This node does not follow the
   * query's tables, so it uses the schemas that it saw last, and the executing node checks them.
   *
   * @param context opens the version that the query reads; not called if every type is cached
   */
  public void runQuery(
      Statement statement,
      Supplier<QueryContext> context,
      BiConsumer<Translation, ExpectedSchemas> executor) {
    QueryShape shape = statement.createShape();
    for (boolean usesCache : List.of(true, false)) {
      QueryKey key =
          QueryKey.of(
              statement,
              shape,
              requireNonNullElse(fixedIndexesByShape.getIfPresent(shape.text()), Set.of()));
      TranslatedQuery query = usesCache ? findCachedQuery(key, statement, shape, context) : null;
      if (query == null) {
        query = translateQuery(key, statement, shape, context, usesCache);
      }
      try {
        executor.accept(query.translation(), query.schemas());
        return;
      } catch (LockstepException e) {
        if (e.getCode() != ErrorCode.CONFLICT || !usesCache) {
          throw e;
        }
        recentQueries.invalidate(key);
      }
    }
  }

  private @Nullable TranslatedQuery findCachedQuery(
      QueryKey key, Statement statement, QueryShape shape, Supplier<QueryContext> context) {
    PreparedQuery prepared = recentQueries.getIfPresent(key);
    return prepared == null
        ? null
        : bindParameters(prepared.translation(), statement, shape, context)
            .map(translation -> new TranslatedQuery(translation, prepared.schemas()))
            .orElse(null);
  }

  private Optional<Translation> bindParameters(
      PreparedTranslation prepared,
      Statement statement,
      QueryShape shape,
      Supplier<QueryContext> context) {
    return tryWithLease(
        createEnvironment(statement, context),
        environment -> translator.bindParameters(prepared, shape.values(), environment));
  }

  /**
   * Returns empty if {@code action} fails. A plain translation then reports the error, unless that
   * came from an outdated schema, or from the type of an output that nothing needs.
   */
  private <T> Optional<T> tryWithLease(
      Function<MemoryBudget.Lease, SessionEnvironment> factory,
      Function<SessionEnvironment, Optional<T>> action) {
    try (MemoryBudget.Lease memory = budget.openLease();
        SessionEnvironment environment = factory.apply(memory)) {
      return action.apply(environment);
    } catch (DialectException | PostgresException | LockstepException e) {
      if (!Errors.translate(e).getState().isStatementError()) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private TranslatedQuery translateQuery(
      QueryKey key,
      Statement statement,
      QueryShape shape,
      Supplier<QueryContext> context,
      boolean usesCache) {
    AtomicBoolean hasReadSnapshot = new AtomicBoolean();
    Supplier<QueryContext> trackedContext =
        () -> {
          hasReadSnapshot.set(true);
          return context.get();
        };
    Map<TableName, Optional<RelationSchema>> schemas = new HashMap<>();
    Function<TableName, RelationSchema> loader =
        name -> {
          // The entry stays empty if the lookup throws, which a translation can survive.
          Optional<RelationSchema> known = schemas.computeIfAbsent(name, _ -> Optional.empty());
          RelationSchema schema =
              known.isPresent() ? known.get() : loadSchema(name, context, usesCache);
          schemas.put(name, Optional.of(schema));
          return schema;
        };
    var factory =
        createEnvironment(
            statement,
            trackedContext,
            context,
            loader.andThen(RelationSchema::columns),
            loader.andThen(RelationSchema::postgresTemplate));
    translationCount.increment();
    Optional<PreparedTranslation> prepared =
        tryWithLease(
            factory,
            environment ->
                Optional.of(
                    translator.prepareQuery(
                        statement.getTokens(), shape, key.fixedIndexes(), environment)));
    Translation translation;
    try {
      Optional<Translation> bound =
          prepared.flatMap(query -> bindParameters(query, statement, shape, context));
      translation = bound.isPresent() ? bound.get() : translateWithLease(factory);
    } catch (DialectException | PostgresException | LockstepException e) {
      if (usesCache && !schemas.isEmpty()) {
        return translateQuery(key, statement, shape, context, /* usesCache= */ false);
      }
      throw e;
    }
    ExpectedSchemas expected = ExpectedSchemas.of(schemas);
    // The executing node checks only schemas, and not, for example, which dataset has a name.
    if (prepared.isPresent() && !hasReadSnapshot.get()) {
      Set<Integer> fixedIndexes = prepared.get().getFixedIndexes();
      if (!fixedIndexes.equals(key.fixedIndexes())) {
        fixedIndexesByShape.put(shape.text(), fixedIndexes);
      }
      recentQueries.put(
          QueryKey.of(statement, shape, fixedIndexes), new PreparedQuery(prepared.get(), expected));
    }
    return new TranslatedQuery(translation, expected);
  }

  private static int computeWeight(QueryKey key, PreparedQuery query) {
    Translation template = query.translation().getTemplate();
    return key.sql().length()
        + key.parameters().stream()
            .mapToInt(part -> part instanceof String text ? text.length() : OBJECT_WEIGHT)
            .sum()
        + 2 * template.sql().length()
        + OBJECT_WEIGHT * (1 + template.outputs().size());
  }

  private RelationSchema loadSchema(
      TableName name, Supplier<QueryContext> context, boolean usesCache) {
    RelationSchema schema = usesCache ? recentSchemas.getIfPresent(name) : null;
    if (schema == null) {
      recentSchemas.invalidate(name); // The relation may be gone.
      schema = RelationSchema.describe(engine, context.get(), name);
      recentSchemas.put(name, schema);
    }
    return schema;
  }
}
