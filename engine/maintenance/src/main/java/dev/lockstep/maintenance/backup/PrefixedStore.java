package dev.lockstep.maintenance.backup;

import com.google.common.collect.Collections2;
import dev.lockstep.storage.DeleteFailure;
import dev.lockstep.storage.MultipartUpload;
import dev.lockstep.storage.ObjectPage;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSuffix;
import dev.lockstep.storage.ObjectSummary;
import dev.lockstep.storage.StoreLocation;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The objects of {@code parent} under {@code keyPrefix}. It accepts only relative keys. */
record PrefixedStore(ObjectStore parent, String keyPrefix) implements ObjectStore {
  @Override
  public StoreLocation getLocation() {
    StoreLocation location = parent.getLocation();
    return new StoreLocation(location.bucket(), location.prefix() + keyPrefix);
  }

  @Override
  public void putIfAbsent(String key, byte[] content) {
    parent.putIfAbsent(keyPrefix + key, content);
  }

  @Override
  public void putFileIfAbsent(String key, Path file) {
    parent.putFileIfAbsent(keyPrefix + key, file);
  }

  @Override
  public boolean tryCopyObject(String sourceKey, String key) {
    return parent.tryCopyObject(sourceKey, keyPrefix + key);
  }

  @Override
  public byte[] getObject(String key) {
    return parent.getObject(keyPrefix + key);
  }

  @Override
  public byte[] getRange(String key, long offset, int length) {
    return parent.getRange(keyPrefix + key, offset, length);
  }

  @Override
  public byte[] getAvailableRange(String key, long offset, int maxLength) {
    return parent.getAvailableRange(keyPrefix + key, offset, maxLength);
  }

  @Override
  public ObjectSuffix getSuffix(String key, int maxLength) {
    return parent.getSuffix(keyPrefix + key, maxLength);
  }

  @Override
  public void downloadRange(String key, long offset, long length, Path target) {
    parent.downloadRange(keyPrefix + key, offset, length, target);
  }

  @Override
  public OptionalLong findSize(String key) {
    return parent.findSize(keyPrefix + key);
  }

  @Override
  public ObjectPage listObjects(String prefix, @Nullable String startAfter) {
    ObjectPage page =
        parent.listObjects(keyPrefix + prefix, startAfter == null ? null : keyPrefix + startAfter);
    return new ObjectPage(
        page.objects().stream()
            .map(
                object ->
                    new ObjectSummary(
                        stripPrefix(object.key()), object.size(), object.writeStamp()))
            .toList(),
        page.truncated());
  }

  @Override
  public List<DeleteFailure> deleteObjects(Collection<String> keys) {
    return parent.deleteObjects(Collections2.transform(keys, key -> keyPrefix + key)).stream()
        .map(failure -> new DeleteFailure(stripPrefix(failure.key()), failure.reason()))
        .toList();
  }

  @Override
  public List<MultipartUpload> listMultipartUploads(String prefix) {
    return parent.listMultipartUploads(keyPrefix + prefix).stream()
        .map(upload -> new MultipartUpload(stripPrefix(upload.key()), upload.uploadId()))
        .toList();
  }

  @Override
  public void abortMultipartUpload(MultipartUpload upload) {
    parent.abortMultipartUpload(new MultipartUpload(keyPrefix + upload.key(), upload.uploadId()));
  }

  /** Leaves {@code parent} open. */
  @Override
  public void close() {}

  private String stripPrefix(String key) {
    return key.substring(keyPrefix.length());
  }
}
