package dev.lockstep.storeserver.peer;

import dev.lockstep.storeserver.proto.ContentRequest;
import dev.lockstep.storeserver.proto.MemberStatus;
import dev.lockstep.storeserver.proto.Placement;
import dev.lockstep.storeserver.proto.ReplicaRequest;
import dev.lockstep.storeserver.proto.ReplicaResponse;
import dev.lockstep.storeserver.replication.Member;
import dev.lockstep.storeserver.replication.PeerNetwork;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;

/** Keeps one connection pool for each peer's URL. */
public final class HttpPeerNetwork implements PeerNetwork, Closeable {
  private static final Timeout STATUS_TIMEOUT = Timeout.ofSeconds(2);
  private static final Timeout PROPOSAL_TIMEOUT = Timeout.ofSeconds(15);

  private record Peer(PeerClient client, String description) implements Member {
    @Override
    public ReplicaResponse sendRequest(ReplicaRequest request) throws IOException {
      return client.sendRequest(description, request);
    }

    @Override
    public Optional<InputStream> openContent(ContentRequest request) throws IOException {
      return client.openContent(description, request);
    }

    @Override
    public int estimateCost() {
      return client.getPendingCount();
    }

    @Override
    public String toString() {
      return client.toString();
    }
  }

  private final PeerProtocol protocol;
  private final @Nullable SSLContext sslContext;
  private final Map<URI, PeerClient> clientsByUrl = new ConcurrentHashMap<>();

  public HttpPeerNetwork(PeerProtocol protocol, @Nullable SSLContext sslContext) {
    this.protocol = protocol;
    this.sslContext = sslContext;
  }

  @Override
  public Member getMember(URI url, String description) {
    return new Peer(getClient(url), description);
  }

  @Override
  public MemberStatus exchangeStatus(URI url, Placement placement) throws IOException {
    return getClient(url).sendPlacement(PeerProtocol.STATUS_PATH, placement, STATUS_TIMEOUT);
  }

  /** Calls {@code Membership.proposePlacement} of the member at {@code url}. */
  public MemberStatus proposePlacement(URI url, Placement placement) throws IOException {
    return getClient(url).sendPlacement(PeerProtocol.PROPOSAL_PATH, placement, PROPOSAL_TIMEOUT);
  }

  @Override
  public void close() {
    clientsByUrl.values().forEach(PeerClient::close);
  }

  private PeerClient getClient(URI url) {
    return clientsByUrl.computeIfAbsent(url, _ -> new PeerClient(url, protocol, sslContext));
  }
}
