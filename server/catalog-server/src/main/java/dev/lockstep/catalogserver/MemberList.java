package dev.lockstep.catalogserver;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.zookeeper.server.quorum.flexible.QuorumVerifier;

/**
 * Members by id. An id is the index in the first list, or was assigned to an added address for
 * good. ZooKeeper's server id is one more.
 *
 * @param version the zxid of ZooKeeper's configuration; 0 for a list from the options
 */
record MemberList(long version, SortedMap<Integer, MemberAddress> addressesById) {
  MemberList {
    addressesById = ImmutableSortedMap.copyOfSorted(addressesById);
  }

  static MemberList of(List<MemberAddress> addresses) {
    SortedMap<Integer, MemberAddress> addressesById = new TreeMap<>();
    addresses.forEach(address -> addressesById.put(addressesById.size(), address));
    return new MemberList(0, addressesById);
  }

  static MemberList fromVerifier(QuorumVerifier verifier) {
    SortedMap<Integer, MemberAddress> addressesById = new TreeMap<>();
    verifier
        .getAllMembers()
        .forEach(
            (serverId, server) ->
                addressesById.put((int) (serverId - 1), toMemberAddress(server.addr.getOne())));
    return new MemberList(verifier.getVersion(), addressesById);
  }

  /** ZooKeeper expands an IPv6 literal. */
  private static MemberAddress toMemberAddress(InetSocketAddress quorumAddress) {
    String host = quorumAddress.getHostString();
    return new MemberAddress(
        InetAddresses.isInetAddress(host)
            ? InetAddresses.toAddrString(InetAddresses.forString(host))
            : host,
        quorumAddress.getPort() - 1);
  }

  /** Inverts {@link #toText}. */
  static MemberList parse(String text) {
    int separatorIndex = text.indexOf(' ');
    SortedMap<Integer, MemberAddress> addressesById = new TreeMap<>();
    Splitter.on(',')
        .withKeyValueSeparator('=')
        .split(text.substring(separatorIndex + 1))
        .forEach(
            (id, address) -> addressesById.put(Integer.valueOf(id), MemberAddress.parse(address)));
    return new MemberList(Long.parseLong(text.substring(0, separatorIndex)), addressesById);
  }

  String toText() {
    return version + " " + Joiner.on(',').withKeyValueSeparator('=').join(addressesById);
  }

  /** Returns the list as ZooKeeper's dynamic configuration. */
  Properties toProperties() {
    Properties properties = new Properties();
    addressesById.forEach(
        (id, member) ->
            properties.setProperty(
                "server." + (id + 1),
                HostAndPort.fromParts(member.host(), member.getQuorumPort())
                    + ":"
                    + member.getElectionPort()));
    properties.setProperty("version", Long.toHexString(version));
    return properties;
  }

  List<Integer> listIds() {
    return List.copyOf(addressesById.keySet());
  }

  List<MemberAddress> listAddresses() {
    return List.copyOf(addressesById.values());
  }

  List<InetSocketAddress> listClientAddresses() {
    return addressesById.values().stream().map(MemberAddress::getClientAddress).toList();
  }

  Optional<Integer> findId(MemberAddress address) {
    return addressesById.entrySet().stream()
        .filter(entry -> entry.getValue().equals(address))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /** Returns a list without a version, in which {@code added} replaces the members of its ids. */
  MemberList addMembers(Map<Integer, MemberAddress> added) {
    SortedMap<Integer, MemberAddress> merged = new TreeMap<>(addressesById);
    merged.putAll(added);
    return new MemberList(0, merged);
  }

  MemberList removeMember(int id) {
    SortedMap<Integer, MemberAddress> remaining = new TreeMap<>(addressesById);
    remaining.remove(id);
    return new MemberList(0, remaining);
  }
}
