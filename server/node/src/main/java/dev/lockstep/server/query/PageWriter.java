package dev.lockstep.server.query;

/** Receives the results of a page. After an exception, the caller discards what was written. */
public interface PageWriter {
  /** Called once, before the first result. */
  void startPage(long version);

  /** Consumes the result of the next statement. The cursor is valid only during the call. */
  void writeResult(RowCursor cursor);
}
