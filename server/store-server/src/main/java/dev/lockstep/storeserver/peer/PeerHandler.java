package dev.lockstep.storeserver.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.storeserver.disk.StagedContent;
import dev.lockstep.storeserver.proto.ContentRequest;
import dev.lockstep.storeserver.proto.ReplicaRequest;
import dev.lockstep.storeserver.replication.Member;
import dev.lockstep.storeserver.request.Responses;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Optional;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/** Serves the requests of {@link PeerClient}. */
public final class PeerHandler extends Handler.Abstract {
  private static final int MAX_BODY_BYTES = 2 * StagedContent.MAX_INLINE_BYTES;

  private final Member member;
  private final PeerProtocol protocol;
  private final int selfIndex;

  public PeerHandler(Member member, PeerProtocol protocol, int selfIndex) {
    this.member = member;
    this.protocol = protocol;
    this.selfIndex = selfIndex;
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) {
    String path = request.getHttpURI().getPath();
    if (!path.equals(PeerProtocol.REPLICA_PATH) && !path.equals(PeerProtocol.CONTENT_PATH)) {
      return false;
    }
    try {
      // A longer body is cut here, and then fails the signature check.
      byte[] body = Content.Source.asInputStream(request).readNBytes(MAX_BODY_BYTES);
      String signature = String.valueOf(request.getHeaders().get(PeerProtocol.SIGNATURE_HEADER));
      String expected = protocol.signRequest(selfIndex, path, body);
      String keyIdHash = request.getHeaders().get(PeerProtocol.KEY_ID_HEADER);
      if (!MessageDigest.isEqual(signature.getBytes(UTF_8), expected.getBytes(UTF_8))
          || (keyIdHash != null && !keyIdHash.equals(protocol.getKeyIdHash()))) {
        response.setStatus(HttpStatus.FORBIDDEN_403);
      } else if (path.equals(PeerProtocol.REPLICA_PATH)) {
        byte[] reply = member.sendRequest(ReplicaRequest.parseFrom(body)).toByteArray();
        Content.Sink.write(response, true, ByteBuffer.wrap(reply));
      } else {
        sendContent(ContentRequest.parseFrom(body), response);
      }
      callback.succeeded();
    } catch (IOException | RuntimeException e) {
      callback.failed(e);
    }
    return true;
  }

  private void sendContent(ContentRequest request, Response response) throws IOException {
    Optional<InputStream> content = member.openContent(request);
    if (content.isEmpty()) {
      response.setStatus(HttpStatus.NOT_FOUND_404);
      return;
    }
    try (InputStream input = content.get()) {
      Responses.sendContent(response, input, request.getLength(), _ -> {});
    }
  }
}
