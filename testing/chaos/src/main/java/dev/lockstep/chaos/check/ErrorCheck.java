package dev.lockstep.chaos.check;

import dev.lockstep.chaos.history.Call;
import dev.lockstep.chaos.history.Event.Exchange;
import dev.lockstep.chaos.history.Event.LateCommit;
import dev.lockstep.chaos.history.Event.Selection;
import dev.lockstep.chaos.history.Event.Send;

/** Faults may cost time, but a valid request never gets an error that blames it or the data. */
final class ErrorCheck {
  private ErrorCheck() {}

  static void checkErrors(Timeline timeline, Violations violations) {
    for (Exchange exchange : timeline.listEvents(Exchange.class)) {
      Call call = exchange.call();
      if (!call.isSuccess()) {
        violations.checkPromise(
            Promise.DOCUMENTED_ERRORS,
            call.isRetryable() || isDocumented(exchange),
            "%s",
            exchange);
      }
    }
  }

  /** The other checks decide whether a documented error was justified. */
  private static boolean isDocumented(Exchange exchange) {
    Call call = exchange.call();
    return switch (exchange) {
      case Send send when send.altered() -> call.hasError("IDEMPOTENCY_KEY_REUSED");
      case Send _ -> call.hasError("CONFLICT", "VERSION_EXPIRED", "ATTEMPT_DISCARDED");
      case LateCommit _ -> call.hasError("ATTEMPT_DISCARDED");
      case Selection selection ->
          switch (selection.selector().kind()) {
            // The timestamp may precede the creation of the tables, or of the warehouse.
            case TIMESTAMP ->
                call.hasError("VERSION_EXPIRED", "VERSION_NOT_FOUND", "TABLE_NOT_FOUND");
            case VERSION -> call.hasError("VERSION_EXPIRED");
            case LATEST, STALE, MIN_VERSION, PIN, TAG ->
                call.hasError("VERSION_EXPIRED", "VERSION_NOT_FOUND");
          };
      default -> false;
    };
  }
}
