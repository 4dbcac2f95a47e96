package dev.lockstep.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Reads the copies of imported files in a warehouse that was restored from a backup. Entries still
 * name the original URIs.
 */
public final class RestoredImports extends ForwardingObjectStore {
  private static final String PREFIX = "restored-imports/";

  private final Predicate<String> hasCopy;

  public RestoredImports(ObjectStore store) {
    super(store);
    this.hasCopy = createCopyFilter(store);
  }

  public static String formatKey(String uri) {
    return PREFIX + Hashing.sha256().hashString(uri, UTF_8);
  }

  /**
   * Returns a test for the URIs that have a copy. Its first use lists them, since only a restore
   * adds any.
   */
  public static Predicate<String> createCopyFilter(ObjectStore store) {
    Supplier<Set<String>> keys =
        Suppliers.memoize(
            () -> store.streamObjects(PREFIX).map(ObjectSummary::key).collect(toSet()));
    return uri -> keys.get().contains(formatKey(uri));
  }

  @Override
  public byte[] getObject(String key) {
    return super.getObject(resolveKey(key));
  }

  @Override
  public byte[] getRange(String key, long offset, int length) {
    return super.getRange(resolveKey(key), offset, length);
  }

  @Override
  public byte[] getAvailableRange(String key, long offset, int maxLength) {
    return super.getAvailableRange(resolveKey(key), offset, maxLength);
  }

  @Override
  public ObjectSuffix getSuffix(String key, int maxLength) {
    return super.getSuffix(resolveKey(key), maxLength);
  }

  @Override
  public void downloadRange(String key, long offset, long length, Path target) {
    super.downloadRange(resolveKey(key), offset, length, target);
  }

  @Override
  public OptionalLong findSize(String key) {
    return super.findSize(resolveKey(key));
  }

  private String resolveKey(String key) {
    return StoreLocation.isAbsolute(key) && hasCopy.test(key) ? formatKey(key) : key;
  }
}
