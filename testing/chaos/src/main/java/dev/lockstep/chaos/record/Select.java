package dev.lockstep.chaos.record;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.chaos.history.ScanResult;
import dev.lockstep.chaos.model.Digest;
import dev.lockstep.chaos.model.Filter;
import dev.lockstep.chaos.model.Row;
import dev.lockstep.chaos.model.Scan;
import dev.lockstep.chaos.model.Table;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One statement of a page.
 *
 * @param isAggregated whether SQL computes the digest, which takes other paths through the engine
 * @param usesList whether it has a list expression, which only DuckDB executes
 * @param readsView whether it reads the table's materialized view
 */
record Select(Scan scan, boolean isAggregated, boolean usesList, boolean readsView) {
  private static final String DIGEST_COLUMNS = "count(*), coalesce(sum(" + Row.HASH_SQL + "), 0)";

  static Select generateSelect(Scan scan, RandomGenerator random) {
    boolean filtersViewKey =
        scan.filter().equals(Filter.ALL) || scan.filter().column() == Filter.Column.BUCKET;
    return filtersViewKey && random.nextInt(4) == 0
        ? new Select(scan, true, random.nextInt(8) == 0, true)
        : generateTableSelect(scan, random);
  }

  static Select generateTableSelect(Scan scan, RandomGenerator random) {
    return new Select(
        scan,
        scan.table().kind() == Table.Kind.LEDGER || random.nextInt(3) == 0,
        random.nextInt(8) == 0,
        false);
  }

  String toSql() {
    String sql =
        readsView
            ? "SELECT coalesce(sum(row_count), 0), coalesce(sum(hash_sum), 0) FROM "
                + Requests.formatViewName(scan.table())
                + Requests.formatWhere(scan.filter())
            : Requests.formatSelect(isAggregated ? DIGEST_COLUMNS : "*", scan);
    String keyword = scan.filter().equals(Filter.ALL) ? " WHERE" : " AND";
    return usesList ? sql + keyword + " array_length(ARRAY[bucket, bucket], 1) = 2" : sql;
  }

  ScanResult decodeResult(JsonNode result, @Nullable Filter policy) {
    String executor = result.at("/stats/executor").textValue();
    JsonNode rows = result.required("rows");
    if (isAggregated) {
      Digest digest =
          new Digest(rows.requiredAt("/0/0").asLong(), rows.requiredAt("/0/1").asLong());
      return new ScanResult(scan, List.of(), digest, executor, readsView, policy);
    }
    List<String> columns = result.required("columns").findValuesAsText("name");
    Digest digest = Digest.summarizeRows(rows.valueStream().map(row -> decodeRow(columns, row)));
    return new ScanResult(scan, columns, digest, executor, readsView, policy);
  }

  private static Row decodeRow(List<String> columns, JsonNode values) {
    JsonNode note = values.path(columns.indexOf("note"));
    return new Row(
        values.path(columns.indexOf("id")).asLong(-1),
        values.path(columns.indexOf("bucket")).asLong(-1),
        values.path(columns.indexOf("amount")).asLong(-1),
        note.isNull() ? null : Long.valueOf(note.asLong(-1)));
  }
}
