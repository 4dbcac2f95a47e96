package dev.lockstep.storage.s3;

import java.util.function.Consumer;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;

/** Shows a caller the signed HTTP request of its successful call, with the response. */
final class SignedRequestInterceptor implements ExecutionInterceptor {
  static final ExecutionAttribute<Consumer<Context.AfterExecution>> LISTENER =
      new ExecutionAttribute<>("SignedRequestListener");

  @Override
  public void afterExecution(Context.AfterExecution context, ExecutionAttributes attributes) {
    attributes.getOptionalAttribute(LISTENER).ifPresent(listener -> listener.accept(context));
  }
}
