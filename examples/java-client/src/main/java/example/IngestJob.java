package example;

import dev.lockstep.client.ClientConfig;
import dev.lockstep.client.Committed;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Query;
import dev.lockstep.client.Transaction;
import dev.lockstep.input.MemoryRows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Commits an event and its rollup together. The argument is a local cluster's directory. */
public final class IngestJob {
  private IngestJob() {}

  public static void main(String[] arguments) throws IOException {
    ClientConfig config = ClientConfig.fromClusterDirectory(Path.of(arguments[0]));
    try (LockstepClient client = LockstepClient.create(config)) {
      Committed commit = client.runRepeatableTransaction("example-batch-1", IngestJob::writeBatch);
      Query query = Query.of("SELECT distance_m FROM fleet.totals WHERE vehicle_id = $1", 42);
      Object total = client.query(query.atMinVersion(commit.version())).getRows().getFirst();
      System.out.printf("replayed=%s total=%s%n", commit.replayed(), total);
    }
  }

  private static void writeBatch(Transaction transaction) {
    transaction.append(
        "fleet.events", MemoryRows.of(List.of(Map.of("vehicle_id", 42, "distance_m", 120))));
    transaction.executeSql(
        """
        INSERT OR REPLACE INTO fleet.totals
        SELECT vehicle_id, sum(distance_m) FROM fleet.events WHERE vehicle_id = 42 GROUP BY ALL
        """);
  }
}
