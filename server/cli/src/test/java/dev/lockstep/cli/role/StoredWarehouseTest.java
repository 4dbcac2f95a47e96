package dev.lockstep.cli.role;

import static dev.lockstep.cli.CommandResult.runCommand;
import static dev.lockstep.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cli.CommandResult;
import dev.lockstep.cli.cluster.ClusterOptions;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.cli.option.ConfigValues;
import dev.lockstep.cli.option.NodeConfigFile;
import dev.lockstep.client.ClientConfig;
import dev.lockstep.client.KeyStatus.State;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens a stored warehouse of each format version, from a copy of its objects under another prefix.
 * A failure means that existing warehouses would not open: fix the code, never the stored objects.
 *
 * @see StoredWarehouseWriter
 */
@ParameterizedClass
@ValueSource(
    strings = {
      "src/test/warehouses/format-1",
      "src/test/warehouses/format-2",
      "src/test/warehouses/format-2-1439f83f",
      "src/test/warehouses/format-3"
    })
final class StoredWarehouseTest {
  @Parameter private Path storedObjectDirectory;

  private static Path directory;
  private static LocalCluster cluster;
  private static ObjectStore store;

  @BeforeParameterizedClassInvocation
  static void startCluster(Path objectDirectory, @TempDir Path clusterDirectory) throws Exception {

    directory = clusterDirectory;
    cluster = restoreWarehouse(directory, objectDirectory);
    store = openStore(cluster);
  }

  /** Starts a cluster in {@code directory} on a copy of the objects in {@code objectDirectory}. */
  static LocalCluster restoreWarehouse(Path directory, Path objectDirectory) throws Exception {
    // Without maintenance, queries read the stored files and not a compaction of them.
    ClusterOptions options =
        ClusterOptions.DEFAULTS
            .withProcessCounts(0, 1, 1)
            .withNodeOptions(
                Map.of("store", "s3://lockstep/copy", "duties", "query,ingest,sequencer"));
    LocalCluster backends = LocalCluster.start(directory, options);
    try (ObjectStore target = openStore(backends);
        Stream<Path> paths = Files.walk(objectDirectory)) {
      paths
          .filter(Files::isRegularFile)
          .forEach(
              file -> target.putFileIfAbsent(objectDirectory.relativize(file).toString(), file));
    }
    runSuccessfully(directory, "catalog", "restore");
    backends.stopAll();
    runSuccessfully(directory, "cluster", "up", "--nodes=1");
    return LocalCluster.open(directory);
  }

  private static ObjectStore openStore(LocalCluster cluster) {
    return S3ObjectStore.open(
        new NodeConfigFile(ConfigValues.of(cluster.getNodeConfig())).createStoreConfig());
  }

  @AfterParameterizedClassInvocation
  static void stopCluster() throws Exception {
    cluster.stopAll();
    store.close();
  }

  @Test
  void readsEveryType() {
    assertThat(queryRows("FROM fleet.types ORDER BY b"))
        .containsExactly(
            "true,-32768,2147483647,-9223372036854775807,1.5,NaN,-1234567.89,"
                + "1234567890123456789012345678901234.5678,Zürich,AP8=,"
                + "123e4567-e89b-12d3-a456-426614174000,[1],1969-12-31,"
                + "2027-01-07T12:30:00.123456,2027-01-07T10:30:00Z",
            ",".repeat(14));
  }

  @Test
  void appliesSchemaChangesAndDeletesToACompactedFile() {
    assertThat(queryRows("SELECT id, distance_km, note FROM fleet.events ORDER BY id"))
        .containsExactly("1,1.5,", "2,2.5,", "19,19.5,updated", "20,20.5,", "5000000000,0.25,wide");
  }

  @Test
  void mergesPendingUpsertsAndDeletes() {
    assertThat(queryRows("FROM fleet.vehicles ORDER BY id"))
        .containsExactly("0,depot 20", "1,North", "4,depot 19", "7,");
  }

  @Test
  void readsAFileWithBlockChecksums() {
    assertThat(
            queryRows(
                """
                SELECT count(*), count(id), count(range)
                FROM fleet.large FULL JOIN range(67000) ON id = md5(range::VARCHAR)::UUID
                """))
        .containsExactly("67000,67000,67000");
  }

  @Test
  void bindsAView() {
    assertThat(queryRows("FROM fleet.noted ORDER BY id")).containsExactly("19", "5000000000");
  }

  @Test
  void readsATaggedVersion() {
    String tag = "--at-tag=before-changes";
    assertThat(queryRows("SELECT id, km, obsolete FROM fleet.events ORDER BY id", tag))
        .isEqualTo(
            IntStream.rangeClosed(1, 20).mapToObj(id -> "%d,%d.5,x".formatted(id, id)).toList());
    assertThat(queryRows("FROM fleet.vehicles ORDER BY id", tag))
        .containsExactly("0,depot 20", "1,depot 16", "2,depot 17", "3,depot 18", "4,depot 19");
    assertThat(queryRows("FROM fleet.dropped", tag)).containsExactly("1");
  }

  @Test
  void keepsOutcomes() throws IOException {
    try (LockstepClient client =
        LockstepClient.create(ClientConfig.fromClusterDirectory(directory))) {
      assertThat(client.findOutcome("batch-1").state()).isEqualTo(State.COMMITTED);
      assertThat(client.findOutcome("schema").version()).hasValue(1);
      assertThat(client.findOutcome("refused").state()).isEqualTo(State.REFUSED);
      assertThat(client.findOutcome("unused").state()).isEqualTo(State.ABSENT);
    }
  }

  @Test
  void acceptsNewCommits() {
    runSuccessfully(directory, "sql", "CREATE TABLE fleet.copied AS FROM fleet.vehicles");

    assertThat(queryRows("SELECT sum(id) FROM fleet.copied")).containsExactly("12");
  }

  @Test
  void verifiesOnlyWhileEveryObjectExists() {
    runSuccessfully(directory, "verify");
    String key =
        store.streamObjects("data/").max(Comparator.comparingLong(ObjectSummary::size)).get().key();
    store.deleteObjects(List.of(key));

    CommandResult result = runCommand("verify", "--dir", directory);

    store.putFileIfAbsent(key, storedObjectDirectory.resolve(key));
    assertThat(result.exitCode()).isOne();
    assertThat(result.output()).contains(key);
  }

  private static List<String> queryRows(String... arguments) {
    Object[] command =
        Stream.concat(Stream.of("sql", "--format=csv"), Stream.of(arguments)).toArray();
    return runSuccessfully(directory, command).lines().skip(1).toList();
  }
}
