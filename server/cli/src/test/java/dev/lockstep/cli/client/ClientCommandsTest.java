package dev.lockstep.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.cli.LockstepCommand;
import dev.lockstep.cli.cluster.ClusterOptions;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.common.Futures;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the commands against a cluster of real processes. */
class ClientCommandsTest {
  @TempDir static Path directory;
  private static LocalCluster cluster;

  private record Result(int exitCode, String output, String errors) {}

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"), ClusterOptions.DEFAULTS.withProcessCounts(1, 1, 1));
    runSuccessfully("sql", "CREATE SCHEMA fleet");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.stopAll();
  }

  private static Result run(String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    List<String> allArguments = new ArrayList<>(List.of(arguments));
    allArguments.addAll(List.of("--dir", directory.resolve("cluster").toString()));
    int exitCode =
        LockstepCommand.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(allArguments.toArray(String[]::new));
    return new Result(exitCode, output.toString(), errors.toString());
  }

  private static String runSuccessfully(String... arguments) {
    Result result = run(arguments);
    assertThat(result.exitCode()).as(result.errors()).isZero();
    return result.output();
  }

  private static String queryCsv(String sql) {
    return runSuccessfully("sql", "--format", "csv", sql);
  }

  private static String writeFile(String name, String content) throws IOException {
    Path file = directory.resolve(name);
    try (OutputStream raw = Files.newOutputStream(file);
        OutputStream output = name.endsWith(".gz") ? new GZIPOutputStream(raw) : raw) {
      output.write(content.getBytes(UTF_8));
    }
    return file.toString();
  }

  @Test
  void printsResultsInEachFormat() {
    String sql = "SELECT * FROM (VALUES (1, 'a,\"b\"'), (22, ''), (333, NULL)) t(id, name)";

    assertThat(runSuccessfully("sql", sql))
        .isEqualTo("id   name\n---  -----\n1    a,\"b\"\n22\n333  NULL\n(3 rows)\n");
    assertThat(queryCsv(sql)).isEqualTo("id,name\n1,\"a,\"\"b\"\"\"\n22,\"\"\n333,\n");
    assertThat(runSuccessfully("sql", "--format", "json", "SELECT 1 AS a, NULL AS a"))
        .isEqualTo("[{\"a\":1,\"a_1\":null}]\n");
  }

  @Test
  void dumpsAScriptThatRecreatesADatasetWithoutItsBrokenViews() throws IOException {
    runSuccessfully(
        "sql",
        """
        CREATE SCHEMA Dumped;
        CREATE TABLE dumped.t (id BIGINT PRIMARY KEY, day DATE);
        ALTER TABLE dumped.t SET TTL day + INTERVAL 900 YEAR;
        CREATE VIEW dumped.z AS FROM t;
        CREATE VIEW dumped.a AS FROM z""");
    String expected = runSuccessfully("dump", "dumped");
    runSuccessfully(
        "sql", "CREATE TABLE dumped.gone (id INT); CREATE VIEW dumped.broken AS FROM gone");
    runSuccessfully("sql", "DROP TABLE dumped.gone");

    Result dump = run("dump", "DUMPED");
    runSuccessfully("sql", "DROP SCHEMA dumped CASCADE");
    assertThat(run("dump", "dumped").errors()).contains("dataset 'dumped' does not exist");
    runSuccessfully("sql", "--file", writeFile("dump.sql", dump.output()));

    assertThat(dump.errors()).contains("A view is commented out", "gone");
    assertThat(runSuccessfully("dump", "dumped"))
        .isEqualTo(expected)
        .containsSubsequence("CREATE SCHEMA", "SET TTL", "\"z\" AS", "\"a\" AS")
        .doesNotContain("fleet");
  }

  @Test
  void jsonOutputKeepsTheValueOfEachUniqueColumnName() {
    assertThat(runSuccessfully("sql", "--format", "json", "SELECT 1 AS a, 2 AS a, 3 AS a_1"))
        .isEqualTo("[{\"a\":1,\"a_2\":2,\"a_1\":3}]\n");
  }

  @Test
  void runsScriptFileThatStartsWithByteOrderMark() throws IOException {
    String file = writeFile("marked.sql", "\uFEFFCREATE TABLE fleet.marked (id BIGINT)");

    assertThat(runSuccessfully("sql", "--file", file)).startsWith("Committed version");
  }

  @Test
  void namesStrayTextInAScriptAndCommitsNothing() {
    String create = "CREATE TABLE fleet.stray (id BIGINT);";

    for (String suffix : List.of("", "DROP TABLE fleet.stray")) {
      assertThat(run("sql", create + "\n-- comment\nPage 2 of 3;" + suffix).errors())
          .contains("Syntax error or unsupported statement: Page 2 of 3");
    }
    runSuccessfully("sql", create);
  }

  @Test
  void commitsFilesInTheOrderGivenAndOnlyOncePerKey() throws IOException {
    String[] command = {
      "commit",
      "--key",
      "load",
      "--base-version=latest",
      "--sql",
      "CREATE TABLE fleet.trips (id BIGINT)",
      "--append",
      "fleet.trips",
      writeFile("a.CSV.gz", "id\n1\n2\n"),
      "--delete",
      "fleet.trips",
      "id = 1",
      "--append",
      "fleet.trips",
      writeFile("b.ndjson", "{\"id\": 1}\n"),
      "--append",
      "fleet.trips",
      writeFile("c.csv", "ID\r\n3\r\n")
    };

    assertThat(runSuccessfully(command)).startsWith("Committed version");
    assertThat(runSuccessfully(command)).startsWith("Already committed as version");
    assertThat(queryCsv("SELECT id FROM fleet.trips ORDER BY id")).isEqualTo("id\n1\n2\n3\n");
  }

  @Test
  void commitsPartitionedDirectory(@TempDir Path outputDirectory) throws IOException {
    runSuccessfully("sql", "CREATE TABLE fleet.stops (id BIGINT, depot VARCHAR)");
    Path partition = Files.createDirectory(outputDirectory.resolve("depot=\"a\"%2Fb"));
    Files.writeString(partition.resolve("part-0.json"), "");
    Files.writeString(partition.resolve("part-1.json"), "{\"id\": 1}");
    Files.writeString(partition.resolve(".part-1.json.crc"), "crc");

    runSuccessfully("commit", "--append", "fleet.stops", outputDirectory.toString());

    assertThat(queryCsv("SELECT id FROM fleet.stops WHERE depot = '\"a\"/b'")).isEqualTo("id\n1\n");
  }

  @Test
  void namesTheFileLineAndColumnOfABadValueAndCommitsNothing() throws IOException {
    runSuccessfully("sql", "CREATE TABLE fleet.fuel (liters BIGINT)");

    Result result = run("commit", "--append", "fleet.fuel", writeFile("bad.csv", "liters\n1\nx\n"));

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errors()).contains("INVALID_DATA", "bad.csv", "line 3", "liters");
    assertThat(queryCsv("SELECT * FROM fleet.fuel")).isEqualTo("liters\n");
  }

  @Test
  void tagsComparesAndRestoresVersions() throws IOException {
    runSuccessfully("sql", "CREATE TABLE fleet.depots AS SELECT 7 AS id", "-m", "first depot");
    String tag = runSuccessfully("tag", "create", "before", "--format", "json");
    String version = ApiClient.JSON.readTree(tag).required("version").asText();
    runSuccessfully("sql", "DELETE FROM fleet.depots");

    assertThat(runSuccessfully("sql", "--at-tag", "before", "FROM fleet.depots")).contains("7");
    assertThat(runSuccessfully("diff", version)).contains("fleet.depots");
    assertThat(runSuccessfully("diff", version, "--table", "fleet.depots", "--format", "csv"))
        .isEqualTo("change,id\nremoved,7\n");
    assertThat(runSuccessfully("log", "--table", "fleet.depots"))
        .contains("first depot", "(2 rows)");
    runSuccessfully("restore", "fleet.depots", "--at-tag", "before");
    assertThat(queryCsv("FROM fleet.depots")).isEqualTo("id\n7\n");

    runSuccessfully("sql", "INSERT INTO fleet.depots FROM range(100, 150100)");
    assertThat(
            runSuccessfully("diff", version, "--table", "fleet.depots", "--format", "csv").lines())
        .hasSize(150_001)
        .endsWith("added,150099");
    assertThat(
            ApiClient.JSON.readTree(
                runSuccessfully("diff", version, "--table", "fleet.depots", "--format", "json")))
        .hasSize(150_000);
    runSuccessfully("tag", "delete", "before");
    assertThat(runSuccessfully("tag", "list")).isEqualTo("(0 rows)\n");
  }

  @Test
  void managesTokensAndKeepsSecretsOutOfTheLog() throws IOException {
    JsonNode token =
        ApiClient.JSON.readTree(
            runSuccessfully("token", "create", "grafana", "--read", "fleet", "--format", "json"));
    String secret = token.required("token").asText();

    assertThat(runSuccessfully("token", "list")).contains("grafana").doesNotContain(secret);
    runSuccessfully("token", "revoke", token.required("id").asText());
    assertThat(runSuccessfully("token", "list")).doesNotContain("grafana");
    assertThat(cluster.getLogFile("node-0"))
        .content()
        .doesNotContain(secret, cluster.readClusterFile().token());
  }

  @Test
  void managesQuotas() {
    runSuccessfully("token", "create", "limited", "--read=fleet", "--claim", "tenant=a b/c");
    runSuccessfully("quota", "set", "tenant:a b/c", "--cores", "0.5");

    assertThat(runSuccessfully("quota", "list", "--format", "csv"))
        .isEqualTo("subject,cores,concurrent_statements\ntenant:a b/c,0.5,\n");
    runSuccessfully("quota", "delete", "tenant:a b/c");
    assertThat(run("quota", "delete", "tenant:a b/c").errors())
        .contains("no quota has this subject");
  }

  @Test
  void reportsOnIntentsGarbageAndIntegrity() throws IOException {
    runSuccessfully("sql", "CREATE TABLE fleet.checked AS SELECT 1 AS id");

    JsonNode report = ApiClient.JSON.readTree(runSuccessfully("verify", "--format", "json"));

    assertThat(report.required("file_count").asLong()).isPositive();
    assertThat(runSuccessfully("gc", "--dry-run")).contains("object_count");
    assertThat(runSuccessfully("intents", "--format", "json")).startsWith("[");
  }

  @Test
  @Timeout(60)
  void reportsTableSizesDatasetLoadAndRetainedVersions() throws InterruptedException {
    runSuccessfully(
        "sql",
        "CREATE SCHEMA sized; CREATE TABLE sized.a (id INT); CREATE TABLE sized.b AS FROM range(1000)");

    assertThat(runSuccessfully("tables", "sized", "--format", "csv"))
        .matches(
            "table,stored_row_count,stored_bytes,file_count,last_commit_version,last_commit_time\nsized.a,0,0,0,\\d+,20.+Z\nsized.b,1000,[1-9]\\d+,1,\\d+,20.+Z\n");
    assertThat(runSuccessfully("tables")).contains("sized.b");
    assertThat(run("tables", "missing").errors()).contains("dataset missing does not exist");
    assertThat(runSuccessfully("pins", "--format", "csv"))
        .isEqualTo("first_version,last_version,reason\n0,,period\n");
    assertThat(runSuccessfully("datasets", "--format", "csv")).contains("sized,0.0,", "node-0");
    while (runSuccessfully("datasets", "--format", "csv").contains("sized,0.0,")) {
      assertThat(queryCsv("SELECT sum(range) AS total FROM sized.b")).isEqualTo("total\n499500\n");
      Thread.sleep(100);
    }
  }

  @Test
  void listsCancelsAndLogsASlowWrite() throws IOException {
    String sql =
        "CREATE TABLE fleet.endless AS SELECT max(range) AS id FROM range(1000000000000000)";
    var write = CompletableFuture.supplyAsync(() -> run("sql", sql), Futures.VIRTUAL_THREADS);
    JsonNode query;
    do {
      assertThat(write).isNotDone();
      query = ApiClient.JSON.readTree(runSuccessfully("queries", "--format", "json")).path(0);
    } while (query.path("elapsed_ms").asLong() < 1000);

    runSuccessfully("cancel", query.path("id").asText());

    assertThat(write.join().errors()).contains("cancelled");
    assertThat(cluster.getLogFile("node-0"))
        .content()
        .containsPattern("outcome=CANCELLED .* FROM range\\(\\?\\)");
    assertThat(run("cancel", query.path("id").asText()).errors()).contains("no running statement");
  }

  @Test
  void requiresABaseVersionToReplaceOrDeleteRows() throws IOException {
    runSuccessfully("sql", "CREATE TABLE fleet.counts (id BIGINT PRIMARY KEY, n BIGINT)");
    String base = "--base-version=" + queryCsv("SELECT lockstep_version()").lines().toList().get(1);
    runSuccessfully("sql", "INSERT INTO fleet.counts VALUES (1, 101)");
    String file = writeFile("counts.csv", "id,n\n1,110\n");

    for (Result result :
        List.of(
            run("commit", "--upsert", "fleet.counts", file),
            run("commit", "--overwrite", "fleet.counts", "id = 1", file),
            run("commit", "--delete", "fleet.counts", "id = 1"))) {
      assertThat(result.exitCode()).isEqualTo(2);
      assertThat(result.errors()).contains("--base-version");
    }
    assertThat(run("commit", base, "--upsert", "fleet.counts", file).errors()).contains("CONFLICT");
    assertThat(queryCsv("SELECT n FROM fleet.counts")).isEqualTo("n\n101\n");
    runSuccessfully("commit", "--base-version=latest", "--upsert", "fleet.counts", file);
    assertThat(queryCsv("SELECT n FROM fleet.counts")).isEqualTo("n\n110\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s %s", "%2$s %1$s;", "; %s %s;; -- end", "%2$s; %1$s"})
  void keepsASelectorCommentAroundAStatement(String template) {
    String script =
        template.formatted("/* lockstep version=1 */", "SELECT lockstep_version() AS v");
    runSuccessfully("sql", "/* a comment */ CREATE OR REPLACE TABLE fleet.later (id INT); -- end");

    assertThat(queryCsv(script)).isEqualTo("v\n1\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"müller/7", " padded"})
  void refusesAKeyThatAHeaderWouldAlter(String key) {
    Result result = run("sql", "--key", key, "CREATE OR REPLACE TABLE fleet.keyed (id INT)");

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errors()).contains("printable ASCII");
  }

  @Test
  void refusesAnEmptyParquetFileInADirectory(@TempDir Path outputDirectory) throws IOException {
    runSuccessfully("sql", "CREATE TABLE fleet.parts (id BIGINT)");
    Files.writeString(outputDirectory.resolve("part-0.csv"), "id\n1\n");
    Files.createFile(outputDirectory.resolve("part-1.parquet"));

    assertThat(run("commit", "--append", "fleet.parts", outputDirectory.toString()).errors())
        .contains("INVALID_DATA", "part-1.parquet");
  }

  @Test
  void skipsACompressedCsvFileWithoutContentInADirectory(@TempDir Path outputDirectory)
      throws IOException {
    runSuccessfully("sql", "CREATE TABLE fleet.tasks (id BIGINT)");
    Path emptyFile = outputDirectory.resolve("part-0.csv.gz");
    new GZIPOutputStream(Files.newOutputStream(emptyFile)).close();
    Files.writeString(outputDirectory.resolve("part-1.csv"), "1\n");
    String[] arguments = {
      "commit", "--input-option=columns=id", "--append", "fleet.tasks", outputDirectory.toString()
    };

    runSuccessfully(arguments);
    Files.write(emptyFile, new byte[0]);

    assertThat(run(arguments).errors()).contains("INVALID_DATA", "part-0.csv.gz");
    assertThat(queryCsv("FROM fleet.tasks").lines()).containsExactly("id", "1");
  }

  @Test
  void addsUnknownColumnsOnlyWithTheOption(@TempDir Path outputDirectory) throws IOException {
    runSuccessfully("sql", "CREATE TABLE fleet.fixes (gps_lat BIGINT)");
    String file =
        Files.writeString(
                outputDirectory.resolve("fixes.ndjson"), "{\"gps\":{\"lat\":1,\"lon\":2}}")
            .toString();

    assertThat(run("commit", "--append", "fleet.fixes", file).errors()).contains("gps.lon");
    runSuccessfully(
        "commit", "--input-option=unknown_columns=add", "--append", "fleet.fixes", file);

    assertThat(queryCsv("FROM fleet.fixes").lines()).containsExactly("gps_lat,gps_lon", "1,2");
  }

  @Test
  void restoresATableWithATtlOnlyWithAChoice() {
    runSuccessfully("sql", "CREATE TABLE fleet.expiring (day DATE)");
    runSuccessfully("sql", "ALTER TABLE fleet.expiring SET TTL day + INTERVAL 1 DAY");
    String version =
        "--at-version=" + queryCsv("SELECT lockstep_version()").lines().toList().get(1);
    String options =
        "SELECT count(*) AS n FROM information_schema.table_options WHERE table_name = 'expiring'";

    assertThat(run("restore", "fleet.expiring", version).errors()).contains("--ttl");
    assertThat(run("restore", "fleet.expiring", version, "--ttl=yes").errors()).contains("keep");
    runSuccessfully("restore", "fleet.expiring", version, "--ttl=keep");
    assertThat(queryCsv(options)).isEqualTo("n\n1\n");
    runSuccessfully("restore", "fleet.expiring", version, "--ttl=drop");
    assertThat(queryCsv(options)).isEqualTo("n\n0\n");
  }

  @Test
  void refusesAPartitionOfADeltaTable(@TempDir Path tableDirectory) throws IOException {
    runSuccessfully("sql", "CREATE TABLE fleet.orders (id BIGINT, day INT)");
    Files.createFile(Files.createDirectory(tableDirectory.resolve("_delta_log")).resolve("0.json"));
    Path partition = Files.createDirectory(tableDirectory.resolve("day=1"));
    Path file = Files.writeString(partition.resolve("part-0.csv"), "id\n1\n");

    assertThat(run("commit", "--append", "fleet.orders", file.toString()).errors())
        .contains("transaction log");
    assertThat(run("commit", "--append", "fleet.orders", partition.toString()).errors())
        .contains("transaction log");
  }

  @Test
  void printsAStringBeyondJacksonsDefaultLimit() {
    assertThat(queryCsv("SELECT repeat('x', 20000001) AS s").length()).isEqualTo(20_000_004);
  }

  @Test
  void refusesWritesThatCannotFormOneCommit() {
    Result result = run("sql", "CREATE SCHEMA a; SELECT 1; CREATE SCHEMA b");

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(queryCsv("SELECT schema_name FROM information_schema.schemata"))
        .doesNotContain("\na\n");
  }
}
