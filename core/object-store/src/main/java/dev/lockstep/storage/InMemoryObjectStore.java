package dev.lockstep.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** An {@link ObjectStore} on the heap, for tests and simulation. */
public final class InMemoryObjectStore implements ObjectStore {
  private static final int DEFAULT_PAGE_SIZE = 1000;
  private static final Comparator<String> UTF8_ORDER =
      Comparator.comparing(key -> key.getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned);

  private final class StoredObject {
    private final byte[] content;
    private final long writeIndex = writeCount.incrementAndGet();

    StoredObject(byte[] content) {
      this.content = content.clone();
    }
  }

  private final AtomicLong writeCount = new AtomicLong();
  private final StoreLocation location = StoreLocation.parse("s3://memory/lockstep");
  private final ConcurrentNavigableMap<String, StoredObject> objectsByAbsoluteKey =
      new ConcurrentSkipListMap<>(UTF8_ORDER);
  private final int pageSize;

  public InMemoryObjectStore() {
    this(DEFAULT_PAGE_SIZE);
  }

  public InMemoryObjectStore(int pageSize) {
    this.pageSize = pageSize;
  }

  /** Creates or replaces any object, to set up foreign files or to inject corruption. */
  public void overwriteObject(String key, byte[] content) {
    objectsByAbsoluteKey.put(location.toAbsoluteKey(key), new StoredObject(content));
  }

  @Override
  public StoreLocation getLocation() {
    return location;
  }

  @Override
  public void putIfAbsent(String key, byte[] content) {
    location.resolveOwnedKey(key);
    StoredObject existing =
        objectsByAbsoluteKey.putIfAbsent(location.toAbsoluteKey(key), new StoredObject(content));
    if (existing != null && !Arrays.equals(existing.content, content)) {
      throw new ObjectAlreadyExistsException(key);
    }
  }

  @Override
  public void putFileIfAbsent(String key, Path file) {
    try {
      putIfAbsent(key, Files.readAllBytes(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public byte[] getObject(String key) {
    return getContent(key).clone();
  }

  @Override
  public byte[] getRange(String key, long offset, int length) {
    Ranges.checkRange(offset, length);
    byte[] content = getContent(key);
    if (offset + length > content.length) {
      throw Ranges.createTruncatedError(key, offset, length);
    }
    return Arrays.copyOfRange(content, (int) offset, (int) offset + length);
  }

  @Override
  public byte[] getAvailableRange(String key, long offset, int maxLength) {
    Ranges.checkRange(offset, maxLength);
    byte[] content = getContent(key);
    return Arrays.copyOfRange(
        content,
        (int) Math.min(offset, content.length),
        (int) Math.min(offset + maxLength, content.length));
  }

  @Override
  public ObjectSuffix getSuffix(String key, int maxLength) {
    Ranges.checkRange(0, maxLength);
    byte[] content = getContent(key);
    int offset = Math.max(0, content.length - maxLength);
    return new ObjectSuffix(Arrays.copyOfRange(content, offset, content.length), content.length);
  }

  @Override
  public void downloadRange(String key, long offset, long length, Path target) {
    try {
      Files.deleteIfExists(target);
      Files.write(target, getRange(key, offset, Math.toIntExact(length)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public OptionalLong findSize(String key) {
    StoredObject object = objectsByAbsoluteKey.get(location.toAbsoluteKey(key));
    return object == null ? OptionalLong.empty() : OptionalLong.of(object.content.length);
  }

  @Override
  public ObjectPage listObjects(String prefix, @Nullable String startAfter) {
    String absolutePrefix = location.toAbsoluteKey(prefix);
    String absoluteStart = startAfter == null ? "" : location.toAbsoluteKey(startAfter);
    var candidates =
        UTF8_ORDER.compare(absoluteStart, absolutePrefix) < 0
            ? objectsByAbsoluteKey.tailMap(absolutePrefix, true)
            : objectsByAbsoluteKey.tailMap(absoluteStart, false);
    List<ObjectSummary> objects =
        candidates.entrySet().stream()
            .takeWhile(entry -> entry.getKey().startsWith(absolutePrefix))
            .limit(pageSize + 1L)
            .map(
                entry ->
                    new ObjectSummary(
                        prefix + entry.getKey().substring(absolutePrefix.length()),
                        entry.getValue().content.length,
                        Long.toString(entry.getValue().writeIndex)))
            .toList();
    boolean truncated = objects.size() > pageSize;
    return new ObjectPage(truncated ? objects.subList(0, pageSize) : objects, truncated);
  }

  @Override
  public List<DeleteFailure> deleteObjects(Collection<String> keys) {
    keys.forEach(location::resolveOwnedKey);
    keys.forEach(key -> objectsByAbsoluteKey.remove(location.toAbsoluteKey(key)));
    return List.of();
  }

  /** Returns no uploads, because files are stored in one step. */
  @Override
  public List<MultipartUpload> listMultipartUploads(String prefix) {
    return List.of();
  }

  @Override
  public void abortMultipartUpload(MultipartUpload upload) {
    location.resolveOwnedKey(upload.key());
  }

  /** Keeps the objects, so that a restarted component can reuse this store. */
  @Override
  public void close() {}

  private byte[] getContent(String key) {
    StoredObject object = objectsByAbsoluteKey.get(location.toAbsoluteKey(key));
    if (object == null) {
      throw new ObjectNotFoundException(key);
    }
    return object.content;
  }
}
