package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.Futures;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.QueryContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FollowCommitsTest extends EngineTestBase {
  @Test
  void findsTheColumnThatMostScansLookUp() {
    warehouse.createTable("f.t", "tenant INTEGER, created TIMESTAMP");
    long tableId = warehouse.getTable("f.t").getId();
    assertThat(engine.findLookupColumn(tableId)).isEmpty();

    IntStream.range(0, 10).forEach(i -> query("FROM f.t WHERE tenant IN (?, 11)", i));
    assertThat(engine.findLookupColumn(tableId)).hasValue(1);

    IntStream.range(0, 20).forEach(i -> query("FROM f.t WHERE tenant > ?", i));
    assertThat(engine.findLookupColumn(tableId)).hasValue(0);
  }

  @Test
  void readsOlderVersionsAfterCompaction() throws InterruptedException {
    warehouse.createTable("f.t", "k INTEGER, v VARCHAR", "k");
    warehouse.insert("f.t", row(1, "a"));
    QueryContext beforeLoad = createContext();
    warehouse.insert("f.t", row(2, "b"));
    query("FROM f.t");
    QueryContext atLoad = createContext();
    warehouse.insert("f.t", row(1, "A"));
    warehouse.compact(engine, "f.t");

    assertThat(query("FROM f.t ORDER BY k")).isEqualTo("1,A;2,b");
    assertThat(query(atLoad, "FROM f.t ORDER BY k")).isEqualTo("1,a;2,b");
    assertThat(query(beforeLoad, "FROM f.t")).isEqualTo("1,a");
  }

  @Test
  void answersWithoutARequestAfterAPrefetch() throws InterruptedException {
    warehouse.createTable("f.t", "v INTEGER");
    warehouse.createTable("f.unread", "v INTEGER");
    warehouse.insert("f.t", row(1));
    query("FROM f.t");
    for (int round = 0; round < 2; round++) {
      warehouse.insert("f.t", row(2));
      warehouse.insert("f.unread", row(2));
      warehouse.store.resetCounts();

      engine.prefetch(warehouse.getSnapshot(), "f");
      awaitBackgroundWork(engine);

      assertThat(warehouse.store.getRequestCount()).isOne();
      assertThat(getStats("FROM f.t").cacheMissCount()).isZero();
    }
    warehouse.compact(openEngine(config -> config.setDecodedFileBytes(0)), "f.t");
    engine.prefetch(warehouse.getSnapshot(), "f");
    awaitBackgroundWork(engine);
    assertThat(getStats("FROM f.t").cacheMissCount()).isZero();
    assertThat(query("SELECT sum(v) FROM f.t")).isEqualTo("5");
  }

  @Test
  void readsFilesWhenACommitsFileIsGone() throws InterruptedException {
    warehouse.createTable("f.t", "v INTEGER");
    warehouse.insert("f.t", row(1));
    query("FROM f.t");
    warehouse.insert("f.t", row(2));
    String pack = warehouse.getLastFileLocation("f.t").objectKey();
    warehouse.compact(openEngine(config -> config.setDecodedFileBytes(0)), "f.t");
    warehouse.objects.deleteObjects(List.of(pack));

    assertThat(query("SELECT sum(v) FROM f.t")).isEqualTo("3");
  }

  @Test
  void givesEachConcurrentReaderItsOwnVersion() throws InterruptedException {
    warehouse.createTable("f.events", "n BIGINT");
    warehouse.createTable("f.totals", "k INTEGER, total BIGINT", "k");
    AtomicReference<QueryContext> latest = new AtomicReference<>(createContext());
    AtomicBoolean done = new AtomicBoolean();
    String sql =
        "SELECT (SELECT coalesce(sum(n), 0) FROM f.events) - (SELECT coalesce(sum(total), 0) FROM f.totals)";
    Semaphore finishedReads = new Semaphore(0);
    Runnable reader =
        () -> {
          try {
            while (!done.get()) {
              assertThat(query(latest.get(), sql)).isEqualTo("0");
              finishedReads.release();
            }
          } finally {
            finishedReads.release(1_000);
          }
        };
    List<CompletableFuture<Void>> readers =
        Stream.generate(() -> CompletableFuture.runAsync(reader, Futures.VIRTUAL_THREADS))
            .limit(4)
            .toList();
    for (long n = 1; n <= 150; n++) {
      warehouse.commit(
          warehouse.createWrite(
              "f.events", warehouse.stageRows("f.events", List.<Object[]>of(row(n)))),
          warehouse.createWrite(
              "f.totals",
              warehouse.stageRows("f.totals", List.<Object[]>of(row(0, n * (n + 1) / 2)))));
      latest.set(createContext());
      engine.prefetch(warehouse.getSnapshot(), List.of(new TableName("f", "totals")));
      finishedReads.acquire(3);
    }
    done.set(true);
    readers.forEach(Futures::await);
  }

  @Test
  void neverServesADroppedTableOrColumn() throws InterruptedException {
    warehouse.createTable("f.t", "k INTEGER, v VARCHAR");
    warehouse.insert("f.t", row(1, "old"));
    query("FROM f.t LIMIT 1");
    query("FROM f.t");
    awaitBackgroundWork(engine);

    warehouse.dropColumn("f.t", "v");
    warehouse.addColumn("f.t", "v", "VARCHAR");
    assertThat(query("FROM f.t")).isEqualTo("1,null");
    warehouse.commit(new Change.DropTable(TableTarget.of(warehouse.getTable("f.t"))));
    warehouse.createTable("f.t", "k INTEGER, v VARCHAR");
    assertThat(query("FROM f.t")).isEmpty();
  }
}
