package dev.lockstep.storage;

/**
 * A listed object.
 *
 * @param writeStamp changes if the object is written again. It is opaque, because no decision may
 *     depend on the order of wall-clock times
 */
public record ObjectSummary(String key, long size, String writeStamp) {
  /** Consoles and copy tools create these. That of the store's own prefix has an empty key. */
  public boolean isDirectoryMarker() {
    return key.isEmpty() || key.endsWith("/");
  }
}
