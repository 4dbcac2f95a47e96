package dev.lockstep.postgres.session;

import com.google.common.collect.Lists;
import dev.lockstep.postgres.catalog.CatalogEnvironment;
import dev.lockstep.postgres.catalog.CatalogQuery;
import dev.lockstep.postgres.command.Command;
import dev.lockstep.query.Cancellation;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryResult;
import dev.lockstep.query.StatementDescription;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.query.PageWriter;
import dev.lockstep.server.query.QueryRequest;
import dev.lockstep.server.query.RowCursor;
import dev.lockstep.server.query.SqlStatement;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs and describes the commands that return rows, with a session's rights and settings. */
final class QueryRunner {
  private final NodeServices services;
  private final Principal principal;
  private final Settings settings;
  private final TransactionBlock block;

  QueryRunner(
      NodeServices services, Principal principal, Settings settings, TransactionBlock block) {
    this.services = services;
    this.principal = principal;
    this.settings = settings;
    this.block = block;
  }

  ZoneId getTimeZone() {
    return settings.getTimeZone();
  }

  /** Runs a query outside any transaction, on a node whose caches hold its dataset. */
  void runRouted(SqlStatement statement, Cancellation cancellation, Consumer<Rows> consumer) {
    services
        .queries()
        .executePage(
            principal,
            createRequest(List.of(statement), cancellation),
            new PageWriter() {
              @Override
              public void startPage(long version) {
                settings.recordVersion(Setting.READ_VERSION, version);
              }

              @Override
              public void writeResult(RowCursor cursor) {
                consumer.accept(new Rows(cursor.getColumns(), cursor::readRow, () -> {}));
              }
            });
  }

  /** Starts {@code command} on this node, in the session's transaction. */
  Rows openRows(
      Command.WithRows command, List<@Nullable Object> parameters, Cancellation cancellation) {
    return switch (command) {
      case Command.Query(String sql) ->
          recordRead(
              services
                  .localExecutor()
                  .openResult(
                      principal,
                      openContext(cancellation),
                      new SqlStatement(sql, new ArrayList<>(parameters))),
              () -> {});
      case Command.SystemQuery(CatalogQuery query) -> {
        QueryContext context = openContext(cancellation);
        InternalSession session = services.engine().openSession(context);
        try {
          yield recordRead(
              query.execute(session, createEnvironment(context), parameters), session::close);
        } catch (RuntimeException e) {
          session.close();
          throw e;
        }
      }
      case Command.Show show -> showSettings(show.name());
    };
  }

  private Rows recordRead(QueryResult result, Runnable closer) {
    block.openTransaction().recordScans(result.getScans());
    return new Rows(
        Lists.transform(result.getColumns(), CatalogQuery::restoreLabel),
        result::readRow,
        () -> {
          result.close();
          closer.run();
        });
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

  /** Returns the types of {@code command}. It does not fix the version of the transaction. */
  StatementDescription describe(
      Command.WithRows command, int parameterCount, Cancellation cancellation) {
    return switch (command) {
      case Command.Query(String sql) ->
          describeInContext(cancellation, context -> services.engine().describe(context, sql));
      case Command.SystemQuery(CatalogQuery query) ->
          describeInContext(
              cancellation,
              context -> {
                try (InternalSession session = services.engine().openSession(context);
                    QueryResult result =
                        query.execute(
                            session,
                            createEnvironment(context),
                            Arrays.asList(new Object[parameterCount]))) {
                  return new StatementDescription(
                      Lists.transform(result.getColumns(), CatalogQuery::restoreLabel),
                      List.of(),
                      Set.of());
                }
              });
      case Command.Show show ->
          new StatementDescription(showSettings(show.name()).columns(), List.of(), Set.of());
    };
  }

  private StatementDescription describeInContext(
      Cancellation cancellation, Function<QueryContext, StatementDescription> describer) {
    if (block.findTransaction().isPresent()) {
      return describer.apply(openContext(cancellation));
    }
    QueryRequest request = createRequest(List.of(), cancellation);
    try (var opened = services.snapshots().openSnapshot(request.selector(), List.of())) {
      return describer.apply(request.createContext(principal, opened.snapshot()));
    }
  }

  /** Returns the context of a query in the session's transaction. */
  QueryContext openContext(Cancellation cancellation) {
    return createRequest(List.of(), cancellation)
        .configureContext(block.openTransaction().getQueryContext());
  }

  private QueryRequest createRequest(List<SqlStatement> statements, Cancellation cancellation) {
    return new QueryRequest(
        statements,
        settings.getSelector(),
        settings.getDefaultDataset(),
        settings.getStatementTimeout(),
        cancellation);
  }

  private CatalogEnvironment createEnvironment(QueryContext context) {
    return new CatalogEnvironment(
        services.engine(), context, principal.grants(), settings.getAllValues());
  }
}
