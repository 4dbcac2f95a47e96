package dev.lockstep.differential.suite;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.collect.Lists;
import dev.lockstep.differential.engine.ClusterClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/** The dataset of one suite in a local cluster. */
final class SuiteDataset implements AutoCloseable {
  private static final JsonMapper MAPPER = new JsonMapper();

  private final String launcher;
  private final Path clusterDirectory;
  private final String name;
  private final ClusterClient client;

  SuiteDataset(String launcher, Path clusterDirectory, String name) throws IOException {
    this.launcher = launcher;
    this.clusterDirectory = clusterDirectory;
    this.name = name;
    this.client = new ClusterClient(clusterDirectory);
  }

  /** Creates and fills the tables in one commit, unless an earlier run has. */
  void loadTables(Workload workload, PlainDuckDb duckDb, List<Path> tableDirectories)
      throws IOException, InterruptedException, SQLException {
    Path marker = clusterDirectory.resolve(name + ".loaded");
    if (Files.exists(marker)) {
      return;
    }
    List<String> command =
        Lists.newArrayList(
            launcher, "commit", "--dir=" + clusterDirectory, "--sql=CREATE SCHEMA " + name);
    for (Path tableDirectory : tableDirectories) {
      String table = String.valueOf(tableDirectory.getFileName());
      List<String> columns =
          Lists.transform(
              duckDb.queryRows("DESCRIBE " + table), row -> row.get(0) + " " + row.get(1));
      command.add(
          "--sql=CREATE TABLE %s.%s (%s) %s"
              .formatted(name, table, String.join(", ", columns), workload.getTableOptions(table)));
      command.addAll(List.of("--append", name + "." + table, tableDirectory.toString()));
    }
    int exitCode =
        new ProcessBuilder(command)
            .inheritIO()
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start()
            .waitFor();
    if (exitCode != 0) {
      throw new IOException("loading dataset=" + name + " ended with exit_code=" + exitCode);
    }
    Files.createFile(marker);
  }

  JsonNode runQuery(String sql) throws IOException, InterruptedException, SQLException {
    JsonNode response =
        client.postJson(
            "/v1/query", MAPPER.writeValueAsString(Map.of("dataset", name, "sql", sql)));
    if (response.has("error")) {
      throw new SQLException(response.required("error").toString());
    }
    return response.requiredAt("/results/0");
  }

  @Override
  public void close() {
    client.close();
  }
}
