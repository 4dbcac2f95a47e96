package dev.lockstep.storeserver.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.MessageLite;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storeserver.disk.StagedContent;
import dev.lockstep.storeserver.membership.Membership;
import dev.lockstep.storeserver.proto.ContentRequest;
import dev.lockstep.storeserver.proto.Placement;
import dev.lockstep.storeserver.proto.ReplicaRequest;
import dev.lockstep.storeserver.replication.LocalMember;
import dev.lockstep.storeserver.request.Responses;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Optional;
import java.util.Set;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/** Serves the requests of {@link PeerClient}. */
public final class PeerHandler extends Handler.Abstract {
  private static final int MAX_BODY_BYTES = 2 * StagedContent.MAX_INLINE_BYTES;
  private static final Set<String> PATHS =
      Set.of(
          PeerProtocol.REPLICA_PATH,
          PeerProtocol.CONTENT_PATH,
          PeerProtocol.STATUS_PATH,
          PeerProtocol.PROPOSAL_PATH);

  private final LocalMember member;
  private final Membership membership;
  private final PeerProtocol protocol;

  public PeerHandler(LocalMember member, Membership membership, PeerProtocol protocol) {
    this.member = member;
    this.membership = membership;
    this.protocol = protocol;
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) {
    String path = request.getHttpURI().getPath();
    if (!PATHS.contains(path)) {
      return false;
    }
    try {
      // A longer body is cut here, and then fails the signature check.
      byte[] body = Content.Source.asInputStream(request).readNBytes(MAX_BODY_BYTES);
      String signature = String.valueOf(request.getHeaders().get(PeerProtocol.SIGNATURE_HEADER));
      boolean isStatus = path.equals(PeerProtocol.STATUS_PATH);
      boolean isProposal = path.equals(PeerProtocol.PROPOSAL_PATH);
      String expected =
          protocol.signRequest(
              isStatus || isProposal ? PeerProtocol.ANY_RECEIVER : member.describeSelf(),
              path,
              body);
      if (!MessageDigest.isEqual(signature.getBytes(UTF_8), expected.getBytes(UTF_8))) {
        response.setStatus(HttpStatus.FORBIDDEN_403);
      } else if (isStatus) {
        sendMessage(member.exchangeStatus(Placement.parseFrom(body)), response);
      } else if (isProposal) {
        sendMessage(membership.proposePlacement(Placement.parseFrom(body)), response);
      } else if (path.equals(PeerProtocol.REPLICA_PATH)) {
        sendMessage(member.sendRequest(ReplicaRequest.parseFrom(body)), response);
      } else {
        sendContent(ContentRequest.parseFrom(body), response);
      }
      callback.succeeded();
    } catch (LockstepException e) {
      Response.writeError(request, response, callback, HttpStatus.SERVICE_UNAVAILABLE_503);
    } catch (IOException | RuntimeException e) {
      callback.failed(e);
    }
    return true;
  }

  private static void sendMessage(MessageLite message, Response response) throws IOException {
    Content.Sink.write(response, true, ByteBuffer.wrap(message.toByteArray()));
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
