package dev.lockstep.query.predicate;

/** Ends the translation of a condition that has no equivalent filter, or that is invalid. */
final class NotStorableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  NotStorableException() {
    super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }

  static void checkStorable(boolean isStorable) {
    if (!isStorable) {
      throw new NotStorableException();
    }
  }
}
