package dev.lockstep.catalogserver;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import java.net.InetSocketAddress;

/** The advertised address of a member, which uses {@link #PORT_COUNT} consecutive ports. */
public record MemberAddress(String host, int clientPort) {
  public static final int PORT_COUNT = 4;

  public MemberAddress {
    checkArgument(!host.isBlank(), "the host of a catalog member is blank");
    checkArgument(
        clientPort > 0 && clientPort + PORT_COUNT <= 65536,
        "catalog port=%s must be between 1 and %s",
        clientPort,
        65536 - PORT_COUNT);
  }

  /** Parses {@code host:clientPort}. */
  public static MemberAddress parse(String text) {
    HostAndPort address = HostAndPort.fromString(text.strip());
    checkArgument(address.hasPort(), "catalog member '%s' is not of the form host:port", text);
    return new MemberAddress(address.getHost(), address.getPort());
  }

  InetSocketAddress getClientAddress() {
    return InetSocketAddress.createUnresolved(host, clientPort);
  }

  int getQuorumPort() {
    return clientPort + 1;
  }

  int getElectionPort() {
    return clientPort + 2;
  }

  int getGuardPort() {
    return clientPort + 3;
  }

  HostAndPort getGuardAddress() {
    return HostAndPort.fromParts(host, getGuardPort());
  }

  @Override
  public String toString() {
    return HostAndPort.fromParts(host, clientPort).toString();
  }
}
