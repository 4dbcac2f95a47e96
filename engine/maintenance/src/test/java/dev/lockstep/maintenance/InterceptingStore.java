package dev.lockstep.maintenance;

import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.storage.DeleteFailure;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectPage;
import dev.lockstep.storage.ObjectStore;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** A store that runs a test's action once, at a chosen request. */
public final class InterceptingStore extends ForwardingObjectStore {
  /** The points at which an action can run. */
  public enum Point {
    BEFORE_DATA_PUT,
    AFTER_DATA_LIST,
    BEFORE_RANGE_READ,
    BEFORE_DELETE
  }

  private final Map<Point, Runnable> actions = new ConcurrentHashMap<>();

  private volatile Runnable uploadAction = () -> {};

  InterceptingStore(ObjectStore delegate) {
    super(delegate);
  }

  public void runOnce(Point point, Runnable action) {
    actions.put(point, action);
  }

  public void runBeforeEachUpload(Runnable action) {
    uploadAction = action;
  }

  public boolean hasPendingAction() {
    return !actions.isEmpty();
  }

  private void reach(Point point) {
    Optional.ofNullable(actions.remove(point)).ifPresent(Runnable::run);
  }

  @Override
  public void putIfAbsent(String key, byte[] content) {
    if (key.startsWith(StagingPrefix.ROOT) && key.endsWith(".parquet")) {
      uploadAction.run();
    } else if (key.startsWith(StagingPrefix.ROOT)) {
      reach(Point.BEFORE_DATA_PUT);
    }
    super.putIfAbsent(key, content);
  }

  @Override
  public void putFileIfAbsent(String key, Path file) {
    uploadAction.run();
    super.putFileIfAbsent(key, file);
  }

  @Override
  public ObjectPage listObjects(String prefix, String startAfter) {
    ObjectPage page = super.listObjects(prefix, startAfter);
    if (prefix.equals(StagingPrefix.ROOT)) {
      reach(Point.AFTER_DATA_LIST);
    }
    return page;
  }

  @Override
  public byte[] getRange(String key, long offset, int length) {
    reach(Point.BEFORE_RANGE_READ);
    return super.getRange(key, offset, length);
  }

  @Override
  public List<DeleteFailure> deleteObjects(Collection<String> keys) {
    reach(Point.BEFORE_DELETE);
    return super.deleteObjects(keys);
  }
}
