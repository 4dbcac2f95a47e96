package dev.lockstep.differential.suite;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;

/** The tables and queries of one suite. */
interface Workload {
  /** Writes the Parquet files of each table to a subdirectory with its name. */
  void generateTables(PlainDuckDb duckDb, Path outputDirectory) throws IOException, SQLException;

  /** Returns the text of each query by its name. */
  Map<String, String> readQueries() throws IOException;

  /** Returns what follows the columns in CREATE TABLE. */
  default String getTableOptions(String table) {
    return "";
  }
}
