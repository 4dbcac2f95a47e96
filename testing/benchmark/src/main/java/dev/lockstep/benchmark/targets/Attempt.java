package dev.lockstep.benchmark.targets;

import dev.lockstep.benchmark.data.ResultTable;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.jspecify.annotations.Nullable;

/** The outcome of sending a request to one node. */
interface Attempt {
  boolean isRetryable();

  boolean isRefusal();

  default Duration retryAfter() {
    return Duration.ZERO;
  }

  /** An HTTP response; status zero stands for a failure in transit. Absent headers are empty. */
  @SuppressWarnings("ArrayRecordComponent")
  record Response(
      int status,
      byte[] body,
      int node,
      String versionHeader,
      String preferredNodesHeader,
      Duration retryAfter)
      implements Attempt {
    @Override
    public boolean isRetryable() {
      return status == 0 || status == 429 || status == 503;
    }

    @Override
    public boolean isRefusal() {
      return status == 429;
    }

    String describe() {
      return "status %d from node %d: %s"
          .formatted(status, node, new String(body, StandardCharsets.UTF_8));
    }

    byte[] getSuccessBody() {
      if (status != 200 && status != 201) {
        throw new LockstepException(ErrorCode.UNAVAILABLE, describe());
      }
      return body;
    }

    static Response readResponse(ClassicHttpResponse response, int node) throws IOException {
      String retryAfter = response.getCode() == 429 ? getHeader(response, "Retry-After") : "";
      return new Response(
          response.getCode(),
          response.getEntity() == null
              ? new byte[0]
              : EntityUtils.toByteArray(response.getEntity()),
          node,
          getHeader(response, "Lockstep-Version"),
          getHeader(response, "Lockstep-Preferred-Nodes"),
          retryAfter.isEmpty() ? Duration.ZERO : Duration.ofSeconds(Long.parseLong(retryAfter)));
    }

    private static String getHeader(ClassicHttpResponse response, String name) {
      Header header = response.getFirstHeader(name);
      return header == null ? "" : header.getValue();
    }
  }

  /** The results of a pipeline on the PostgreSQL port, or its error. */
  record SqlResponse(List<ResultTable> results, @Nullable SQLException error) implements Attempt {
    /** A lost connection, exhausted resources, a shutdown or an unavailable dependency. */
    private static final Pattern RETRYABLE_SQL_STATE = Pattern.compile("(08|53|57P|58).*");

    @Override
    public boolean isRetryable() {
      return error != null
          && RETRYABLE_SQL_STATE.matcher(String.valueOf(error.getSQLState())).matches();
    }

    @Override
    public boolean isRefusal() {
      return error != null && String.valueOf(error.getSQLState()).startsWith("53");
    }
  }
}
