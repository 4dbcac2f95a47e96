package dev.lockstep.storage;

import com.google.common.util.concurrent.AtomicLongMap;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Counts calls and transferred bytes by request type and by key prefix. Failed calls count as
 * requests; retries and hedges inside the delegate do not.
 *
 * <p>A key's prefix is its first segment with the slash, such as {@code data/}, so the number of
 * counters is bounded. Foreign objects are counted under {@code s3:/}.
 */
public final class CountingObjectStore extends ForwardingObjectStore {
  private record Category(RequestType type, String keyPrefix) {}

  private final AtomicLongMap<Category> requestCounts = AtomicLongMap.create();
  private final AtomicLongMap<Category> byteCounts = AtomicLongMap.create();

  public CountingObjectStore(ObjectStore delegate) {
    super(delegate);
  }

  public long getRequestCount() {
    return requestCounts.sum();
  }

  public long getRequestCount(RequestType type) {
    return sumCounts(requestCounts, category -> category.type() == type);
  }

  /** Returns the requests for keys with the same first segment as {@code keyPrefix}. */
  public long getRequestCount(RequestType type, String keyPrefix) {
    return requestCounts.get(getCategory(type, keyPrefix + "/"));
  }

  public long getByteCount(RequestType type) {
    return sumCounts(byteCounts, category -> category.type() == type);
  }

  /** Returns the bytes for keys with the same first segment as {@code keyPrefix}. */
  public long getByteCount(RequestType type, String keyPrefix) {
    return byteCounts.get(getCategory(type, keyPrefix + "/"));
  }

  public Set<String> getKeyPrefixes() {
    return requestCounts.asMap().keySet().stream()
        .map(Category::keyPrefix)
        .collect(Collectors.toUnmodifiableSet());
  }

  public void resetCounts() {
    requestCounts.clear();
    byteCounts.clear();
  }

  @Override
  public void putIfAbsent(String key, byte[] content) {
    Category category = countRequest(RequestType.PUT, key);
    super.putIfAbsent(key, content);
    byteCounts.addAndGet(category, content.length);
  }

  @Override
  public void putFileIfAbsent(String key, Path file) {
    Category category = countRequest(RequestType.PUT, key);
    super.putFileIfAbsent(key, file);
    byteCounts.addAndGet(category, file.toFile().length());
  }

  @Override
  public byte[] getObject(String key) {
    Category category = countRequest(RequestType.GET, key);
    byte[] content = super.getObject(key);
    byteCounts.addAndGet(category, content.length);
    return content;
  }

  @Override
  public byte[] getRange(String key, long offset, int length) {
    Category category = countRequest(RequestType.GET, key);
    byte[] content = super.getRange(key, offset, length);
    byteCounts.addAndGet(category, length);
    return content;
  }

  @Override
  public byte[] getAvailableRange(String key, long offset, int maxLength) {
    Category category = countRequest(RequestType.GET, key);
    byte[] content = super.getAvailableRange(key, offset, maxLength);
    byteCounts.addAndGet(category, content.length);
    return content;
  }

  @Override
  public ObjectSuffix getSuffix(String key, int maxLength) {
    Category category = countRequest(RequestType.GET, key);
    ObjectSuffix suffix = super.getSuffix(key, maxLength);
    byteCounts.addAndGet(category, suffix.bytes().length);
    return suffix;
  }

  @Override
  public void downloadRange(String key, long offset, long length, Path target) {
    Category category = countRequest(RequestType.GET, key);
    super.downloadRange(key, offset, length, target);
    byteCounts.addAndGet(category, length);
  }

  @Override
  public OptionalLong findSize(String key) {
    countRequest(RequestType.HEAD, key);
    return super.findSize(key);
  }

  @Override
  public ObjectPage listObjects(String prefix, @Nullable String startAfter) {
    countRequest(RequestType.LIST, prefix);
    return super.listObjects(prefix, startAfter);
  }

  /** Counts one request, under the prefix of the first key. */
  @Override
  public List<DeleteFailure> deleteObjects(Collection<String> keys) {
    keys.stream().findFirst().ifPresent(key -> countRequest(RequestType.DELETE, key));
    return super.deleteObjects(keys);
  }

  @Override
  public List<MultipartUpload> listMultipartUploads(String prefix) {
    countRequest(RequestType.LIST, prefix);
    return super.listMultipartUploads(prefix);
  }

  @Override
  public void abortMultipartUpload(MultipartUpload upload) {
    countRequest(RequestType.DELETE, upload.key());
    super.abortMultipartUpload(upload);
  }

  private Category countRequest(RequestType type, String key) {
    Category category = getCategory(type, key);
    requestCounts.incrementAndGet(category);
    return category;
  }

  private static Category getCategory(RequestType type, String key) {
    return new Category(type, key.substring(0, key.indexOf('/') + 1));
  }

  private static long sumCounts(AtomicLongMap<Category> counts, Predicate<Category> filter) {
    return counts.asMap().keySet().stream().filter(filter).mapToLong(counts::get).sum();
  }
}
