package dev.lockstep.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import dev.lockstep.common.LockstepException;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.server.json.Json;
import java.io.IOException;
import java.io.OutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports an error as the last line of a streamed body. The line may start inside a batch, so only
 * a client that reads the whole body before it uses any row may request it.
 */
final class StreamErrors {
  private static final Logger LOG = LoggerFactory.getLogger(StreamErrors.class);

  /** With every character escaped, the line stays below 16 KiB. */
  private static final int MAX_MESSAGE_LENGTH = 2_000;

  private StreamErrors() {}

  static boolean isRequested(Exchange exchange) {
    return exchange.findHeader("Lockstep-Stream-Errors").filter("true"::equals).isPresent();
  }

  static void writeError(LockstepException error, OutputStream output) throws IOException {
    // The message can quote a value, which must not reach the log.
    LOG.warn("ending a streamed response with the error {}", error.getCode());
    ObjectNode body = Json.createObject();
    body.putObject("error")
        .put("code", error.getCode().name())
        .put("message", Ascii.truncate(error.getMessage(), MAX_MESSAGE_LENGTH, "..."));
    output.write(
        ("\nLockstep-Error: " + error.getCode().getHttpStatus() + " " + body + "\n")
            .getBytes(UTF_8));
  }
}
