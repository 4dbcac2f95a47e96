package dev.lockstep.duckdb.child;

import dev.lockstep.duckdb.protocol.InstanceSettings;
import dev.lockstep.sql.SqlLiterals;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Properties;
import java.util.Set;
import java.util.StringJoiner;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDriver;

/** One in-memory DuckDB instance that can reach no file outside its directory. Thread-safe. */
final class Instance implements AutoCloseable {
  /**
   * The passes without which a large statement takes quadratic time or too much memory; {@code
   * deliminator} also gives the Java executor the joins that it prunes by. Without {@code
   * unnest_rewriter}, a lateral {@code unnest} reverses its elements. Several of the others change
   * results; see journal/bugs/duckdb-optimizer.md.
   */
  private static final Set<String> REQUIRED_OPTIMIZERS =
      Set.of(
          "build_side_probe_side",
          "cte_inlining",
          "deliminator",
          "filter_pushdown",
          "in_clause",
          "join_order",
          "top_n",
          "unnest_rewriter",
          "unused_columns");

  private final RowSourceFunction rowSources = new RowSourceFunction();
  private final DuckDBConnection root;
  private final boolean parallel;

  Instance(InstanceSettings settings) {
    parallel = settings.threadCount() > 1;
    Properties properties = new Properties();
    properties.setProperty("threads", Integer.toString(settings.threadCount()));
    properties.setProperty("memory_limit", settings.memoryLimitBytes() + "B");
    properties.setProperty(
        "temp_directory", settings.getSpillDirectory(ProcessHandle.current().pid()).toString());
    properties.setProperty("autoinstall_known_extensions", "false");
    properties.setProperty("autoload_known_extensions", "false");
    properties.setProperty("disable_database_invalidation", "true");
    properties.setProperty("enable_external_file_cache", "false");
    properties.setProperty(DuckDBDriver.JDBC_STREAM_RESULTS, "true");
    try {
      root = (DuckDBConnection) new DuckDBDriver().connect("jdbc:duckdb:", properties);
      rowSources.register(root);
      LegacyMatchFunction.registerFunction(root);
      StoredJsonFunction.registerFunction(root);
      DialectFunctions.registerFunctions(root);
      // I/O threads cost a short statement more than they gain; see journal/query-binding.md.
      // Encryption is the only integrity check that spill files can have. It protects no secret,
      // so the weak random generator of the built-in Mbed TLS suffices; see
      // journal/local-file-integrity.md.
      // The GeoParquet conversion would encode the bytes of a BLOB column anew.
      Jdbc.execute(
          root,
          """
          SET GLOBAL TimeZone = 'UTC';
          SET GLOBAL Calendar = 'gregorian';
          SET async_threads = 0;
          SET GLOBAL enable_geoparquet_conversion = false;
          SET max_temp_directory_size = '%dB';
          SET force_mbedtls_unsafe = true;
          SET temp_file_encryption = true;
          SET disabled_optimizers = '%s';
          SET allowed_directories = [%s];
          SET enable_external_access = false;
          SET allowed_configs = ['streaming_buffer_size', 'enable_optimizer', 'nested_loop_join_threshold'];
          SET lock_configuration = true
          """
              .formatted(
                  settings.getSpillLimitBytes(),
                  listDisabledOptimizers(root),
                  SqlLiterals.quote(settings.directory().toString())));
    } catch (SQLException e) {
      throw new IllegalStateException("cannot start DuckDB with " + settings, e);
    }
  }

  private static String listDisabledOptimizers(Connection connection) throws SQLException {
    StringJoiner names = new StringJoiner(",");
    try (ResultSet result = Jdbc.query(connection, "SELECT name FROM duckdb_optimizers()")) {
      while (result.next()) {
        if (!REQUIRED_OPTIMIZERS.contains(result.getString(1))) {
          names.add(result.getString(1));
        }
      }
    }
    return names.toString();
  }

  DuckDBConnection openConnection() throws SQLException {
    DuckDBConnection connection = root.duplicate();
    if (parallel) {
      // Threads stall when a streamed result fills its buffer, which has 1 MB by default.
      Jdbc.execute(connection, "SET SESSION streaming_buffer_size = '16MiB'");
    }
    return connection;
  }

  RowSourceFunction getRowSources() {
    return rowSources;
  }

  @Override
  public void close() {
    try {
      root.close();
    } catch (SQLException e) {
      throw new IllegalStateException("cannot close DuckDB", e);
    }
  }
}
