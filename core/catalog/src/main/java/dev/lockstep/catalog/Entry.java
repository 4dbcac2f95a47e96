package dev.lockstep.catalog;

import com.google.protobuf.ByteString;

/** The value of {@code path} at {@code revision}. */
public record Entry(String path, ByteString value, Revision revision) {
  public Entry {
    CatalogPaths.checkPath(path);
  }

  /** Returns the last segment of the path. */
  public String getName() {
    return CatalogPaths.getName(path);
  }
}
