package dev.lockstep.chaos.command;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Futures;
import dev.lockstep.cli.cluster.ClusterFile.ProcessInfo;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.MonotonicClock;
import java.io.IOException;
import java.net.URI;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Issues the maximum number of tokens, and checks that logins still work. */
final class TokenFaults {
  private static final int MAX_TOKEN_COUNT = 10_000;
  private static final int CLIENT_COUNT = 8;
  private static final int LOGIN_COUNT = 21;

  private TokenFaults() {}

  /**
   * Returns the median times of a PostgreSQL login, which has to find its token by the password.
   */
  static String createManyTokens(ClusterAdmin admin, ProcessInfo node)
      throws IOException, InterruptedException, SQLException {
    URI url = requireNonNull(node.url());
    Deque<JsonNode> tokens = new ConcurrentLinkedDeque<>();
    try {
      tokens.add(admin.createToken(url, "unused"));
      Duration timeBefore = measureLogin(node, tokens.getLast());
      runConcurrently(
          () -> {
            JsonNode response = admin.createToken(url, "unused");
            if (response.has("error")) {
              checkState(
                  response.at("/error/code").asText().equals(ErrorCode.LIMIT_EXCEEDED.name()),
                  "token number %s got %s",
                  tokens.size(),
                  response);
              return false;
            }
            tokens.add(response);
            return tokens.size() < MAX_TOKEN_COUNT;
          });
      Duration timeAfter =
          Collections.max(
              List.of(measureLogin(node, tokens.getFirst()), measureLogin(node, tokens.getLast())));
      return "a login takes %d ms with 1 token and %d ms with %d"
          .formatted(timeBefore.toMillis(), timeAfter.toMillis(), tokens.size());
    } finally {
      runConcurrently(
          () -> {
            JsonNode token = tokens.poll();
            if (token != null) {
              admin.revokeToken(url, token);
            }
            return token != null;
          });
    }
  }

  private static Duration measureLogin(ProcessInfo node, JsonNode token) throws SQLException {
    List<Duration> times = new ArrayList<>();
    while (times.size() < LOGIN_COUNT) {
      long startNanos = MonotonicClock.SYSTEM.getNanos();
      ClusterAdmin.connectPostgres(node, token.required("token").asText()).close();
      times.add(MonotonicClock.SYSTEM.getElapsedSince(startNanos));
    }
    Collections.sort(times);
    return times.get(LOGIN_COUNT / 2);
  }

  /** Calls {@code step} on each of several threads, until it returns false. */
  private static void runConcurrently(Callable<Boolean> step) throws InterruptedException {
    Callable<Boolean> client =
        () -> {
          boolean hasMore = true;
          while (hasMore) {
            hasMore = step.call();
          }
          return true;
        };
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      executor.invokeAll(Collections.nCopies(CLIENT_COUNT, client)).forEach(Futures::getUnchecked);
    }
  }
}
