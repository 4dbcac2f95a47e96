package dev.lockstep.query.engine;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Streams;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.duckdb.RowSource;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.executor.operator.group.RollupDecision;
import dev.lockstep.executor.rollup.RollupDefinition;
import dev.lockstep.executor.rows.Batches;
import dev.lockstep.executor.rows.MemoryAccount;
import dev.lockstep.executor.rows.RowBuffer;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.bind.BoundScan;
import dev.lockstep.query.bind.BoundStatement;
import dev.lockstep.query.bind.BoundView;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Has the Java executor compute the materialized views of a statement that DuckDB runs, because
 * only it reads partial aggregates.
 */
record ViewSources(Components components, Execution execution, QueryContext context) {
  /** The rows of a view. The ids of {@code columns} count from 1. */
  record Rows(List<Column> columns, Batch batch) {
    static Rows read(List<ValueType> types, BatchSource source, MemoryAccount memory) {
      List<Column> columns = new ArrayList<>();
      for (ValueType type : types) {
        int id = columns.size() + 1;
        columns.add(new Column(id, Column.getPhysicalName(id), toColumnType(type), true));
      }
      RowBuffer buffer = new RowBuffer(memory);
      for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
        buffer.appendBatch(batch);
      }
      return new Rows(columns, buffer.getRows());
    }

    private static ColumnType toColumnType(ValueType type) {
      return type.kind() == ValueType.Kind.HUGEINT
          ? ColumnType.ofDecimal(ColumnType.MAX_DECIMAL_PRECISION, 0)
          : RollupDefinition.findColumnType(type)
              .orElseThrow(() -> new UnsupportedPlanException("column of type " + type));
    }

    private BatchSource openPass(List<Column> selected) {
      return new BatchSource() {
        private int position;

        @Override
        public @Nullable Batch readBatch() {
          int count = Math.min(Batch.TARGET_ROW_COUNT, batch.rowCount() - position);
          if (count == 0) {
            return null;
          }
          position += count;
          List<Vector> vectors =
              selected.stream().map(column -> batch.getVector(column.id() - 1)).toList();
          return Batches.copyRange(new Batch(vectors, batch.rowCount()), position - count, count);
        }

        @Override
        public void close() {}
      };
    }
  }

  /** Returns the SQL of {@code statement}. {@code scans} renders the tables that it still reads. */
  String renderStatement(BoundStatement statement, Function<BoundScan, String> scans) {
    Map<String, Optional<String>> subqueriesByQuery = new HashMap<>();
    return renderWith(
        statement,
        scans,
        view ->
            subqueriesByQuery.computeIfAbsent(
                view.renderQuery(),
                sql -> computeRows(view, sql).map(rows -> registerRows(view, rows))));
  }

  /** DuckDB would compute the view from the live rows alone, and with its own estimates. */
  private Optional<Rows> computeRows(BoundView view, String sql) {
    boolean hasArchive = view.rollup().hasArchive();
    JavaRun run = createRun(sql);
    if (hasArchive) {
      run.disableFallback();
    }
    Optional<Rows> rows =
        run.computeViewRows(
            /* needsPartials= */ !hasArchive
                && !RollupDefinition.decode(view.rollup()).hasSketch());
    if (hasArchive && rows.isEmpty()) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "only the Java executor reads the archive of view %s, and it stopped for: %s; filter the view by its keys"
              .formatted(view.name(), run.getFallbackReason()));
    }
    return rows;
  }

  /** Returns what {@link #renderStatement} would decide. */
  List<RollupDecision> listDecisions(BoundStatement statement) {
    List<RollupDecision> decisions = new ArrayList<>();
    var _ =
        renderWith(
            statement,
            BoundScan::renderEmpty,
            view -> {
              createRun(view.renderQuery())
                  .planScans()
                  .ifPresent(scans -> decisions.addAll(scans.rollups()));
              return Optional.empty();
            });
    return decisions;
  }

  private static String renderWith(
      BoundStatement statement,
      Function<BoundScan, String> scans,
      Function<BoundView, Optional<String>> views) {
    return statement
        .renderer()
        .render(
            new BoundStatement.Subqueries() {
              @Override
              public String renderScan(BoundScan scan) {
                return scans.apply(scan);
              }

              @Override
              public Optional<String> renderView(BoundView view) {
                return views.apply(view);
              }
            });
  }

  private JavaRun createRun(String sql) {
    return new JavaRun(
        components,
        components.executorResources(),
        new LazyExecution(components, context, execution),
        context,
        sql,
        List.of());
  }

  private String registerRows(BoundView view, Rows rows) {
    String source =
        execution.registerRowSource(
            new RowSource(rows.columns, rows.batch.rowCount(), rows::openPass));
    return Streams.zip(
            rows.columns.stream(),
            view.columns().stream(),
            (physical, column) ->
                "CAST(%s AS %s) AS %s"
                    .formatted(physical.name(), column.type(), Identifiers.quote(column.name())))
        .collect(joining(", ", "(SELECT ", " FROM " + source + ")"));
  }
}
