package dev.lockstep.cli.role;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeJvmOptionsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          8 | ''        | ''                                         | ZGC
          2 | ''        | ''                                         | G1GC
          1 | query     | ''                                         | G1GC
          8 | query     | -Xmx4096m                                  | ZGC
          8 | query     | -Xmx512m                                   | G1GC
          8 | ''        | -Xmx2048m                                  | G1GC
          8 | sequencer | ''                                         | G1GC
          8 | ''        | --duties ingest,maintenance --name query-1 | G1GC
          8 | ''        | --duties=QUERY --duties=ingest             | ZGC
          8 | query     | --config ingest.properties                 | G1GC
          8 | ''        | --config=ingest.properties --duties query  | ZGC
          8 | ''        | --config missing.properties                | ZGC
          """)
  void choosesTheCollectorByCoresAndDuties(
      int coreCount,
      String dutiesVariable,
      String arguments,
      String expectedCollector,
      @TempDir Path directory)
      throws IOException {
    Files.writeString(
        directory.resolve("ingest.properties"), "query-threads=2\r\nduties = ingest\r\n");
    String script =
        "set -eu; nproc() { echo %d; }; source \"$LAUNCHER\" echo node %s"
            .formatted(coreCount, arguments);
    ProcessBuilder builder = new ProcessBuilder("bash", "-c", script).directory(directory.toFile());
    builder
        .environment()
        .put("LAUNCHER", Path.of("../../bin/exec-java.sh").toAbsolutePath().toString());
    builder.environment().put("LOCKSTEP_DUTIES", dutiesVariable);

    String options = new String(builder.start().getInputStream().readAllBytes(), UTF_8);

    assertThat(options.split("\\s"))
        .filteredOn(option -> option.endsWith("GC"))
        .containsExactly("-XX:+Use" + expectedCollector);
  }
}
