package dev.lockstep.catalogserver;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Remembers the disks with which other members have shut down while there was no quorum. A member
 * that returns with the same disk may then vote although some member is missing. Thread-safe. See
 * journal/catalog-members.md.
 *
 * <p>A note holds only if its member has not run since. Any other start either asks this guard for
 * its status, or needs a quorum of the others, which includes one that has the note. Both change
 * the generation.
 */
final class ShutdownNotes {
  private record Note(String disk, long generation) {}

  private final EmbeddedPeer peer;
  private final Map<MemberAddress, Note> notesByMember = new HashMap<>();
  private long requestCount;

  ShutdownNotes(EmbeddedPeer peer) {
    this.peer = peer;
  }

  /** Returns empty unless this member's server is running and in an election. */
  synchronized OptionalLong findGeneration() {
    long generation = requestCount + peer.countFinishedElections();
    return peer.isAlive() && !peer.isInQuorum()
        ? OptionalLong.of(generation)
        : OptionalLong.empty();
  }

  synchronized void recordStatusRequest() {
    requestCount++;
  }

  /** {@code generation} precedes the handshake of the request, and so the exit of its sender. */
  synchronized boolean addNote(MemberAddress member, String disk, OptionalLong generation) {
    generation.ifPresent(value -> notesByMember.put(member, new Note(disk, value)));
    return generation.isPresent();
  }

  /** Returns whether {@code member} has shut down with {@code disk}. It voids all notes. */
  synchronized boolean claimNote(MemberAddress member, String disk) {
    Note note = notesByMember.remove(member);
    boolean isValid =
        note != null
            && note.disk.equals(disk)
            && findGeneration().equals(OptionalLong.of(note.generation));
    requestCount++;
    return isValid;
  }
}
