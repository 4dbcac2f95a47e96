package dev.lockstep.storeserver;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import dev.lockstep.storeserver.disk.Disk;
import dev.lockstep.storeserver.proto.DiskUsage;
import dev.lockstep.storeserver.replication.LocalMember;
import dev.lockstep.storeserver.traffic.RequestCounters;
import dev.lockstep.storeserver.traffic.RequestType;
import dev.lockstep.storeserver.traffic.TrafficShaper;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.ObjDoubleConsumer;
import java.util.stream.Collectors;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.Fields;

/** Serves statistics, readiness and fault injection under {@code /-/}, which is no bucket name. */
final class AdminHandler extends Handler.Abstract {
  private record Reply(int status, String json) {
    static Reply createError(int status, String message) {
      return new Reply(status, "{\"error\": \"" + message + "\"}");
    }
  }

  private final LocalMember member;
  private final Disk disk;
  private final RequestCounters counters;
  private final TrafficShaper shaper;
  private final byte[] expectedAuthorization;

  AdminHandler(
      LocalMember member,
      Disk disk,
      RequestCounters counters,
      TrafficShaper shaper,
      String secretAccessKey) {
    this.member = member;
    this.disk = disk;
    this.counters = counters;
    this.shaper = shaper;
    this.expectedAuthorization = ("Bearer " + secretAccessKey).getBytes(UTF_8);
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) {
    String path = request.getHttpURI().getPath();
    if (!path.startsWith("/-/")) {
      return false;
    }
    Reply reply =
        switch (request.getMethod() + " " + path) {
          case "GET /-/stats" -> getStats();
          case "GET /-/ready" -> getReadiness();
          case "POST /-/faults/slow-down" -> startFault(request, shaper::startSlowDown);
          case "POST /-/faults/expired-token" -> startFault(request, shaper::startTokenExpiry);
          default -> Reply.createError(HttpStatus.NOT_FOUND_404, "no such endpoint");
        };
    response.setStatus(reply.status());
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, "application/json");
    Content.Sink.write(response, true, reply.json() + "\n", callback);
    return true;
  }

  private Reply getStats() {
    String requests =
        Arrays.stream(RequestType.values())
            .map(type -> "\"" + type + "\": " + counters.getRequestCount(type))
            .collect(Collectors.joining(", "));
    DiskUsage usage = disk.getUsage();
    return new Reply(
        HttpStatus.OK_200,
        ("{\"requests\": {%s}, \"bytes_written\": %s, \"bytes_read\": %s, "
                + "\"object_count\": %s, \"stored_bytes\": %s, \"unrepaired_count\": %s, "
                + "\"throttled_count\": %s}")
            .formatted(
                requests,
                counters.getBytesWritten(),
                counters.getBytesRead(),
                usage.getObjectCount(),
                usage.getStoredBytes(),
                member.getUnrepairedCount(),
                shaper.getThrottledCount()));
  }

  private Reply getReadiness() {
    boolean isReady = member.isCaughtUp();
    return new Reply(
        isReady ? HttpStatus.OK_200 : HttpStatus.SERVICE_UNAVAILABLE_503,
        "{\"ready\": " + isReady + "}");
  }

  private Reply startFault(Request request, ObjDoubleConsumer<Duration> fault) {
    String authorization = String.valueOf(request.getHeaders().get(HttpHeader.AUTHORIZATION));
    if (!MessageDigest.isEqual(authorization.getBytes(UTF_8), expectedAuthorization)) {
      return Reply.createError(
          HttpStatus.UNAUTHORIZED_401, "send the secret access key as a bearer token");
    }
    Fields query = Request.extractQueryParameters(request);
    Integer durationMillis = Ints.tryParse(String.valueOf(query.getValue("duration_ms")));
    Double probability =
        Doubles.tryParse(Objects.requireNonNullElse(query.getValue("probability"), "1"));
    if (durationMillis == null
        || durationMillis < 0
        || probability == null
        || !(probability >= 0 && probability <= 1)) {
      return Reply.createError(
          HttpStatus.BAD_REQUEST_400,
          "duration_ms must be a non-negative integer, and probability between 0 and 1");
    }
    fault.accept(Duration.ofMillis(durationMillis), probability);
    return new Reply(HttpStatus.OK_200, "{}");
  }
}
