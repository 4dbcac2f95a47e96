package dev.lockstep.storage.s3;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpRequest;

/**
 * Sends a bundled store of one member the first id that its endpoint has reported. If the store
 * restarts on another data directory, it then refuses requests instead of splitting the objects.
 */
final class StoreIdInterceptor implements ExecutionInterceptor {
  private static final String HEADER = "x-lockstep-store-id";

  private final AtomicReference<@Nullable String> firstStoreId = new AtomicReference<>();

  @Override
  public SdkHttpRequest modifyHttpRequest(
      Context.ModifyHttpRequest context, ExecutionAttributes attributes) {
    String storeId = firstStoreId.get();
    return storeId == null
        ? context.httpRequest()
        : context.httpRequest().copy(request -> request.putHeader(HEADER, storeId));
  }

  @Override
  public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
    context
        .httpResponse()
        .firstMatchingHeader(HEADER)
        .ifPresent(storeId -> firstStoreId.compareAndSet(null, storeId));
  }
}
