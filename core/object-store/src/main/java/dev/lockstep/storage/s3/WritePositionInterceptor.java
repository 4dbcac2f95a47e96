package dev.lockstep.storage.s3;

import dev.lockstep.common.WritePosition;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpRequest;

/**
 * Sends a bundled store of one member the latest position that any endpoint has reported. If the
 * store restarts on a data directory that lacks those writes, it then refuses requests instead of
 * splitting the objects.
 */
final class WritePositionInterceptor implements ExecutionInterceptor {
  /** Marks a request to an endpoint that may be another store's. It exchanges no position. */
  static final ExecutionAttribute<Boolean> IS_UNVERIFIED = new ExecutionAttribute<>("IsUnverified");

  private final AtomicLong serverStartCount;
  private final AtomicBoolean isEnabled;
  private volatile @Nullable WritePosition latestPosition;

  /** Positions are always recorded, but sent only while {@code isEnabled} is true. */
  WritePositionInterceptor(AtomicLong serverStartCount, AtomicBoolean isEnabled) {
    this.isEnabled = isEnabled;
    this.serverStartCount = serverStartCount;
  }

  @Override
  public SdkHttpRequest modifyHttpRequest(
      Context.ModifyHttpRequest context, ExecutionAttributes attributes) {
    WritePosition position = latestPosition;
    return position == null || !isEnabled.get() || isUnverified(attributes)
        ? context.httpRequest()
        : context
            .httpRequest()
            .copy(request -> request.putHeader(WritePosition.HEADER, position.formatHeader()));
  }

  @Override
  public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
    if (isUnverified(attributes)) {
      return;
    }
    context
        .httpResponse()
        .firstMatchingHeader(WritePosition.HEADER)
        .flatMap(WritePosition::parseHeader)
        .ifPresent(this::recordPosition);
  }

  private static boolean isUnverified(ExecutionAttributes attributes) {
    return attributes.getOptionalAttribute(IS_UNVERIFIED).orElse(false);
  }

  /** Responses arrive in any order. */
  private synchronized void recordPosition(WritePosition position) {
    WritePosition known = latestPosition;
    if (known == null || !known.processId().equals(position.processId())) {
      serverStartCount.incrementAndGet();
    }
    if (known == null || !known.includes(position)) {
      latestPosition = position;
    }
  }
}
