package dev.lockstep.cli.option;

/** Handles the text files that options name. */
public final class TextFiles {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private TextFiles() {}

  /** Removes the mark that some Windows editors write at the start of a UTF-8 file. */
  public static String stripByteOrderMark(String text) {
    return text.startsWith(BYTE_ORDER_MARK) ? text.substring(BYTE_ORDER_MARK.length()) : text;
  }
}
