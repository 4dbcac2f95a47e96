package dev.lockstep.query.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ExplainAnalyzeTest extends EngineTestBase {
  @Test
  void listsEachOperatorWithTheRowsOfAllWorkers() {
    engine = openEngine(config -> config.setThreadCount(4).setRowsPerWorker(500));
    warehouse.createTable("f.t", "id INTEGER");
    List<Object[]> rows = IntStream.range(0, 40_000).mapToObj(id -> new Object[] {id}).toList();
    Lists.partition(rows, 2_000)
        .forEach(part -> warehouse.write("f.t", warehouse.stageRows("f.t", part)));

    String plan =
        query(
            "EXPLAIN ANALYZE SELECT id % 10, count(*) FROM f.t WHERE id % 2 = 0 AND id >= 10000 GROUP BY 1");

    assertThat(plan.replaceAll(" time=\\d+\\.\\d\\dms", " TIME"))
        .contains(
            "operator aggregate rows=5 TIME;"
                + "operator   table_scan f.t rows=15000 TIME;result rows=5");
  }
}
