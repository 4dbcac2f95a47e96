package dev.lockstep.postgres.session;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.Cancellation;
import dev.lockstep.query.QueryContext;
import dev.lockstep.sql.postgres.SessionInput;
import dev.lockstep.transaction.Operation;
import dev.lockstep.transaction.Transaction;
import dev.lockstep.transaction.dml.RowOutcome;
import dev.lockstep.transaction.sql.DmlStatement;
import dev.lockstep.transaction.sql.StatementParser;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Applies executions of {@code template} with the effect of running them in order, in few
 * operations. See journal/postgres-batches.md.
 */
record BatchExecutor(
    WriteRunner writes,
    InsertTemplate template,
    Transaction transaction,
    Cancellation cancellation) {
  /** With more keys, ON CONFLICT reads their range, and conflicts with writers of other keys. */
  private static final int MAX_ROUND_ROW_COUNT = 256;

  /** Bounds the rows that a round translates only to defer them, for each row that it applies. */
  private static final int LOOKAHEAD_FACTOR = 4;

  /**
   * Applies all rows or, if it throws, none. Returns the indexes of those with a row count of 0.
   */
  BitSet applyRows(List<List<Parameter>> rows) {
    Optional<BitSet> skippedIndexes =
        writes.runRegistered(template.statement(), cancellation, () -> applyDirectly(rows));
    if (skippedIndexes.isPresent()) {
      return skippedIndexes.get();
    }
    if (!template.hasConflictClause()) {
      applyInsert(rows, _ -> {});
      return new BitSet();
    }
    Transaction.Savepoint savepoint = transaction.createSavepoint();
    try {
      return applyInRounds(rows);
    } catch (RuntimeException e) {
      transaction.rollBackTo(savepoint);
      throw e;
    }
  }

  /** Each round applies the first pending row of each key. */
  private BitSet applyInRounds(List<List<Parameter>> rows) {
    BitSet skippedIndexes = new BitSet();
    BitSet pendingIndexes = new BitSet();
    pendingIndexes.set(0, rows.size());
    int maxRowCount = MAX_ROUND_ROW_COUNT;
    while (!pendingIndexes.isEmpty()) {
      List<Integer> indexes = pendingIndexes.stream().limit(maxRowCount).boxed().toList();
      List<RowOutcome> outcomes = new ArrayList<>();
      applyInsert(Lists.transform(indexes, rows::get), outcomes::add);
      checkState(
          outcomes.size() == indexes.size(),
          "outcomeCount=%s differs from rowCount=%s",
          outcomes.size(),
          indexes.size());
      int completedCount = 0;
      for (int position = 0; position < indexes.size(); position++) {
        if (outcomes.get(position) != RowOutcome.DEFERRED) {
          pendingIndexes.clear(indexes.get(position));
          skippedIndexes.set(indexes.get(position), outcomes.get(position) == RowOutcome.SKIPPED);
          completedCount++;
        }
      }
      maxRowCount = Math.min(MAX_ROUND_ROW_COUNT, LOOKAHEAD_FACTOR * completedCount);
    }
    return skippedIndexes;
  }

  /** Each call has a whole timeout, as one of the executions that it replaces would. */
  private void applyInsert(List<List<Parameter>> rows, Consumer<RowOutcome> outcomeListener) {
    Operation insert = createInsert(rows, outcomeListener);
    var _ =
        writes.runRegistered(
            template.statement(), cancellation, () -> transaction.apply(insert, cancellation));
  }

  private Operation createInsert(List<List<Parameter>> rows, Consumer<RowOutcome> outcomeListener) {
    return writes.createOperation(
        template.repeatRow(rows.size()),
        rows.stream().flatMap(List::stream).toList(),
        EnumSet.noneOf(SessionInput.class),
        outcomeListener);
  }

  private Optional<BitSet> applyDirectly(List<List<Parameter>> rows) {
    if (template.listParameterNumbers().contains(0)) {
      return Optional.empty();
    }
    QueryRunner queries = writes.queries();
    ParsedStatement statement = template.statement();
    QueryContext context =
        transaction.getQueryContext().toBuilder().setCancellation(cancellation).build();
    String sql =
        queries
            .createTranslator(
                writes.bindStatement(statement, rows.getFirst()),
                EnumSet.noneOf(SessionInput.class))
            .apply(context);
    var insert =
        (DmlStatement.Insert)
            StatementParser.parse(sql, List.of(), writes.settings().getDefaultDataset());
    Table table = context.snapshot().findTable(insert.target().table()).orElse(null);
    // ON CONFLICT needs the right to read, and an upsert does not.
    if (table == null
        || (table.getSchema().hasPrimaryKey()
            && !writes.principal().grants().canRead(insert.target().table().dataset()))) {
      return Optional.empty();
    }
    StoredRows storedRows = new StoredRows(writes.services().engine(), context, transaction, table);
    return ParameterRows.convertRows(
            template, insert, table.getSchema(), rows, queries.getTimeZone())
        .flatMap(new DirectBatch(storedRows, template, insert)::applyRows);
  }
}
