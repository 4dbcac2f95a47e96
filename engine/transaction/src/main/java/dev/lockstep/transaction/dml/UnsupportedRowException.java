package dev.lockstep.transaction.dml;

/** The {@link RowExecutor} cannot decide a statement, so SQL must give its result or its error. */
final class UnsupportedRowException extends RuntimeException {
  private UnsupportedRowException() {
    super("the statement needs the SQL engine", null, false, false);
  }

  static UnsupportedRowException create() {
    return new UnsupportedRowException();
  }

  static void checkSupported(boolean isSupported) {
    if (!isSupported) {
      throw create();
    }
  }
}
