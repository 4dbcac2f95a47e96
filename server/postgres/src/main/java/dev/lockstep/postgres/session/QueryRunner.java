package dev.lockstep.postgres.session;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import dev.lockstep.commit.ClientConnection;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.Table;
import dev.lockstep.postgres.catalog.CatalogQuery;
import dev.lockstep.postgres.command.Command;
import dev.lockstep.postgres.dialect.Constants;
import dev.lockstep.postgres.dialect.Dialect;
import dev.lockstep.postgres.wire.PostgresException;
import dev.lockstep.query.Cancellation;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.StatementDescription;
import dev.lockstep.query.TableScan;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.proto.ResultFormat;
import dev.lockstep.server.query.Caller;
import dev.lockstep.server.query.ExpectedSchemas;
import dev.lockstep.server.query.Page;
import dev.lockstep.server.query.QueryRequest;
import dev.lockstep.server.query.ReadSource;
import dev.lockstep.server.query.SnapshotSource.OpenSnapshot;
import dev.lockstep.server.query.SqlStatement;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SessionInput;
import dev.lockstep.sql.postgres.Translation;
import dev.lockstep.transaction.branch.OpenBranch;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Runs and describes the commands that return rows, with a session's rights and settings. */
final class QueryRunner {
  private static final Pattern STATEMENT_TIMESTAMP = Pattern.compile("(?i)statement_timestamp");

  private final NodeServices services;
  private final Dialect dialect;
  private final Principal principal;
  private final Settings settings;
  private final TransactionBlock block;
  private final ClientConnection connection;
  private final NamedObjects objects;
  private final SystemQueryRunner systemQueries;
  private @Nullable DescribedTable describedTable;

  /** The only table of the query {@code sql}, as it was when the query was described. */
  private record DescribedTable(String sql, TableName name, TableSchema schema) {}

  QueryRunner(
      NodeServices services,
      Dialect dialect,
      CatalogCache catalogCache,
      Principal principal,
      Settings settings,
      TransactionBlock block,
      ClientConnection connection,
      NamedObjects objects,
      int processId) {
    this.objects = objects;
    this.services = services;
    this.dialect = dialect;
    this.principal = principal;
    this.settings = settings;
    this.block = block;
    this.connection = connection;
    this.systemQueries =
        new SystemQueryRunner(
            services,
            dialect,
            catalogCache,
            principal,
            settings,
            block,
            this,
            new SessionCalls(services, principal, settings, block),
            processId);
  }

  ZoneId getTimeZone() {
    return settings.getTimeZone();
  }

  /**
   * Returns the schema from which the client may have taken the types of a binary COPY. Drivers get
   * them by describing a query that they never run.
   */
  Optional<TableSchema> findDescribedSchema(TableName name) {
    return Optional.ofNullable(describedTable)
        .filter(described -> described.name().equals(name))
        .map(DescribedTable::schema);
  }

  private void recordDescription(String sql, Table table) {
    describedTable = new DescribedTable(sql, table.getName(), table.getSchema());
  }

  /**
   * The client knows the types of a table that it has defined itself. But a driver that keeps the
   * described statement reuses its description, whatever the session has done since.
   */
  void discardDescriptionAfterDdl(String ddl) {
    DescribedTable described = describedTable;
    if (described != null
        && !objects.hasNamedStatement(described.sql())
        && Lexer.tokenize(ddl).stream()
            .filter(Token::isIdentifier)
            .anyMatch(
                token ->
                    Ascii.equalsIgnoreCase(token.getUnquotedText(), described.name().name()))) {
      describedTable = null;
    }
  }

  private void discardDescription(String executedSql) {
    if (describedTable != null && describedTable.sql().equals(executedSql)) {
      describedTable = null;
    }
  }

  /** Runs a query outside any transaction, on a node whose caches hold its dataset. */
  void runRouted(
      Dialect.Statement statement,
      VersionSelector selector,
      Cancellation cancellation,
      Consumer<Rows> consumer) {
    discardDescription(statement.sql());
    try (LazyContext context =
        new LazyContext(block.mergeSelector(selector), statement, cancellation)) {
      dialect.runQuery(
          statement,
          context,
          (translation, schemas) -> {
            Rows rows = openPage(translation, context.getReadSource(), schemas, cancellation);
            try {
              consumer.accept(rows);
            } finally {
              rows.closer().run();
            }
          });
    }
  }

  private Rows openPage(
      Translation translation,
      ReadSource source,
      ExpectedSchemas schemas,
      Cancellation cancellation) {
    QueryRequest request =
        new QueryRequest(
            List.of(SqlStatement.of(translation.sql())),
            source,
            ResultFormat.ROWS,
            settings.getDefaultDataset(),
            settings.getStatementTimeout(),
            schemas,
            block.getStartTime());
    Caller caller = createCaller(cancellation).withReceivedNanos(MonotonicClock.SYSTEM.getNanos());
    try {
      return services
          .admission()
          .getQueryQueue()
          .runQuery(
              () -> services.admission().getShare(principal),
              () -> {
                Page page = services.queries().openPage(caller, request);
                if (source instanceof ReadSource.Selected(VersionSelector selector)) {
                  recordStaleness(selector, page);
                }
                block.adoptVersion(page);
                settings.recordVersion(Setting.READ_VERSION, page.getVersion());
                return new Rows(page.readColumns(), page::readRow, page::close)
                    .restoreResult(translation);
              });
    } catch (LockstepException e) {
      block.recordFailedRead(translation.sql(), schemas.fingerprints().keySet());
      throw e;
    }
  }

  private void recordStaleness(VersionSelector selector, Page page) {
    try {
      settings.checkOwnCommits(selector, page.getVersion());
    } catch (LockstepException e) {
      page.close();
      throw e;
    }
    settings.recordStaleness(page.findStalenessMillis());
  }

  Caller createCaller(Cancellation cancellation) {
    return new Caller(
        settings.applyMaxStaleness(principal), connection, cancellation, systemQueries.processId());
  }

  /** Returns {@code sql} with the session state that determines its meaning. */
  Dialect.Statement createStatement(String sql, List<Expression> parameters) {
    // The time is part of the key of a cached translation, so only its users get one.
    Instant startTime =
        block.isExplicit() && STATEMENT_TIMESTAMP.matcher(sql).find()
            ? services.engine().readClock()
            : null;
    return new Dialect.Statement(
        sql,
        null,
        parameters,
        settings.getTimeZone(),
        settings.getSearchPath(),
        principal,
        startTime,
        cancellation ->
            services
                .statements()
                .registerQuery(createCaller(cancellation), sql, settings.getStatementTimeout()));
  }

  /**
   * Returns the function with which a transaction translates a write for its own snapshot.
   *
   * @param sessionInputs receives the settings that a translation has used
   */
  Function<QueryContext, String> createTranslator(
      Dialect.Statement statement, Set<SessionInput> sessionInputs) {
    return context -> {
      Translation translation = dialect.translate(statement, context);
      sessionInputs.addAll(translation.sessionInputs());
      return translation.sql();
    };
  }

  /** Returns the settings that a lone write uses, or all of them if it cannot be translated. */
  Set<SessionInput> listSessionInputs(
      Dialect.Statement statement, VersionSelector selector, Cancellation cancellation) {
    try (LazyContext context =
        new LazyContext(block.mergeSelector(selector), statement, cancellation)) {
      return dialect.translate(statement, context.getOnBranch()).sessionInputs();
    } catch (DialectException | PostgresException | LockstepException _) {
      // Its execution reports the error, unless it is a replay.
      return EnumSet.allOf(SessionInput.class);
    }
  }

  /** Starts {@code command} in the session's transaction. */
  Rows openRows(
      Command.WithRows command,
      Dialect.Statement statement,
      VersionSelector selector,
      Cancellation cancellation) {
    return switch (command) {
      case Command.Query _ -> {
        discardDescription(statement.sql());
        block.selectVersion(selector);
        block.markQueried();
        yield openInTransaction(statement, cancellation);
      }
      case Command.SystemQuery(CatalogQuery query) when query.onlyAssignsSettings() -> {
        // Like SET, it leaves the version open, which its own settings may choose.
        block.beginImplicit();
        block.recordSelector(selector);
        try (LazyContext context =
            new LazyContext(new VersionSelector.Latest(), statement, cancellation)) {
          yield systemQueries.openCachedRows(query, statement, context.get(), _ -> {});
        }
      }
      case Command.SystemQuery(CatalogQuery query) ->
          systemQueries.openCatalogRows(
              query, statement, block.openTransaction(selector), cancellation);
      case Command.Fetch fetch -> openCursorRows(fetch);
      case Command.Show show -> showSettings(show.name());
      case Command.UnlockAll _ -> createUnlockResult();
    };
  }

  Rows openCursorRows(Command.Fetch fetch) {
    return objects.getPortal(fetch.cursorName()).openNextRows(this, fetch.maxRowCount());
  }

  private Rows openInTransaction(Dialect.Statement statement, Cancellation cancellation) {
    ReadSource source = block.getReadSource();
    if (source instanceof ReadSource.Uncommitted) {
      // Uncommitted schemas must stay out of the cache that all sessions share.
      QueryContext context = openContext(cancellation);
      Translation translation = dialect.translate(statement, context);
      Supplier<List<TableScan>> scans =
          () -> services.engine().listScans(context, translation.sql(), List.of());
      OptionalLong committedVersion = block.findVersionOfVolatileRows(scans);
      if (block.findBranch().isPresent()) {
        // No routed read is recorded, which would tell whether the query has used now().
        block.markStartTimeRead();
        if (committedVersion.isPresent()) {
          throw KeyedWrites.createCommittedError(
              settings.getValue(Setting.IDEMPOTENCY_KEY),
              committedVersion.getAsLong(),
              "on a branch, a query cannot read the volatile values that the first run wrote");
        }
      }
      if (committedVersion.isEmpty()) {
        return openPage(translation, source, ExpectedSchemas.NONE, cancellation);
      }
      return openPage(
          translation,
          new ReadSource.Selected(new VersionSelector.Exact(committedVersion.getAsLong())),
          ExpectedSchemas.NONE,
          cancellation);
    }
    List<Rows> opened = new ArrayList<>(1);
    try {
      dialect.runQuery(
          statement,
          () -> {
            block.openVersion(statement.guessDatasets());
            return openContext(cancellation);
          },
          (translation, schemas) -> {
            opened.add(openPage(translation, block.getReadSource(), schemas, cancellation));
            block.recordRead(translation.sql(), schemas.fingerprints().keySet());
          });
    } catch (RuntimeException e) {
      opened.forEach(rows -> rows.closer().run());
      throw e;
    }
    return opened.getLast();
  }

  private static Rows createUnlockResult() {
    return Rows.ofText(List.of("pg_advisory_unlock_all"), List.of(List.of("")));
  }

  private Rows showSettings(@Nullable String name) {
    if (name == null) {
      return Rows.ofText(
          List.of("name", "setting"),
          settings.getAllValues().entrySet().stream()
              .map(entry -> List.of(entry.getKey(), entry.getValue()))
              .toList());
    }
    Setting setting = Setting.fromName(name);
    return Rows.ofText(List.of(setting.getName()), List.of(List.of(settings.getValue(setting))));
  }

  /** Returns the types of {@code statement}. It does not fix the version of the transaction. */
  StatementDescription describe(ParsedStatement statement, Cancellation cancellation) {
    return switch (statement.getCommand()) {
      case Command.Query _ ->
          describeInContext(
              statement, cancellation, context -> describeTranslation(statement, context));
      case Command.Write _ when statement.hasUntypedParameter() ->
          describeInContext(
              statement, cancellation, context -> describeTranslation(statement, context));
      case Command.SystemQuery(CatalogQuery query) when block.hasVersion() ->
          systemQueries.describeInTransaction(statement, query, cancellation);
      case Command.SystemQuery(CatalogQuery query) ->
          describeInContext(
              statement,
              cancellation,
              context -> systemQueries.describeSystemQuery(statement, query, context));
      case Command.Fetch fetch ->
          new StatementDescription(openCursorRows(fetch).columns(), List.of(), Set.of());
      case Command.DeclareCursor declare ->
          describe(statement.parseNestedQuery(declare.query()), cancellation);
      case Command.UnlockAll _ ->
          new StatementDescription(createUnlockResult().columns(), List.of(), Set.of());
      case Command.Show show ->
          new StatementDescription(showSettings(show.name()).columns(), List.of(), Set.of());
      default -> new StatementDescription(List.of(), List.of(), Set.of());
    };
  }

  static List<String> listParameterTypes(
      ParsedStatement statement, List<String> engineTypes, Translation translation) {
    List<String> types = new ArrayList<>(engineTypes);
    types.addAll(Collections.nCopies(statement.getParameterCount() - types.size(), "VARCHAR"));
    translation
        .parameterTypes()
        .forEach(
            (number, type) -> types.set(number - 1, Constants.getWireTypeName(type.engineName())));
    return types;
  }

  private StatementDescription describeTranslation(
      ParsedStatement statement, QueryContext context) {
    Translation translation =
        dialect.translate(
            createStatement(statement.getSql(), statement.listUnboundParameters()), context);
    StatementDescription bound =
        statement.getCommand() instanceof Command.Query
            ? describeQuery(statement, translation, context)
            : new StatementDescription(List.of(), List.of(), Set.of());
    if (bound.tables().size() == 1 && statement.getParameterCount() == 0) {
      context
          .snapshot()
          .findTable(Iterables.getOnlyElement(bound.tables()))
          .ifPresent(table -> recordDescription(statement.getSql(), table));
    }
    List<String> parameterTypes =
        listParameterTypes(statement, bound.parameterTypes(), translation);
    return new StatementDescription(
        Rows.restoreColumns(bound.columns(), translation), parameterTypes, bound.tables());
  }

  /** Some arguments must be constants for DuckDB, as they are once the values are bound. */
  private StatementDescription describeQuery(
      ParsedStatement statement, Translation translation, QueryContext context) {
    try {
      return services.engine().describe(context, translation.sql());
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.INVALID_SQL || statement.getParameterCount() == 0) {
        throw e;
      }
      List<Expression> samples = statement.listSampleParameters(translation.parameterTypes());
      return services
          .engine()
          .describe(
              context,
              dialect.translate(createStatement(statement.getSql(), samples), context).sql());
    }
  }

  private StatementDescription describeInContext(
      ParsedStatement statement,
      Cancellation cancellation,
      Function<QueryContext, StatementDescription> describer) {
    if (block.hasVersion()) {
      return describer.apply(openContext(cancellation));
    }
    // The commit that a retry repeats may have dropped or altered the statement's tables.
    Optional<VersionSelector> replayVersion =
        block.getState() != TransactionBlock.State.IDLE
                && statement.getCommand() instanceof Command.Write
            ? block.findReplayVersion(statement.getSelector())
            : Optional.empty();
    VersionSelector selector = replayVersion.orElse(block.mergeSelector(statement.getSelector()));
    try (LazyContext context =
        new LazyContext(selector, createStatement(statement.getSql(), List.of()), cancellation)) {
      return describer.apply(
          statement.getCommand() instanceof Command.SystemQuery(CatalogQuery query)
                  && query.onlyAssignsSettings()
              ? context.get()
              : context.getOnBranch());
    }
  }

  /** Returns the context of a query in the session's transaction. */
  QueryContext openContext(Cancellation cancellation) {
    return configureContext(block.openTransaction().getQueryContext(), cancellation);
  }

  QueryContext configureContext(QueryContext context, Cancellation cancellation) {
    return context.toBuilder()
        .setDefaultDataset(settings.getDefaultDataset())
        .setTimeout(settings.getStatementTimeout())
        .setNow(block.getStartTime())
        .setCancellation(cancellation)
        .build();
  }

  /** Opens the selected version at the first use, so that a warm translation reads nothing. */
  private final class LazyContext implements Supplier<QueryContext>, AutoCloseable {
    private final VersionSelector selector;
    private final Dialect.Statement statement;
    private final Cancellation cancellation;
    private @Nullable OpenSnapshot opened;
    private @Nullable OpenBranch branch;
    private int pageCount;

    LazyContext(VersionSelector selector, Dialect.Statement statement, Cancellation cancellation) {
      this.statement = statement;
      this.selector = selector;
      this.cancellation = cancellation;
    }

    @Override
    public QueryContext get() {
      Grants grants = settings.applyMaxStaleness(principal).grants();
      if (opened == null) {
        opened =
            services
                .snapshots()
                .openSnapshot(selector, statement.guessDatasets(), grants.maxStaleness());
      }
      settings.checkOwnCommits(selector, opened.snapshot().getVersion());
      return configureContext(
          QueryContext.of(opened.snapshot(), services.snapshots().createAccessPolicy(grants)),
          cancellation);
    }

    /** Like {@link #get}, on the session's branch if it has one. Call it once. */
    QueryContext getOnBranch() {
      QueryContext context = get();
      String name = block.findBranch().orElse(null);
      if (name == null) {
        return context;
      }
      branch =
          services
              .transactions()
              .openBranch(
                  context.snapshot(),
                  name,
                  principal.getDatasetRights().withReadPolicy(context.accessPolicy()));
      return context.toBuilder().setSnapshot(branch.snapshot()).build();
    }

    /** A retry reads the version that its translation has seen, so its schemas match. */
    ReadSource getReadSource() {
      boolean isRetry = pageCount++ > 0;
      if (opened != null) {
        settings.recordStaleness(opened.findStalenessMillis());
      }
      return isRetry && opened != null
          ? new ReadSource.Leased(
              opened.snapshot().getVersion(), opened.snapshot().getRootRef(), null)
          : new ReadSource.Selected(selector);
    }

    @Override
    public void close() {
      if (branch != null) {
        branch.close();
      }
      if (opened != null) {
        opened.close();
      }
    }
  }
}
