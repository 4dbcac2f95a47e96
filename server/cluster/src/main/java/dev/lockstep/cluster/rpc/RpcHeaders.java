package dev.lockstep.cluster.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.Optional;

/** The metadata that carries credentials and error codes. */
final class RpcHeaders {
  static final Metadata.Key<byte[]> CREDENTIAL =
      Metadata.Key.of("lockstep-credential-bin", Metadata.BINARY_BYTE_MARSHALLER);

  private static final Metadata.Key<String> ERROR_CODE =
      Metadata.Key.of("lockstep-error-code", Metadata.ASCII_STRING_MARSHALLER);

  /** Keeps the trailers of an error under gRPC's limit of 8 KiB, even when percent-encoded. */
  private static final int MAX_ERROR_MESSAGE_LENGTH = 800;

  private RpcHeaders() {}

  /** Derives the credential, so that the secret itself is never sent. */
  static byte[] deriveCredential(String clusterSecret) {
    return Hashing.hmacSha256(clusterSecret.getBytes(UTF_8))
        .hashString(RpcMethod.SERVICE_NAME, UTF_8)
        .asBytes();
  }

  static StatusRuntimeException encodeError(LockstepException error) {
    Metadata trailers = new Metadata();
    trailers.put(ERROR_CODE, error.getCode().name());
    return Status.ABORTED
        .withDescription(Ascii.truncate(error.getMessage(), MAX_ERROR_MESSAGE_LENGTH, "..."))
        .asRuntimeException(trailers);
  }

  /** Returns the error that the handler threw, or empty if the transport failed. */
  static Optional<LockstepException> decodeError(Status status, Metadata trailers) {
    return Optional.ofNullable(trailers.get(ERROR_CODE))
        .map(
            code ->
                new LockstepException(
                    ErrorCode.valueOf(code), requireNonNullElse(status.getDescription(), code)));
  }
}
