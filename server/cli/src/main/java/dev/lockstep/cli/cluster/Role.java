package dev.lockstep.cli.cluster;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The kinds of process in a cluster, in the order in which they are stopped. */
public enum Role {
  NODE,
  CATALOG,
  STORE;

  /** Returns the name of the command that runs this role. */
  @JsonValue
  public String getCommandName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
