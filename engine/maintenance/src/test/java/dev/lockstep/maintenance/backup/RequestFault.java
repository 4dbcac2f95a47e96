package dev.lockstep.maintenance.backup;

import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.reflect.Reflection;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storage.ObjectStore;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Kills or pauses all threads of one operation before one of its store requests. */
final class RequestFault {
  private static final Set<String> LOCAL_METHODS = Set.of("getLocation", "close");

  private final int requestIndex;
  private final Runnable pauseAction;
  private final boolean isFatal;
  private int requestCount;
  private @Nullable Throwable pauseFailure;

  private RequestFault(int requestIndex, Runnable pauseAction, boolean isFatal) {
    this.requestIndex = requestIndex;
    this.pauseAction = pauseAction;
    this.isFatal = isFatal;
  }

  /** Fails the request at {@code requestIndex} and all later ones. */
  static RequestFault createKill(int requestIndex) {
    return new RequestFault(requestIndex, () -> {}, /* isFatal= */ true);
  }

  static RequestFault createPause(int requestIndex, Runnable pauseAction) {
    return new RequestFault(requestIndex, pauseAction, /* isFatal= */ false);
  }

  /** Rethrows a failure of the pause action, which the paused operation must not absorb. */
  synchronized boolean isTriggered() {
    if (pauseFailure != null) {
      throw new AssertionError(
          "the pause action failed: requestIndex=" + requestIndex, pauseFailure);
    }
    return requestCount > requestIndex;
  }

  ObjectStore wrapStore(ObjectStore store) {
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) -> {
          if (method.isDefault()) {
            return InvocationHandler.invokeDefault(proxy, method, arguments);
          }
          // A request that has been counted must finish before a pause starts.
          synchronized (this) {
            if (!LOCAL_METHODS.contains(method.getName())) {
              countRequest();
            }
            try {
              return method.invoke(store, arguments);
            } catch (InvocationTargetException e) {
              throw e.getCause();
            }
          }
        });
  }

  private synchronized void countRequest() {
    if (requestCount++ == requestIndex) {
      pauseFailure = catchThrowable(pauseAction::run);
    }
    if (isFatal && isTriggered()) {
      throw new LockstepException(ErrorCode.UNAVAILABLE, "injected failure");
    }
  }
}
