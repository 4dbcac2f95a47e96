package dev.lockstep.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.ByteSource;
import dev.lockstep.parquet.metadata.ChunkLocation;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.parquet.read.VectorDecoder;
import dev.lockstep.parquet.write.ParquetEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class LargePageConcurrencyTest {
  @Test
  void decodesOneLargePageForEachGibibyteOfHeap() throws Exception {
    int maxReaderCount = (int) Math.max(1, Runtime.getRuntime().maxMemory() >> 30);
    ParquetEncoder encoder =
        new ParquetEncoder(
            List.of(new Column(1, "payload", ColumnType.of(TypeKind.VARCHAR), true)));
    encoder.writeRowGroup(List.<Object[]>of(new Object[] {"x".repeat(17 << 20)}));
    byte[] content = encoder.finish();
    ParquetFooter footer = ParquetFooter.read(content);
    ParquetColumn column = footer.getColumns().getFirst();
    ChunkLocation chunk = ChunkLocation.of(footer.getRowGroups().getFirst(), column);
    AtomicInteger readerCount = new AtomicInteger();
    CompletableFuture<Boolean> isReadable = new CompletableFuture<>();
    ByteSource source =
        (offset, length) -> {
          // Only the header of the first page is readable at once.
          if (offset > chunk.offset()) {
            readerCount.incrementAndGet();
            isReadable.join();
          }
          return ByteSource.ofRange(content, 0).readRange(offset, length);
        };

    List<FutureTask<VectorDecoder.Result>> tasks = new ArrayList<>();
    for (int index = 0; index < maxReaderCount + 2; index++) {
      tasks.add(
          new FutureTask<>(
              () -> VectorDecoder.decodeRows(source, column, chunk, 0, 0, new long[1])));
      Thread thread = Thread.ofPlatform().daemon().start(tasks.getLast());
      while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
        LockSupport.parkNanos(100_000);
      }
    }
    int concurrentReaderCount = readerCount.get();
    isReadable.complete(true);

    for (FutureTask<VectorDecoder.Result> task : tasks) {
      assertThat(task.get().dictionary()).hasSize(1);
    }
    assertThat(concurrentReaderCount).isLessThanOrEqualTo(maxReaderCount);
  }
}
