package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Executions of a batch that run one after another have a {@code statement_timeout} each. */
class BatchTimeoutTest extends EndpointTestBase {
  private static final Duration MIN_TIMEOUT = Duration.ofSeconds(5);
  private static final int SAMPLE_SIZE = 20;

  @Test
  void runsABatchThatTakesLongerThanTheTimeout() throws Exception {
    execute("CREATE TABLE counters (id int PRIMARY KEY, n int)");
    incrementCounter(0, SAMPLE_SIZE, Duration.ZERO);
    // The timeout fits many executions, however slow the machine is.
    long startNanos = System.nanoTime();
    int sampleCount = 0;
    Duration timeout;
    do {
      incrementCounter(0, SAMPLE_SIZE, Duration.ZERO);
      sampleCount += SAMPLE_SIZE;
      timeout = Duration.ofNanos(System.nanoTime() - startNanos);
    } while (timeout.compareTo(MIN_TIMEOUT) < 0);

    incrementCounter(1, 3 * sampleCount, timeout);

    assertThat(query("SELECT n FROM counters WHERE id = 1"))
        .containsExactly(Integer.toString(3 * sampleCount));
  }

  private void incrementCounter(int id, int count, Duration timeout) throws Exception {
    String sql =
        "INSERT INTO counters VALUES ($1, 1) ON CONFLICT (id) DO UPDATE SET n = counters.n + 1";
    try (RawClient client = new RawClient(endpoint).logIn(dataset)) {
      client.send(RawClient.encodeMessage('Q', "SET statement_timeout = " + timeout.toMillis()));
      client.readUntil('Z');
      assertThat(PipelinedExecutions.runExecutions(client, sql, Integer.toString(id), count))
          .filteredOn("C:INSERT 0 1"::equals)
          .hasSize(count);
    }
  }
}
