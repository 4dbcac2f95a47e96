package dev.lockstep.cli.logging;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

final class LogFormatTest {
  private static final Logger LOG = LoggerFactory.getLogger(LogFormatTest.class);

  @Test
  void writesOneLinePerEventWhateverTheText() {
    PrintStream originalStderr = System.err;
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, true, UTF_8));
    try (var _ = MDC.putCloseable("request_id", "r1")) {
      LOG.info("table \"a\"\nlevel=ERROR");
      LOG.error("failed", new IllegalStateException("cause"));
    } finally {
      System.setErr(originalStderr);
    }

    List<String> lines =
        log.toString(UTF_8).lines().filter(line -> line.contains("LogFormatTest")).toList();
    assertThat(lines).hasSize(2);
    assertThat(lines.getFirst())
        .endsWith("message=\"table \\\"a\\\"\\nlevel=ERROR\" request_id=r1");
    assertThat(lines.getLast()).contains("exception=\"java.lang.IllegalStateException: cause\\n");
  }
}
