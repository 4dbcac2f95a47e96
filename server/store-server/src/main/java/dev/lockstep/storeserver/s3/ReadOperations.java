package dev.lockstep.storeserver.s3;

import com.google.common.io.ByteStreams;
import dev.lockstep.storeserver.proto.ObjectVersion;
import dev.lockstep.storeserver.replication.Keyspace;
import dev.lockstep.storeserver.request.Responses;
import dev.lockstep.storeserver.request.S3Error;
import dev.lockstep.storeserver.request.S3Request;
import dev.lockstep.storeserver.traffic.MissLimiter;
import dev.lockstep.storeserver.traffic.RequestCounters;
import dev.lockstep.storeserver.traffic.TrafficShaper;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Response;

/** GetObject and HeadObject. */
final class ReadOperations {
  /** Damage beyond this many bytes of a response can only break the connection. */
  private static final long MAX_PRECHECKED_BYTES = 16 << 20;

  /** A shorter response is kept from the check for damage, instead of being read again. */
  private static final int MAX_BUFFERED_BYTES = 4 << 20;

  private final MissLimiter missLimiter = MissLimiter.createForMachine();
  private final Semaphore bufferBytes =
      new Semaphore((int) Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 8));
  private final Keyspace keyspace;
  private final TrafficShaper shaper;
  private final RequestCounters counters;

  ReadOperations(Keyspace keyspace, TrafficShaper shaper, RequestCounters counters) {
    this.keyspace = keyspace;
    this.shaper = shaper;
    this.counters = counters;
  }

  static ObjectVersion readExistingVersion(Keyspace keyspace, S3Request request) {
    ObjectVersion version =
        keyspace.readVersion(StorageKeys.getObjectKey(request.bucket(), request.key()));
    if (!version.getExists()) {
      throw new S3Error(S3Error.Code.NO_SUCH_KEY, "key '" + request.key() + "' does not exist");
    }
    return version;
  }

  void getObject(Exchange exchange) throws IOException {
    if (exchange.request().findHeader(MissLimiter.HEADER) == null) {
      sendObject(exchange, /* isPaced= */ true);
      return;
    }
    // The imitated transfer time uses no resource, so it passes without a permit.
    ByteRange.parse(exchange.request().findHeader("range"), Long.MAX_VALUE)
        .ifPresent(
            range -> shaper.startTransfer().accept(Math.min(range.length(), MAX_PRECHECKED_BYTES)));
    try (var _ = missLimiter.acquirePermit().orElseThrow(S3Handler::createSlowDownError)) {
      sendObject(exchange, /* isPaced= */ false);
    }
  }

  private void sendObject(Exchange exchange, boolean isPaced) throws IOException {
    S3Request request = exchange.request();
    Response response = exchange.response();
    ObjectVersion version = readExistingVersion(keyspace, request);
    if (!Preconditions.satisfiesIfMatch(request, version)) {
      throw Preconditions.createFailure();
    }
    HttpFields.Mutable headers = response.getHeaders();
    headers.put(HttpHeader.ETAG, Preconditions.quoteEtag(version));
    headers.putDate(HttpHeader.LAST_MODIFIED, version.getLastModifiedMillis());
    if (!Preconditions.satisfiesIfNoneMatch(request, version)) {
      response.setStatus(HttpStatus.NOT_MODIFIED_304);
      return;
    }
    headers.put(HttpHeader.ACCEPT_RANGES, "bytes");
    version.getHeadersMap().forEach(headers::put);
    Optional<ByteRange> requested = ByteRange.parse(request.findHeader("range"), version.getSize());
    ByteRange range = requested.orElse(new ByteRange(0, version.getSize()));
    if (requested.isPresent()) {
      response.setStatus(HttpStatus.PARTIAL_CONTENT_206);
      headers.put(HttpHeader.CONTENT_RANGE, range.formatContentRange(version.getSize()));
    }
    if (request.method().equals("HEAD")) {
      headers.put(HttpHeader.CONTENT_LENGTH, range.length());
      return;
    }
    if ("ENABLED".equals(request.findHeader("x-amz-checksum-mode"))) {
      version = keyspace.addChecksums(exchange.getObjectKey(), version);
    }
    counters.addBytesRead(range.length());
    sendRange(exchange, version, range, isPaced);
  }

  /** The status is sent with the first bytes, so damage must be found before them. */
  private void sendRange(Exchange exchange, ObjectVersion version, ByteRange range, boolean isPaced)
      throws IOException {
    int headBytes = (int) Math.min(range.length(), MAX_PRECHECKED_BYTES);
    boolean isBuffered = headBytes <= MAX_BUFFERED_BYTES && bufferBytes.tryAcquire(headBytes);
    try {
      byte[] buffer = new byte[isBuffered ? headBytes : 0];
      try (InputStream head =
          keyspace.openContent(exchange.getObjectKey(), version, range.offset(), headBytes)) {
        ByteStreams.readFully(head, buffer);
        ByteStreams.exhaust(head);
      }
      try (InputStream content =
          isBuffered
              ? new ByteArrayInputStream(buffer)
              : keyspace.openContent(
                  exchange.getObjectKey(), version, range.offset(), range.length())) {
        Responses.sendContent(
            exchange.response(),
            content,
            range.length(),
            isPaced ? shaper.startTransfer() : _ -> {});
      }
    } finally {
      bufferBytes.release(isBuffered ? headBytes : 0);
    }
  }
}
