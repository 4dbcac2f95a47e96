package dev.lockstep.differential.suite;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;

/** The reports of TSBS's IoT use case and harder ones, on 1,000 trucks that report every 10 s. */
record FleetWorkload(int dayCount) implements Workload {
  private static final int FILES_PER_DAY = 4;
  private static final Pattern SECTION = Pattern.compile("-- ([\\w-]+)\n([^;]+);");

  @Override
  public void generateTables(PlainDuckDb duckDb, Path outputDirectory)
      throws IOException, SQLException {
    Map<String, String> sections = readSections("fleet-tables.sql");
    duckDb.execute(sections.remove("noise") + ";" + sections.remove("reports"));
    for (Map.Entry<String, String> table : sections.entrySet()) {
      int fileCount = table.getKey().equals("trucks") ? 1 : FILES_PER_DAY * dayCount;
      for (int index = 0; index < fileCount; index++) {
        duckDb.writeParquet(
            table.getValue().replace("$file_index", Integer.toString(index)),
            outputDirectory.resolve(table.getKey()),
            index);
      }
    }
  }

  @Override
  public Map<String, String> readQueries() throws IOException {
    return readSections("fleet-queries.sql");
  }

  @Override
  public String getTableOptions(String table) {
    return table.equals("trucks") ? "" : "CLUSTER BY (truck_id, event_time)";
  }

  private static Map<String, String> readSections(String resource) throws IOException {
    Map<String, String> sections = new LinkedHashMap<>();
    SECTION
        .matcher(
            Resources.toString(
                Resources.getResource(FleetWorkload.class, resource), StandardCharsets.UTF_8))
        .results()
        .forEach(
            match -> sections.put(requireNonNull(match.group(1)), requireNonNull(match.group(2))));
    return sections;
  }
}
