package dev.lockstep.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LoadMemory;
import dev.lockstep.common.LoadQueue;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.junit.jupiter.api.Test;

class UploadMemoryTest extends SingleNodeTest {
  /** A replay stages nothing, so only its fingerprint can wait for memory. */
  @Test
  void reservesMemoryToCompareTheOperationsOfAnArrowUpload() throws IOException {
    byte[] body = encodeUpload("a".repeat(60 << 20));
    long version = sendUpload(body).expectVersion();
    LoadQueue queue = cluster.getNode(0).getServices().admission().getMemoryBudget().getLoadQueue();

    CompletableFuture<ApiResponse> replay =
        queue.runLoad(
            () -> {},
            () -> {
              LoadMemory.getCurrent()
                  .reserveBytes(LoadMemory.Purpose.INPUT, Runtime.getRuntime().maxMemory() / 2);
              CompletableFuture<ApiResponse> response =
                  CompletableFuture.supplyAsync(() -> sendUpload(body), Futures.VIRTUAL_THREADS);
              while (queue.getWaiterCount() == 0 && !response.isDone()) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
              }
              assertThat(response).isNotDone();
              return response;
            });

    assertThat(replay.join().expectVersion()).isEqualTo(version);
  }

  private byte[] encodeUpload(String depot) throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    body.writeBytes(
        """
        --boundary
        Content-Disposition: form-data; name="commit"

        {"base_version": "latest", "compare": "operations",
         "operations": [{"op": "upsert", "table": "%s", "part": "rows"}]}
        --boundary
        Content-Disposition: form-data; name="rows"
        Content-Type: application/vnd.apache.arrow.stream

        """
            .formatted(vehicles)
            .replace("\n", "\r\n")
            .getBytes(UTF_8));
    try (BufferAllocator allocator = new RootAllocator();
        BigIntVector ids = new BigIntVector("id", allocator);
        VarCharVector depots = new VarCharVector("depot", allocator);
        VectorSchemaRoot root = VectorSchemaRoot.of(ids, depots);
        ArrowStreamWriter writer = new ArrowStreamWriter(root, null, body)) {
      ids.setSafe(0, 1);
      depots.setSafe(0, depot.getBytes(UTF_8));
      root.setRowCount(1);
      writer.writeBatch();
    }
    body.writeBytes("\r\n--boundary--\r\n".getBytes(UTF_8));
    return body.toByteArray();
  }

  private ApiResponse sendUpload(byte[] body) {
    return client.send(
        "POST",
        "/v1/commits",
        BodyPublishers.ofByteArray(body),
        "Idempotency-Key",
        dataset,
        "Content-Type",
        "multipart/form-data; boundary=boundary");
  }
}
