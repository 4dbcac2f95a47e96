package dev.lockstep.transaction;

import java.util.regex.Pattern;

/** The keys {@code key#N}, under which the clients' transaction functions commit their runs. */
public final class RunKeys {
  private static final Pattern RUN_KEY = Pattern.compile(".*#[0-9]+");

  private RunKeys() {}

  public static boolean isRunKey(String key) {
    return RUN_KEY.matcher(key).matches();
  }
}
