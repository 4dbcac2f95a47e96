package dev.lockstep.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A bucket and a key prefix in canonical form, so that two spellings of one location are equal.
 *
 * @param prefix empty, or non-empty segments that each end with a slash
 */
public record StoreLocation(String bucket, String prefix) {
  private static final Pattern URI_PATTERN =
      Pattern.compile("(?i:s3[an]?)://([^/]*)/?(.*)", Pattern.DOTALL);
  private static final Pattern BUCKET_PATTERN = Pattern.compile("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]");

  /** The bucket and the full key of one object. */
  public record Address(String bucket, String key) {}

  public StoreLocation {
    checkBucket(bucket);
    checkOrderedListing(bucket);
    List<String> segments = Splitter.on('/').omitEmptyStrings().splitToList(prefix);
    if (segments.contains(".") || segments.contains("..")) {
      throw createInvalidRequest("prefix '%s' has a '.' or '..' segment".formatted(prefix));
    }
    prefix = segments.isEmpty() ? "" : String.join("/", segments) + "/";
  }

  /** Parses {@code s3://bucket/prefix}; {@code s3a} and {@code s3n} are synonyms of the scheme. */
  public static StoreLocation parse(String uri) {
    Address address = parseAddress(uri);
    return new StoreLocation(address.bucket(), address.key());
  }

  /** Returns whether {@code key} is an absolute URI rather than relative to a location. */
  public static boolean isAbsolute(String key) {
    return key.contains("://") && URI_PATTERN.matcher(key).matches();
  }

  public static void checkOrderedListing(String bucket) {
    if (bucket.endsWith("--x-s3")) {
      throw createInvalidRequest(
          "'%s' is a directory bucket, which does not list keys in order; use a general purpose bucket"
              .formatted(bucket));
    }
  }

  /** Resolves a relative or absolute key. */
  public Address resolveKey(String key) {
    return isAbsolute(key) ? parseAddress(key) : new Address(bucket, prefix + key);
  }

  /** Resolves a key that is about to be written or deleted, which must be relative. */
  public Address resolveOwnedKey(String key) {
    if (key.isEmpty() || isAbsolute(key)) {
      throw createInvalidRequest(
          "cannot write or delete key '%s': it is not relative to %s".formatted(key, this));
    }
    return resolveKey(key);
  }

  /** Returns whether a relative or absolute key names an object under this location. */
  public boolean containsKey(String key) {
    Address address = resolveKey(key);
    return address.bucket().equals(bucket) && address.key().startsWith(prefix);
  }

  /** Returns the absolute {@code s3://} form of a relative or absolute key. */
  public String toAbsoluteKey(String key) {
    Address address = resolveKey(key);
    return "s3://" + address.bucket() + "/" + address.key();
  }

  @Override
  public String toString() {
    return "s3://" + bucket + "/" + prefix;
  }

  private static Address parseAddress(String uri) {
    Matcher matcher = URI_PATTERN.matcher(uri);
    if (!matcher.matches()) {
      throw createInvalidRequest("'%s' is not of the form s3://bucket/prefix".formatted(uri));
    }
    String bucket = requireNonNull(matcher.group(1));
    checkBucket(bucket);
    return new Address(bucket, requireNonNull(matcher.group(2)));
  }

  private static void checkBucket(String bucket) {
    if (!BUCKET_PATTERN.matcher(bucket).matches()) {
      throw createInvalidRequest(
          "bucket '%s' must be 3 to 63 lowercase letters, digits, dots or hyphens"
              .formatted(bucket));
    }
  }

  private static LockstepException createInvalidRequest(String message) {
    return new LockstepException(ErrorCode.INVALID_REQUEST, message);
  }
}
