package dev.lockstep.scan.resident;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * How a node keeps tables resident.
 *
 * @param capacityBytes the native memory of all tables; 0 keeps none
 * @param isEager makes the first scan of any table load it and wait for that, so that tests reach
 *     the resident rows deterministically. It is off otherwise, because files serve a table that
 *     does not change equally well. See journal/resident-tables.md.
 */
public record ResidentLimits(long capacityBytes, boolean isEager) {
  public static final ResidentLimits NONE = new ResidentLimits(0, false);

  public ResidentLimits {
    checkArgument(capacityBytes >= 0, "capacityBytes=%s is negative", capacityBytes);
  }
}
