package dev.lockstep.storeserver.s3;

import com.google.common.io.ByteStreams;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storeserver.disk.ContentFiles;
import dev.lockstep.storeserver.replication.DamagedContentException;
import dev.lockstep.storeserver.replication.Keyspace;
import dev.lockstep.storeserver.request.S3Error;
import dev.lockstep.storeserver.request.S3Error.Code;
import dev.lockstep.storeserver.request.S3Request;
import dev.lockstep.storeserver.request.SignatureChain;
import dev.lockstep.storeserver.request.SignatureVerifier;
import dev.lockstep.storeserver.traffic.RequestCounters;
import dev.lockstep.storeserver.traffic.TrafficShaper;
import java.io.IOException;
import java.io.InputStream;
import java.time.InstantSource;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.QuietException;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates, throttles and dispatches S3 requests. Every valid bucket name exists. */
public final class S3Handler extends Handler.Abstract {
  private static final Logger LOG = LoggerFactory.getLogger(S3Handler.class);
  private static final long MAX_DISCARDED_BYTES = 32 << 20;

  private final StoreMatcher matcher;
  private final SignatureVerifier verifier;
  private final TrafficShaper shaper;
  private final RequestCounters counters;
  private final ReadOperations reads;
  private final WriteOperations writes;
  private final ListOperations listings;
  private final MultipartOperations uploads;

  public S3Handler(
      StoreMatcher matcher,
      Keyspace keyspace,
      ContentFiles files,
      SignatureVerifier verifier,
      TrafficShaper shaper,
      RequestCounters counters,
      InstantSource wallClock) {
    this.matcher = matcher;
    this.verifier = verifier;
    this.shaper = shaper;
    this.counters = counters;
    reads = new ReadOperations(keyspace, shaper, counters);
    writes = new WriteOperations(keyspace, files, shaper, counters, wallClock);
    listings = new ListOperations(keyspace);
    uploads = new MultipartOperations(keyspace, writes);
  }

  @Override
  public boolean handle(Request httpRequest, Response response, Callback callback) {
    try {
      try {
        serveRequest(httpRequest, response);
      } catch (IOException | RuntimeException e) {
        if (response.isCommitted() || e instanceof QuietException) {
          // Breaking the connection is the only way left to tell the client.
          throw e;
        }
        sendError(response, convertError(e));
      }
      callback.succeeded();
    } catch (IOException | RuntimeException e) {
      callback.failed(e);
    }
    return true;
  }

  static S3Error createSlowDownError() {
    return new S3Error(Code.SLOW_DOWN, "reduce the request rate for this prefix");
  }

  static S3Error convertError(Exception exception) {
    if (exception instanceof S3Error error) {
      return error;
    }
    if (exception instanceof LockstepException error && error.getCode().isRetryable()) {
      return new S3Error(Code.SERVICE_UNAVAILABLE, error.getMessage());
    }
    LOG.error("Request failed", exception);
    if (exception instanceof DamagedContentException damage) {
      return new S3Error(Code.DATA_CORRUPTED, String.valueOf(damage.getMessage()));
    }
    return new S3Error(Code.INTERNAL_ERROR, "the request failed; see the store's log");
  }

  private void serveRequest(Request httpRequest, Response response) throws IOException {
    S3Request request = S3Request.parse(httpRequest);
    Exchange exchange = new Exchange(request, authenticateRequest(request), response);
    matcher.checkRequest(request);
    matcher.addHeaders(response);
    Operation operation = Operation.classifyRequest(request);
    counters.countRequest(operation.getRequestType());
    if (!shaper.admitRequest(operation.getRequestType(), request.path())) {
      throw createSlowDownError();
    }
    if (shaper.drawTokenExpiry()) {
      throw new S3Error(Code.EXPIRED_TOKEN, "the session token has expired");
    }
    // The delay comes first, so that a slow write is also slow to become visible.
    shaper.delayRequest(operation.getRequestType());
    switch (operation) {
      case PUT_OBJECT -> writes.putObject(exchange);
      case COPY_OBJECT -> writes.copyObject(exchange);
      case GET_OBJECT, HEAD_OBJECT -> reads.getObject(exchange);
      case DELETE_OBJECT -> writes.deleteObject(exchange);
      case DELETE_OBJECTS -> writes.deleteObjects(exchange);
      case LIST_OBJECTS -> exchange.sendDocument(listings.listObjects(request));
      case CREATE_UPLOAD -> uploads.createUpload(exchange);
      case UPLOAD_PART -> uploads.uploadPart(exchange);
      case COMPLETE_UPLOAD -> uploads.completeUpload(exchange);
      case ABORT_UPLOAD -> uploads.abortUpload(exchange);
      case LIST_UPLOADS -> exchange.sendDocument(listings.listUploads(request));
      case CREATE_BUCKET, HEAD_BUCKET -> response.setStatus(HttpStatus.OK_200);
      case GET_BUCKET_LOCATION -> exchange.sendDocument(new XmlDocument("LocationConstraint"));
    }
    if (!response.isCommitted()) {
      // The write position now includes this request.
      matcher.addHeaders(response);
    }
  }

  private SignatureChain authenticateRequest(S3Request request) {
    try {
      return verifier.verifyRequest(request);
    } catch (S3Error e) {
      matcher.checkMayDeny();
      throw e;
    }
  }

  private static void sendError(Response response, S3Error error) throws IOException {
    response.reset();
    response.setStatus(error.getCode().getHttpStatus());
    // Closing the connection on a client that is still sending would hide the error from it.
    InputStream body = Content.Source.asInputStream(response.getRequest());
    if (ByteStreams.exhaust(ByteStreams.limit(body, MAX_DISCARDED_BYTES)) == MAX_DISCARDED_BYTES) {
      response.getHeaders().put(HttpHeader.CONNECTION, "close");
    }
    Exchange.sendDocument(response, XmlDocument.describeError(error));
  }
}
