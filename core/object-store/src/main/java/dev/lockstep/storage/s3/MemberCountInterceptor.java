package dev.lockstep.storage.s3;

import com.google.common.primitives.Ints;
import java.util.Optional;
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
    return formatHeader()
        .map(value -> context.httpRequest().copy(request -> request.putHeader(HEADER, value)))
        .orElse(context.httpRequest());
  }

  @Override
  public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
    context.httpResponse().firstMatchingHeader(HEADER).ifPresent(this::recordHeader);
  }

  Optional<String> formatHeader() {
    int memberCount = maxMemberCount.get();
    return memberCount == 1 ? Optional.empty() : Optional.of(Integer.toString(memberCount));
  }

  void recordHeader(String value) {
    Integer memberCount = Ints.tryParse(value);
    if (memberCount != null) {
      maxMemberCount.accumulateAndGet(memberCount, Math::max);
    }
  }
}
