package dev.lockstep.postgres.session;

import com.google.common.collect.Lists;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.root.Definition;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.postgres.catalog.CatalogEnvironment;
import dev.lockstep.postgres.catalog.CatalogQuery;
import dev.lockstep.postgres.dialect.Dialect;
import dev.lockstep.postgres.wire.PostgresException;
import dev.lockstep.query.Cancellation;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryResult;
import dev.lockstep.query.StatementDescription;
import dev.lockstep.query.TableScan;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.query.SessionQuery;
import dev.lockstep.server.service.QuotaLimiter.Enforcement;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.Translation;
import dev.lockstep.transaction.Transaction;
import dev.lockstep.transaction.workspace.CatalogRead;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs and describes the queries that use system relations or functions. */
record SystemQueryRunner(
    NodeServices services,
    Dialect dialect,
    CatalogCache catalogCache,
    Principal principal,
    Settings settings,
    TransactionBlock block,
    QueryRunner queries,
    SessionCalls calls,
    int processId) {
  /** Starts {@code query}, which conflicts only with DDL that changes its result. */
  Rows openCatalogRows(
      CatalogQuery query,
      Dialect.Statement statement,
      Transaction transaction,
      Cancellation cancellation) {
    block.markQueried();
    CatalogRead read = transaction.openCatalogRead();
    List<TableScan> scans = new ArrayList<>();
    RowRecorder recorder;
    try {
      recorder =
          new RowRecorder(
              openCachedRows(
                  query,
                  statement,
                  queries.configureContext(read.getQueryContext(), cancellation),
                  result -> {
                    checkRepeatable(result);
                    scans.addAll(result.getScans());
                    transaction.recordScans(scans);
                  }),
              _ -> {});
    } catch (RuntimeException e) {
      read.recordFailure();
      block.recordFailedSystemQuery();
      throw e;
    }
    if (scans.isEmpty() && query.sideEffectCount() == 0) {
      setResultCheck(
          read,
          context ->
              recorder.isComplete()
                  && recorder.matchesRows(
                      openCachedRows(
                          query,
                          statement,
                          context,
                          Enforcement.NONE,
                          result -> scans.addAll(result.getScans())))
                  && scans.isEmpty());
    }
    return recorder.getRows();
  }

  /** {@code hasSameResult} uses {@link Enforcement#NONE}, since a refusal would be a conflict. */
  private void setResultCheck(CatalogRead read, Predicate<QueryContext> hasSameResult) {
    Map<String, String> originalSettings = Map.copyOf(settings.getAllValues());
    read.setResultCheck(
        context -> {
          try {
            return originalSettings.equals(settings.getAllValues())
                && hasSameResult.test(queries.configureContext(context, new Cancellation()));
          } catch (DialectException | PostgresException | LockstepException _) {
            // The commit fails with a conflict, and the client's retry gets this error.
            return false;
          }
        });
  }

  /** A system query runs only on the transaction's own rows, and not on the committed ones. */
  private void checkRepeatable(QueryResult result) {
    OptionalLong committedVersion = block.findVersionOfVolatileRows(result::getScans);
    if (committedVersion.isPresent()) {
      result.close();
      throw KeyedWrites.createCommittedError(
          settings.getValue(Setting.IDEMPOTENCY_KEY),
          committedVersion.getAsLong(),
          "a query with a system function cannot read the volatile values that the first run wrote");
    }
  }

  Rows openCachedRows(
      CatalogQuery query,
      Dialect.Statement statement,
      QueryContext context,
      Consumer<QueryResult> scanRecorder) {
    // A tenant must be able to cancel the statements that fill its quota.
    Enforcement enforcement =
        query.onlyAccessesActivity() ? Enforcement.CANCELLATION : Enforcement.STRICT;
    return openCachedRows(query, statement, context, enforcement, scanRecorder);
  }

  /** With a cache key, the commit depends on that key's definitions, and not on all others. */
  private Rows openCachedRows(
      CatalogQuery query,
      Dialect.Statement statement,
      QueryContext context,
      Enforcement enforcement,
      Consumer<QueryResult> scanRecorder) {
    Snapshot snapshot = context.snapshot();
    Optional<CatalogCache.Key> key = CatalogCache.findKey(query, statement, snapshot);
    if (key.isEmpty()) {
      return openSystemRows(
          query,
          statement,
          context,
          snapshot,
          enforcement,
          (_, result) -> scanRecorder.accept(result));
    }
    Optional<Rows> cachedRows = catalogCache.findRows(key.get(), snapshot);
    if (cachedRows.isPresent()) {
      return cachedRows.get();
    }
    Set<Definition> lookups = new HashSet<>();
    AtomicBoolean readsNow = new AtomicBoolean();
    Rows rows =
        openSystemRows(
            query,
            statement,
            context.toBuilder().setSnapshot(snapshot.withAddedObserver(lookups::add)).build(),
            snapshot.withObserver(_ -> {}),
            enforcement,
            (session, result) -> {
              readsNow.set(session.readsNow());
              scanRecorder.accept(result);
            });
    return readsNow.get() ? rows : catalogCache.recordRows(key.get(), rows, lookups, snapshot);
  }

  /** {@code catalogSnapshot} fills the system relations. */
  private Rows openSystemRows(
      CatalogQuery query,
      Dialect.Statement statement,
      QueryContext context,
      Snapshot catalogSnapshot,
      Enforcement enforcement,
      BiConsumer<InternalSession, QueryResult> readRecorder) {
    SessionQuery admitted = admitQuery(statement.sql(), enforcement);
    InternalSession session;
    try {
      session = services.engine().openReadSession(admitted.attributeContext(context));
    } catch (RuntimeException e) {
      admitted.recordFailure(e);
      throw e;
    }
    try {
      query.createObjects(
          session, createEnvironment(context.toBuilder().setSnapshot(catalogSnapshot).build()));
      return calls.executeCalls(
          query,
          runSystemQuery(
              statement.sql(),
              query,
              statement.parameters(),
              context,
              session,
              admitted,
              session::query,
              result -> readRecorder.accept(session, result)));
    } catch (RuntimeException e) {
      admitted.recordFailure(e);
      session.close();
      throw e;
    }
  }

  private SessionQuery admitQuery(String sql, Enforcement enforcement) {
    return services
        .queries()
        .admitSessionQuery(principal, sql, settings.getDefaultDataset(), enforcement);
  }

  /** The query is as untrusted as any other, and reaches only the objects that it exposes. */
  private Rows runSystemQuery(
      String sql,
      CatalogQuery query,
      List<Expression> parameters,
      QueryContext context,
      InternalSession session,
      SessionQuery admitted,
      Function<String, QueryResult> resultOpener,
      Consumer<QueryResult> scanRecorder) {
    Translation translation =
        dialect.translateInSession(
            queries.createStatement(query.sql(), parameters),
            context,
            session,
            query.objectNames());
    Runnable unregister =
        services
            .statements()
            .registerQuery(
                queries.createCaller(context.cancellation()), sql, settings.getStatementTimeout());
    try {
      String boundSql = session.bindSelect(translation.sql(), List.of());
      if (session.readsNow()) {
        block.markStartTimeRead();
      }
      QueryResult result = resultOpener.apply(boundSql);
      scanRecorder.accept(result);
      AtomicLong rowCount = new AtomicLong();
      return new Rows(
              Lists.transform(result.getColumns(), CatalogQuery::restoreColumn),
              () -> {
                try {
                  List<@Nullable Object> row = result.readRow();
                  if (row == null) {
                    unregister.run();
                    admitted.recordSuccess(result.getStats(), rowCount.get());
                  } else {
                    rowCount.incrementAndGet();
                  }
                  return row;
                } catch (RuntimeException e) {
                  admitted.recordFailure(e);
                  throw e;
                }
              },
              () -> {
                try (admitted;
                    session;
                    result) {
                  unregister.run();
                }
              })
          .restoreResult(translation);
    } catch (RuntimeException e) {
      unregister.run();
      throw e;
    }
  }

  StatementDescription describeInTransaction(
      ParsedStatement statement, CatalogQuery query, Cancellation cancellation) {
    CatalogRead read = block.openTransaction().openCatalogRead();
    StatementDescription description =
        describeSystemQuery(
            statement, query, queries.configureContext(read.getQueryContext(), cancellation));
    setResultCheck(
        read,
        context ->
            description
                .columns()
                .equals(
                    describeSystemQuery(statement, query, context, Enforcement.NONE).columns()));
    return description;
  }

  StatementDescription describeSystemQuery(
      ParsedStatement statement, CatalogQuery query, QueryContext context) {
    // The session's suspended portal counts toward the quota until the next Bind replaces it.
    // A description does not run the query.
    return describeSystemQuery(
        statement,
        query,
        context,
        query.onlyAccessesActivity() ? Enforcement.CANCELLATION : Enforcement.ONE_EXTRA_STATEMENT);
  }

  private StatementDescription describeSystemQuery(
      ParsedStatement statement,
      CatalogQuery query,
      QueryContext context,
      Enforcement enforcement) {
    List<Expression> nulls =
        statement.bindParameters(
            Collections.nCopies(statement.getParameterCount(), Parameter.NULL));
    SessionQuery admitted = admitQuery(statement.getSql(), enforcement);
    try (InternalSession session =
        services.engine().openReadSession(admitted.attributeContext(context))) {
      query.createObjects(session, createEnvironment(context));
      List<String> parameterTypes = List.of();
      if (statement.hasUntypedParameter()) {
        parameterTypes =
            QueryRunner.listParameterTypes(
                statement,
                List.of(),
                dialect.translateInSession(
                    queries.createStatement(query.sql(), statement.listUnboundParameters()),
                    context,
                    session,
                    query.objectNames()));
        for (var entry : query.oidParameterTypes().entrySet()) {
          parameterTypes.set(entry.getKey() - 1, entry.getValue());
        }
      }
      Rows rows =
          runSystemQuery(
              statement.getSql(),
              query,
              nulls,
              context,
              session,
              admitted,
              session::describeQuery,
              _ -> {});
      admitted.recordSuccess(/* stats= */ null, /* rowCount= */ -1);
      rows.closer().run();
      return new StatementDescription(
          rows.columns().stream().map(SessionCalls::describeColumn).toList(),
          parameterTypes,
          Set.of());
    } catch (RuntimeException e) {
      admitted.recordFailure(e);
      throw e;
    }
  }

  private CatalogEnvironment createEnvironment(QueryContext context) {
    return new CatalogEnvironment(
        services.engine(),
        context,
        principal.grants(),
        settings.getAllValues(),
        settings.getSearchPath(),
        processId,
        calls::listStatements);
  }
}
