package dev.lockstep.storage.s3;

import com.google.common.primitives.Ints;
import java.util.concurrent.atomic.AtomicInteger;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpRequest;

/**
 * Sends the bundled store the greatest member count that any endpoint has reported. A member that
 * was started without its member list then refuses the request, instead of taking the only copy.
 */
final class MemberCountInterceptor implements ExecutionInterceptor {
  static final String HEADER = "x-lockstep-member-count";

  private final AtomicInteger maxMemberCount = new AtomicInteger(1);

  @Override
  public SdkHttpRequest modifyHttpRequest(
      Context.ModifyHttpRequest context, ExecutionAttributes attributes) {
    int memberCount = maxMemberCount.get();
    return memberCount == 1
        ? context.httpRequest()
        : context
            .httpRequest()
            .copy(request -> request.putHeader(HEADER, Integer.toString(memberCount)));
  }

  @Override
  public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
    context
        .httpResponse()
        .firstMatchingHeader(HEADER)
        .map(Ints::tryParse)
        .ifPresent(memberCount -> maxMemberCount.accumulateAndGet(memberCount, Math::max));
  }
}
