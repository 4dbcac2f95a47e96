package dev.lockstep.duckdb.protocol;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a node and a child exchange outside their sockets. */
public final class ProcessControl {
  /** The name of the child's socket in its private directory. */
  public static final String SOCKET_NAME = "socket";

  /** The line that the child prints once it accepts connections. */
  public static final String READY_LINE = "ready";

  /** Starts a line of standard input, before the id of a connection. */
  public static final String CANCEL_COMMAND = "cancel ";

  /** Starts a line of standard input, before the id of a database. */
  public static final String CLOSE_COMMAND = "close ";

  /** The exit code of a child in which a cancelled statement did not stop. */
  public static final int CANCELLATION_EXIT_CODE = 70;

  /** Precedes the id of the connection because of which the process is about to exit. */
  public static final String UNSTOPPABLE_LINE = "unstoppable ";

  /** Precedes the id of a cancelled connection that has ended, and so has freed its memory. */
  public static final String CANCELLED_LINE = "cancelled ";

  private static final Pattern RESIDENT_SIZE = Pattern.compile("RssAnon:\\s*(\\d+) kB");

  private ProcessControl() {}

  /** Returns the resident memory of a process without its mapped files, or 0 if it has ended. */
  public static long readResidentBytes(long processId) {
    try {
      Matcher size =
          RESIDENT_SIZE.matcher(Files.readString(Path.of("/proc/" + processId + "/status")));
      return size.find() ? Long.parseLong(requireNonNull(size.group(1))) << 10 : 0;
    } catch (IOException e) {
      return 0;
    }
  }
}
