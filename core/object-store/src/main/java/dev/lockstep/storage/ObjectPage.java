package dev.lockstep.storage;

import java.util.List;

/**
 * One page of a listing.
 *
 * @param truncated whether more keys may follow the last one; a truncated page is never empty
 */
public record ObjectPage(List<ObjectSummary> objects, boolean truncated) {
  public ObjectPage {
    if (truncated && objects.isEmpty()) {
      throw new IllegalArgumentException("objects is empty but truncated=true");
    }
    objects = List.copyOf(objects);
  }
}
