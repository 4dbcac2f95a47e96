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

/**
 * One statement of a page.
 *
 * @param isAggregated whether SQL computes the digest, which takes other paths through the engine
 * @param usesList whether it has a list expression, which only DuckDB executes
 */
record Select(Scan scan, boolean isAggregated, boolean usesList) {
  private static final String DIGEST_COLUMNS = "count(*), coalesce(sum(" + Row.HASH_SQL + "), 0)";

  static Select generateSelect(Scan scan, RandomGenerator random) {
    return new Select(
        scan,
        scan.table().kind() == Table.Kind.LEDGER || random.nextInt(3) == 0,
        random.nextInt(8) == 0);
  }

  String toSql() {
    String sql = Requests.formatSelect(isAggregated ? DIGEST_COLUMNS : "*", scan);
    String keyword = scan.filter().equals(Filter.ALL) ? " WHERE" : " AND";
    return usesList ? sql + keyword + " array_length(ARRAY[id, bucket], 1) = 2" : sql;
  }

  ScanResult decodeResult(JsonNode result) {
    String executor = result.at("/stats/executor").textValue();
    JsonNode rows = result.required("rows");
    if (isAggregated) {
      Digest digest =
          new Digest(rows.requiredAt("/0/0").asLong(), rows.requiredAt("/0/1").asLong());
      return new ScanResult(scan, List.of(), digest, executor);
    }
    List<String> columns = result.required("columns").findValuesAsText("name");
    Digest digest = Digest.summarizeRows(rows.valueStream().map(row -> decodeRow(columns, row)));
    return new ScanResult(scan, columns, digest, executor);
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
