package dev.lockstep.storage.s3;

import com.google.common.collect.ImmutableList;
import dev.lockstep.common.WritePosition;
import java.util.List;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpRequest;

/**
 * Sends a bundled store the latest positions that any endpoint has reported. Another store, or a
 * data directory that lacks those writes, then refuses requests instead of splitting the objects.
 */
final class WritePositionInterceptor implements ExecutionInterceptor {
  /** Marks a request to an endpoint that may be another store's. It exchanges no position. */
  static final ExecutionAttribute<Boolean> IS_UNVERIFIED = new ExecutionAttribute<>("IsUnverified");

  /** The positions that a request requires. The observed ones are added to the caller's. */
  static final ExecutionAttribute<List<WritePosition>> REQUIRED_POSITIONS =
      new ExecutionAttribute<>("RequiredPositions");

  private final ObservedWrites writes;
  private volatile boolean isEnabled = true;

  WritePositionInterceptor(ObservedWrites writes) {
    this.writes = writes;
  }

  /** While disabled, no position is sent, and that of a new process replaces the others. */
  void setEnabled(boolean isEnabled) {
    this.isEnabled = isEnabled;
  }

  @Override
  public SdkHttpRequest modifyHttpRequest(
      Context.ModifyHttpRequest context, ExecutionAttributes attributes) {
    List<WritePosition> positions =
        ImmutableList.<WritePosition>builder()
            .addAll(getRequiredPositions(attributes))
            .addAll(writes.getLatestPositions())
            .build();
    attributes.putAttribute(REQUIRED_POSITIONS, positions);
    return positions.isEmpty() || !isEnabled || isUnverified(attributes)
        ? context.httpRequest()
        : context
            .httpRequest()
            .copy(
                request ->
                    request.putHeader(WritePosition.HEADER, WritePosition.formatList(positions)));
  }

  @Override
  public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
    if (!isUnverified(attributes)) {
      String header = context.httpResponse().firstMatchingHeader(WritePosition.HEADER).orElse("");
      for (WritePosition position : WritePosition.parseList(header)) {
        writes.recordPosition(position, getRequiredPositions(attributes));
      }
    }
  }

  private static List<WritePosition> getRequiredPositions(ExecutionAttributes attributes) {
    return attributes.getOptionalAttribute(REQUIRED_POSITIONS).orElse(List.of());
  }

  private static boolean isUnverified(ExecutionAttributes attributes) {
    return attributes.getOptionalAttribute(IS_UNVERIFIED).orElse(false);
  }
}
