package dev.lockstep.common;

import java.lang.management.ManagementFactory;
import javax.management.JMException;
import javax.management.ObjectName;

/** Runs commands of {@code jcmd} in this JVM. */
public final class DiagnosticCommands {
  private DiagnosticCommands() {}

  public static void collectGarbage() {
    runCommand("gcRun");
  }

  /** Returns the free blocks of {@code malloc} to the operating system. */
  public static void trimNativeHeap() {
    runCommand("systemTrimNativeHeap");
  }

  private static void runCommand(String name) {
    try {
      ManagementFactory.getPlatformMBeanServer()
          .invoke(
              new ObjectName("com.sun.management:type=DiagnosticCommand"),
              name,
              new Object[0],
              new String[0]);
    } catch (JMException e) {
      throw new IllegalStateException("the JVM cannot run the diagnostic command " + name, e);
    }
  }
}
