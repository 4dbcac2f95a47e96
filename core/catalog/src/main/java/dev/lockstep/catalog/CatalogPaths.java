package dev.lockstep.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Utf8;

/** The syntax of catalog paths. */
public final class CatalogPaths {
  public static final int MAX_PATH_BYTES = 2048;

  private CatalogPaths() {}

  /** Checks that {@code path} is well-formed Unicode of the form {@code /segment/segment/...}. */
  public static void checkPath(String path) {
    checkArgument(
        path.startsWith("/") && !path.endsWith("/") && !path.contains("//"),
        "path must start with '/' and have no empty segment: path=%s",
        path);
    checkArgument(
        Utf8.encodedLength(path) <= MAX_PATH_BYTES,
        "path is longer than MAX_PATH_BYTES=%s",
        MAX_PATH_BYTES);
  }

  /** Returns the last segment of {@code path}. */
  public static String getName(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  /** Returns whether {@code path} equals {@code ancestor} or is below it. */
  public static boolean isAtOrBelow(String path, String ancestor) {
    return path.startsWith(ancestor)
        && (path.length() == ancestor.length() || path.charAt(ancestor.length()) == '/');
  }
}
