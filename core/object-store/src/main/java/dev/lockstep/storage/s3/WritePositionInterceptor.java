package dev.lockstep.storage.s3;

import com.google.common.collect.ImmutableList;
import dev.lockstep.common.WritePosition;
import java.util.List;
import java.util.Optional;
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
    List<WritePosition> positions = addObservedPositions(getRequiredPositions(attributes));
    attributes.putAttribute(REQUIRED_POSITIONS, positions);
    return formatHeader(positions)
        .filter(_ -> !isUnverified(attributes))
        .map(
            value ->
                context
                    .httpRequest()
                    .copy(request -> request.putHeader(WritePosition.HEADER, value)))
        .orElse(context.httpRequest());
  }

  @Override
  public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
    if (!isUnverified(attributes)) {
      String header = context.httpResponse().firstMatchingHeader(WritePosition.HEADER).orElse("");
      recordHeader(header, getRequiredPositions(attributes));
    }
  }

  List<WritePosition> addObservedPositions(List<WritePosition> positions) {
    return ImmutableList.<WritePosition>builder()
        .addAll(positions)
        .addAll(writes.getLatestPositions())
        .build();
  }

  Optional<String> formatHeader(List<WritePosition> positions) {
    return positions.isEmpty() || !isEnabled
        ? Optional.empty()
        : Optional.of(WritePosition.formatList(positions));
  }

  void recordHeader(String value, List<WritePosition> sentPositions) {
    for (WritePosition position : WritePosition.parseList(value)) {
      writes.recordPosition(position, sentPositions);
    }
  }

  private static List<WritePosition> getRequiredPositions(ExecutionAttributes attributes) {
    return attributes.getOptionalAttribute(REQUIRED_POSITIONS).orElse(List.of());
  }

  private static boolean isUnverified(ExecutionAttributes attributes) {
    return attributes.getOptionalAttribute(IS_UNVERIFIED).orElse(false);
  }
}
