package dev.lockstep.query.bind;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.sql.filter.ConstantEvaluator;
import dev.lockstep.query.sql.filter.ConstantFolder;
import dev.lockstep.query.sql.template.StatementParser;
import dev.lockstep.sql.ResultColumn;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The caches that the binders of all statements share. Thread-safe. */
public final class StatementCaches {
  private static final long MAX_CACHED_CHARACTERS = 4 << 20;

  private final PlanCache plans = new PlanCache(this);
  private final StatementParser parser = new StatementParser();
  final AnalysisCache analyses = new AnalysisCache();
  final ConstantEvaluator constants = new ConstantEvaluator();

  private final InstantSource clock;
  final boolean pruningEnabled;

  /** Whether the node keeps the metadata of a table up to date. */
  final Predicate<TableName> isFollowed;

  private final Cache<String, List<ResultColumn>> subqueryColumns =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_CHARACTERS)
          .weigher((String sql, List<ResultColumn> _) -> sql.length())
          .build();

  public StatementCaches(
      InstantSource clock, boolean pruningEnabled, Predicate<TableName> isFollowed) {
    this.isFollowed = isFollowed;
    this.clock = clock;
    this.pruningEnabled = pruningEnabled;
  }

  /** Returns a binder for one execution. All its statements see the same {@code now()}. */
  public StatementBinder createBinder(Execution execution, QueryContext context) {
    return createLazyBinder(() -> execution, context);
  }

  /** Like {@link #createBinder}, but calls {@code execution} only when it needs DuckDB. */
  public StatementBinder createLazyBinder(Supplier<Execution> execution, QueryContext context) {
    return new StatementBinder(this, execution, context);
  }

  /** Returns a folder that gives {@code now()} the value {@code now}, or none if it is null. */
  public ConstantFolder createFolder(Execution execution, @Nullable Instant now) {
    return new ConstantFolder(constants, execution, now);
  }

  public StatementParser getParser() {
    return parser;
  }

  public PlanCache getPlans() {
    return plans;
  }

  public Instant readClock() {
    return clock.instant();
  }

  /** Returns the {@code now()} of {@code context}, or else the current time. */
  public Instant resolveNow(QueryContext context) {
    return Objects.requireNonNullElseGet(context.now(), clock::instant);
  }

  /** Returns the columns of a view's query over empty tables. */
  List<ResultColumn> describeSubquery(Execution execution, String sql) {
    List<ResultColumn> columns = subqueryColumns.getIfPresent(sql);
    if (columns == null) {
      columns = execution.describeColumns("FROM " + sql);
      subqueryColumns.put(sql, columns);
    }
    return columns;
  }
}
