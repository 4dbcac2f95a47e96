package dev.lockstep.cluster.membership;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Sets;
import dev.lockstep.cluster.proto.MemberMessage;
import dev.lockstep.common.Zones;
import java.net.URI;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A running node.
 *
 * @param rpcAddress the advertised {@code host:port} for other nodes
 * @param url the advertised HTTP URL for clients
 * @param coreCount the cores that execute queries
 * @param zone the failure domain, or {@link Zones#NONE}
 */
public record Member(
    String name, String rpcAddress, URI url, Set<Duty> duties, int coreCount, String zone) {
  /** Creates a member without a zone. */
  public Member(String name, String rpcAddress, URI url, Set<Duty> duties, int coreCount) {
    this(name, rpcAddress, url, duties, coreCount, Zones.NONE);
  }

  public Member {
    checkArgument(!name.isEmpty() && !name.contains("/"), "name is empty or has '/': %s", name);
    checkArgument(coreCount > 0, "coreCount must be positive: %s", coreCount);
    duties = Sets.immutableEnumSet(duties);
  }

  static Member fromMessage(MemberMessage message) {
    return new Member(
        message.getName(),
        message.getRpcAddress(),
        URI.create(message.getUrl()),
        message.getDutiesList().stream().map(Duty::valueOf).collect(Collectors.toSet()),
        message.getCoreCount(),
        message.getZone());
  }

  MemberMessage toMessage(boolean isStandby) {
    return MemberMessage.newBuilder()
        .setName(name)
        .setRpcAddress(rpcAddress)
        .setUrl(url.toString())
        .addAllDuties(duties.stream().map(Duty::name).toList())
        .setCoreCount(coreCount)
        .setZone(zone)
        .setStandby(isStandby)
        .build();
  }
}
