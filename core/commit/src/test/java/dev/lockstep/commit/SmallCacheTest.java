package dev.lockstep.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A sequencer whose cache is smaller than the metadata of one commit. */
class SmallCacheTest {
  private static final int TABLE_COUNT = 200;

  private final ObjectStore store = new InMemoryObjectStore();
  private final TestCommits commits = new TestCommits(store);
  private final AtomicInteger serialReadCount = new AtomicInteger();

  @AutoClose
  private final CommitService node =
      CommitService.start(
          CommitConfig.forSingleNode(),
          new InMemoryCatalog(),
          store,
          new NodeCache(this::readRange, 100_000));

  @Test
  void readsNoTableInTheSerialSection() {
    commits.commitChanges(node, "schema", TestCommits.createTables(TABLE_COUNT));
    for (int index = 0; index < 10; index++) {
      Outcome outcome =
          commits.commitChanges(
              node,
              "key" + index,
              TestCommits.appendFiles(IntStream.range(0, TABLE_COUNT).toArray()));
      assertThat(outcome).isEqualTo(new Outcome.Committed(2 + index));
    }

    assertThat(serialReadCount).hasValue(0);
  }

  private byte[] readRange(String key, long offset, int length) {
    if (Stream.of(new Throwable().getStackTrace())
        .anyMatch(frame -> frame.getMethodName().equals("decideProposal"))) {
      serialReadCount.incrementAndGet();
    }
    return store.getRange(key, offset, length);
  }
}
