package dev.lockstep.query.live;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import java.util.List;
import java.util.Optional;

/** A table of {@code information_schema} whose rows the node supplies through {@link LiveRows}. */
public enum LiveTable {
  QUERY_LOG(
      """
      end_time TIMESTAMPTZ, node VARCHAR, tenant VARCHAR, token_id VARCHAR, dataset VARCHAR,
      outcome VARCHAR, executor VARCHAR, row_count BIGINT, elapsed_ms DOUBLE, snapshot_ms DOUBLE,
      queue_ms DOUBLE, parse_ms DOUBLE, plan_ms DOUBLE, fetch_ms DOUBLE, execute_ms DOUBLE,
      cpu_ms DOUBLE, sql VARCHAR"""),
  NODES(
      """
      node VARCHAR, state VARCHAR, url VARCHAR, zone VARCHAR, duties VARCHAR, core_count INTEGER,
      is_sequencer BOOLEAN, version BIGINT, start_time TIMESTAMPTZ, cpu_cores DOUBLE,
      max_pause_ms DOUBLE, statements_per_s DOUBLE, statement_p50_ms DOUBLE,
      statement_p99_ms DOUBLE, commits_per_s DOUBLE, commit_p99_ms DOUBLE, queued_requests BIGINT,
      heap_bytes BIGINT, max_heap_bytes BIGINT, resident_bytes BIGINT, disk_cache_bytes BIGINT,
      failing_table_count BIGINT"""),
  REQUEST_HISTORY(
      """
      start_time TIMESTAMPTZ, kind VARCHAR, success_count BIGINT, refusal_count BIGINT,
      failure_count BIGINT, p50_ms DOUBLE, p99_ms DOUBLE, max_ms DOUBLE"""),
  COMMITS(
      """
      version BIGINT, commit_time TIMESTAMPTZ, idempotency_key VARCHAR, message VARCHAR,
      table_count INTEGER, table_names VARCHAR"""),
  TABLE_STORAGE(
      """
      table_schema VARCHAR, table_name VARCHAR, state VARCHAR, backlog BIGINT,
      last_commit_version BIGINT, last_commit_time TIMESTAMPTZ, stored_row_count BIGINT,
      stored_bytes BIGINT, file_count BIGINT, deleted_row_count BIGINT,
      pending_delete_count BIGINT"""),
  SHARDS(
      """
      dataset VARCHAR, key_column VARCHAR, start_key VARCHAR, end_key VARCHAR, node VARCHAR,
      state VARCHAR, dataset_query_cores DOUBLE"""),
  MAINTENANCE_JOBS(
      """
      node VARCHAR, kind VARCHAR, table_schema VARCHAR, table_name VARCHAR,
      start_time TIMESTAMPTZ, elapsed_ms DOUBLE, input_file_count INTEGER, input_bytes BIGINT""");

  @SuppressWarnings("ImmutableEnumChecker") // Column is an immutable record.
  private final ImmutableList<Column> columns;

  LiveTable(String declaration) {
    ImmutableList.Builder<Column> declared = ImmutableList.builder();
    int columnId = 0;
    for (String definition : Splitter.on(',').trimResults().split(declaration)) {
      List<String> words = Splitter.on(' ').splitToList(definition);
      declared.add(
          new Column(
              ++columnId,
              words.getFirst(),
              ColumnType.of(TypeKind.valueOf(words.getLast())),
              /* nullable= */ true));
    }
    columns = declared.build();
  }

  public static Optional<LiveTable> findTable(String name) {
    return Enums.getIfPresent(LiveTable.class, Ascii.toUpperCase(name)).toJavaUtil();
  }

  /** Returns whether the rows depend on the version being read. */
  public boolean isVersioned() {
    return switch (this) {
      case COMMITS, TABLE_STORAGE, SHARDS -> true;
      case QUERY_LOG, NODES, REQUEST_HISTORY, MAINTENANCE_JOBS -> false;
    };
  }

  public List<Column> getColumns() {
    return columns;
  }

  public int getColumnIndex(String name) {
    return columns.stream().map(Column::name).toList().indexOf(name);
  }
}
