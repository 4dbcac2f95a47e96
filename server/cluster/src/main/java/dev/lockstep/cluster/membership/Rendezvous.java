package dev.lockstep.cluster.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Comparators;
import com.google.common.hash.Hashing;
import dev.lockstep.common.Zones;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Ranks members for a dataset. A join or a leave moves only the datasets of that member. */
final class Rendezvous {
  private final List<Member> members;
  private final long[] memberHashes;
  private final boolean hasSeveralZones;

  private record Candidate(Member member, long score) {}

  Rendezvous(List<Member> members) {
    this.members = List.copyOf(members);
    this.memberHashes = members.stream().mapToLong(member -> hashName(member.name())).toArray();
    this.hasSeveralZones = members.stream().map(Member::zone).distinct().count() > 1;
  }

  /** Returns the first {@code maxCount} members, best first, spread over the zones. */
  List<Member> rankMembers(String dataset, int maxCount) {
    long datasetHash = hashName(dataset);
    List<Member> ranking =
        IntStream.range(0, members.size())
            .mapToObj(
                index ->
                    new Candidate(
                        members.get(index),
                        Hashing.murmur3_128().hashLong(datasetHash ^ memberHashes[index]).asLong()))
            .collect(
                Comparators.greatest(
                    hasSeveralZones ? members.size() : maxCount,
                    Comparator.comparingLong(Candidate::score)))
            .stream()
            .map(Candidate::member)
            .toList();
    return hasSeveralZones
        ? List.copyOf(
            Zones.interleave(ranking, Member::zone).subList(0, Math.min(maxCount, ranking.size())))
        : ranking;
  }

  private static long hashName(String name) {
    return Hashing.farmHashFingerprint64().hashString(name, UTF_8).asLong();
  }
}
