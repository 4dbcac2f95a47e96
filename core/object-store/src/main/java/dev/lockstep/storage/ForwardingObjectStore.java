package dev.lockstep.storage;

import dev.lockstep.common.WritePosition;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The base of decorators, such as those that count requests or inject faults. */
public abstract class ForwardingObjectStore implements ObjectStore {
  private final ObjectStore delegate;

  protected ForwardingObjectStore(ObjectStore delegate) {
    this.delegate = delegate;
  }

  @Override
  public StoreLocation getLocation() {
    return delegate.getLocation();
  }

  @Override
  public long getServerStartCount() {
    return delegate.getServerStartCount();
  }

  @Override
  public void setDataDirectoryPinned(boolean isPinned) {
    delegate.setDataDirectoryPinned(isPinned);
  }

  @Override
  public void putIfAbsent(String key, byte[] content) {
    delegate.putIfAbsent(key, content);
  }

  @Override
  public void putFileIfAbsent(String key, Path file) {
    delegate.putFileIfAbsent(key, file);
  }

  @Override
  public boolean tryCopyObject(String sourceKey, String key) {
    return delegate.tryCopyObject(sourceKey, key);
  }

  @Override
  public byte[] getObject(String key) {
    return delegate.getObject(key);
  }

  @Override
  public byte[] getRange(String key, long offset, int length) {
    return delegate.getRange(key, offset, length);
  }

  @Override
  public byte[] getAvailableRange(String key, long offset, int maxLength) {
    return delegate.getAvailableRange(key, offset, maxLength);
  }

  @Override
  public ObjectSuffix getSuffix(String key, int maxLength) {
    return delegate.getSuffix(key, maxLength);
  }

  @Override
  public void downloadRange(String key, long offset, long length, Path target) {
    delegate.downloadRange(key, offset, length, target);
  }

  @Override
  public OptionalLong findSize(String key) {
    return delegate.findSize(key);
  }

  @Override
  public ObjectPage listObjects(String prefix, @Nullable String startAfter) {
    return delegate.listObjects(prefix, startAfter);
  }

  @Override
  public List<DeleteFailure> deleteObjects(Collection<String> keys) {
    return delegate.deleteObjects(keys);
  }

  @Override
  public List<MultipartUpload> listMultipartUploads(String prefix) {
    return delegate.listMultipartUploads(prefix);
  }

  @Override
  public void abortMultipartUpload(MultipartUpload upload) {
    delegate.abortMultipartUpload(upload);
  }

  @Override
  public Optional<Instant> estimateServerTime() {
    return delegate.estimateServerTime();
  }

  @Override
  public List<WritePosition> getWritePositions() {
    return delegate.getWritePositions();
  }

  @Override
  public boolean requireWrites(List<WritePosition> positions) {
    return delegate.requireWrites(positions);
  }

  @Override
  public void verifyEndpoints() {
    delegate.verifyEndpoints();
  }

  @Override
  public void verifyEndpointsForReading(String prefix) {
    delegate.verifyEndpointsForReading(prefix);
  }

  @Override
  public List<URI> listUnverifiedEndpoints() {
    return delegate.listUnverifiedEndpoints();
  }

  @Override
  public void close() {
    delegate.close();
  }
}
