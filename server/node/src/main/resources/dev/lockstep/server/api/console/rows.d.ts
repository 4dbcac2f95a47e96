// The rows of the system tables, and other responses of the HTTP API.

export interface NodeRow {
  node: string;
  state: "ready" | "warming" | "impaired" | "unreachable";
  url: string;
  zone: string;
  duties: string;
  core_count: number;
  is_sequencer: boolean | null;
  version: number | null;
  start_time: string | null;
  cpu_cores: number | null;
  max_pause_ms: number | null;
  statements_per_s: number | null;
  statement_p50_ms: number | null;
  statement_p99_ms: number | null;
  commits_per_s: number | null;
  commit_p99_ms: number | null;
  queued_requests: number | null;
  heap_bytes: number | null;
  max_heap_bytes: number | null;
  resident_bytes: number | null;
  disk_cache_bytes: number | null;
  failing_table_count: number | null;
}

export interface HistoryRow {
  start_time: string;
  kind: "query" | "commit";
  success_count: number;
  refusal_count: number;
  failure_count: number;
  p50_ms: number | null;
  p99_ms: number | null;
}

export interface TableRow {
  table_schema: string;
  table_name: string;
  state: "ok" | "stalled" | "behind" | "throttled";
  backlog: number;
  last_commit_time: string | null;
  stored_row_count: number | null;
  stored_bytes: number | null;
  file_count: number | null;
  pending_delete_count: number | null;
}

export interface ShardRow {
  dataset: string;
  key_column: string | null;
  start_key: string | null;
  end_key: string | null;
  node: string;
  state: string;
  dataset_query_cores: number;
}

export interface JobRow {
  node: string;
  kind: string;
  table_schema: string;
  table_name: string;
  elapsed_ms: number;
  input_file_count: number;
  input_bytes: number;
}

export interface CommitRow {
  version: number;
  commit_time: string;
  idempotency_key: string;
  message: string;
  table_count: number;
  table_names: string;
}

export interface QueryLogRow {
  end_time: string;
  node: string;
  tenant: string;
  outcome: string;
  executor: string | null;
  elapsed_ms: number;
  queue_ms: number;
  parse_ms: number | null;
  plan_ms: number | null;
  fetch_ms: number | null;
  cpu_ms: number | null;
  sql: string;
}

export interface SystemTables {
  nodes: NodeRow;
  request_history: HistoryRow;
  table_storage: TableRow;
  shards: ShardRow;
  maintenance_jobs: JobRow;
  commits: CommitRow;
  query_log: QueryLogRow;
}

export interface RunningStatement {
  id: string;
  node: string;
  elapsed_ms: number;
  token_id: string;
  sql: string;
}

export interface QueryResult {
  columns: { name: string; type: string }[];
  rows: unknown[][];
  stats: { executor: string; file_count?: number; node_count?: number };
}

/** A view of the console. Its refreshers run concurrently, and each may fail by itself. */
export interface Page {
  element: HTMLElement;
  refreshers: (() => Promise<void>)[];
}
