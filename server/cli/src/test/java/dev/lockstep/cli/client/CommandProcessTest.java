package dev.lockstep.cli.client;

import static dev.lockstep.cli.CommandResult.runSuccessfully;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cli.CommandResult;
import dev.lockstep.cli.cluster.ClusterOptions;
import dev.lockstep.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the commands as processes of a shell script without a locale, as cron does. */
@EnabledOnOs(OS.LINUX)
class CommandProcessTest {
  private static final String PREAMBLE =
      """
      set -e
      lockstep() {
        bash "$LAUNCHER" "$JAVA" "$1" -Xmx256m dev.lockstep.cli.LockstepCommand "$@" --dir "$CLUSTER"
      }
      """;

  @TempDir static Path clusterDirectory;
  private static LocalCluster cluster;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        LocalCluster.start(clusterDirectory, ClusterOptions.DEFAULTS.withProcessCounts(1, 1, 1));
    runSuccessfully(clusterDirectory, "sql", "CREATE SCHEMA d");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.stopAll();
  }

  private CommandResult runScript(String script) throws IOException, InterruptedException {
    Path file = Files.writeString(directory.resolve("script.sh"), PREAMBLE + script);
    ProcessBuilder builder =
        new ProcessBuilder("bash", file.toString())
            .directory(directory.toFile())
            .redirectErrorStream(true);
    Map<String, String> environment = builder.environment();
    environment.keySet().removeIf(name -> name.startsWith("LC_") || name.startsWith("LANG"));
    environment.put("LAUNCHER", Path.of("../../bin/exec-java.sh").toAbsolutePath().toString());
    environment.put("JAVA", Path.of(System.getProperty("java.home"), "bin", "java").toString());
    environment.put("CLASSPATH", System.getProperty("java.class.path"));
    environment.put("CLUSTER", clusterDirectory.toString());
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new CommandResult(process.waitFor(), output);
  }

  private static String runSql(String sql) {
    return runSuccessfully(clusterDirectory, "sql", "--format=csv", sql);
  }

  @Test
  void keepsNonAsciiTextOfArgumentsAndDirectories() throws Exception {
    runSql("CREATE TABLE d.cities (id INT, city VARCHAR)");

    CommandResult result =
        runScript(
            """
            mkdir -p output/city=Köln
            printf 'id\\n1\\n' >output/city=Köln/part-0.csv
            lockstep commit --append d.cities output --sql "INSERT INTO d.cities VALUES (2, '東京😀')"
            """);

    assertThat(result.exitCode()).as(result.output()).isZero();
    assertThat(runSql("FROM d.cities ORDER BY id")).isEqualTo("id,city\n1,Köln\n2,東京😀\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lockstep sql \"INSERT INTO d.refused VALUES (1, '$city')\"",
        "lockstep sql <<<\"INSERT INTO d.refused VALUES (1, '$city')\"",
        """
        trap 'rm -r output' EXIT
        mkdir -p "output/city=$city"
        printf 'id\\n1\\n' >"output/city=$city/a.csv"
        lockstep commit --append d.refused output
        """
      })
  void refusesTextThatIsNotUtf8(String script) throws Exception {
    runSql("CREATE OR REPLACE TABLE d.refused (id INT, city VARCHAR)");

    CommandResult result = runScript("city=$'K\\xf6ln'\n" + script);

    assertThat(result.exitCode()).isNotZero();
    assertThat(result.output()).contains("not valid UTF-8");
    assertThat(runSql("FROM d.refused")).isEqualTo("id,city\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sql 'SELECT 1'", "token create lost"})
  void failsIfTheOutputCannotBeWritten(String arguments) throws Exception {
    CommandResult result = runScript("lockstep " + arguments + " >/dev/full");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).contains("standard output");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"a,b\" INT, c INT", "a INT, \"b\"\"c\" INT"})
  void loadsItsOwnNullRowsBelowNamesThatNeedQuotes(String columns) throws Exception {
    runSql(
        """
        CREATE OR REPLACE TABLE d.source (%1$s);
        CREATE OR REPLACE TABLE d.target (%1$s);
        INSERT INTO d.source VALUES (1, 2), (NULL, NULL)
        """
            .formatted(columns));

    CommandResult result =
        runScript(
            """
            lockstep sql --format csv 'FROM d.source' >quoted.csv
            lockstep commit --append d.target quoted.csv
            """);

    assertThat(result.exitCode()).as(result.output()).isZero();
    assertThat(runSql("FROM d.target ORDER BY ALL"))
        .isEqualTo(runSql("FROM d.source ORDER BY ALL"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "json"})
  void loadsItsOwnExportOfEveryType(String format) throws Exception {
    runSql(
        """
        CREATE OR REPLACE TABLE d.source (
          text VARCHAR, flag BOOLEAN, i2 SMALLINT, i4 INTEGER, i8 BIGINT, f4 FLOAT, f8 DOUBLE,
          price DECIMAL(38,3), document JSON, bytes BLOB, id UUID, day DATE, time TIMESTAMP,
          instant TIMESTAMPTZ);
        INSERT INTO d.source VALUES
          (' Köln, "😀"' || chr(13) || chr(10) || ';\\', true, -32768, -2147483648,
           9223372036854775807, '3.4028235e38', '4.9e-324', '99999999999999999999999999999999999.999',
           '{"a": [1.10, "é"]}', unhex('00ff'), 'f81d4fae-7dec-11d0-a765-00a0c91e6bf6', '0001-01-01',
           '2027-01-07 12:30:00.000001', '1969-12-31 23:59:59.999999+00'),
          ('', false, 0, 0, 0, 'NaN', '-0.0', 1.234, 'null', '', NULL, 'infinity', '-infinity',
           'infinity'),
          (' ', NULL, NULL, NULL, NULL, '0.1', '-Infinity', -0.001, '""', NULL, NULL,
           '0044-03-15 (BC)', '12345-01-01 00:00:00', '0044-03-15 (BC) 00:00:00+00');
        INSERT INTO d.source (text) VALUES (NULL), (NULL);
        CREATE OR REPLACE TABLE d.wide AS FROM d.source LIMIT 0;
        CREATE OR REPLACE TABLE d.narrow (text VARCHAR);
        CREATE OR REPLACE TABLE d.numbers ("a,b" BIGINT)
        """);

    CommandResult result =
        runScript(
            """
            lockstep sql --format %1$s 'FROM d.source ORDER BY ALL' >wide.%1$s
            lockstep sql --format %1$s 'SELECT text FROM d.source ORDER BY ALL' >narrow.%1$s
            lockstep sql --format %1$s 'SELECT i8 AS "a,b" FROM d.source ORDER BY 1' >numbers.%1$s
            lockstep commit --append d.wide wide.%1$s --append d.narrow narrow.%1$s \\
              --append d.numbers numbers.%1$s
            """
                .formatted(format));

    assertThat(result.exitCode()).as(result.output()).isZero();
    String query = "SELECT COLUMNS(*)::VARCHAR FROM (%s) ORDER BY ALL";
    assertThat(runSql(query.formatted("FROM d.wide")))
        .isEqualTo(runSql(query.formatted("FROM d.source")));
    assertThat(runSql(query.formatted("FROM d.narrow")))
        .isEqualTo(runSql(query.formatted("SELECT text FROM d.source")));
    assertThat(runSql(query.formatted("FROM d.numbers")))
        .isEqualTo(runSql(query.formatted("SELECT i8 AS \"a,b\" FROM d.source")));
  }
}
