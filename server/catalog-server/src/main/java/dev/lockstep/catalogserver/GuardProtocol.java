package dev.lockstep.catalogserver;

import dev.lockstep.catalogserver.MemberStatus.InQuorum;
import dev.lockstep.catalogserver.MemberStatus.OutOfQuorum;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The wire format of the guard's port. After authentication the server sends its greeting, the
 * client sends one request byte, and the server answers and closes. Requests never change the disk.
 */
final class GuardProtocol {
  /** Answered with an encoded {@link MemberStatus}. */
  static final int GET_STATUS = 1;

  /** Answered with a ZIP archive of the history's files. */
  static final int GET_HISTORY = 2;

  /** From a node. The connection stays open, and carries {@link WitnessFrames} from then on. */
  static final int OPEN_WITNESS = 3;

  /** Bounds connecting and authenticating, so that a frozen member is noticed quickly. */
  static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(2);

  /** Bounds each later read, which can wait for a replay of the transaction log. */
  static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

  private GuardProtocol() {}

  /** Differs between members whose protocol versions or member lists differ. */
  static String createGreeting(List<MemberAddress> members, int memberIndex) {
    return "protocol=1 memberIndex=%d members=%s".formatted(memberIndex, members);
  }

  static void writeStatus(MemberStatus status, DataOutput output) throws IOException {
    output.writeBoolean(status instanceof InQuorum);
    if (status
        instanceof
        OutOfQuorum(Optional<History> history, boolean bootstrapRequested, boolean hasEpochLinks)) {
      output.writeBoolean(bootstrapRequested);
      output.writeBoolean(history.isPresent());
      if (history.isPresent()) {
        output.writeLong(history.get().currentEpoch());
        output.writeLong(history.get().lastZxid());
        output.writeLong(history.get().acceptedEpoch());
        output.writeUTF(history.get().catalogId());
      }
      output.writeBoolean(hasEpochLinks);
    }
  }

  static MemberStatus readStatus(DataInputStream input) throws IOException {
    if (input.readBoolean()) {
      return new InQuorum();
    }
    boolean bootstrapRequested = input.readBoolean();
    Optional<History> history =
        input.readBoolean()
            ? Optional.of(
                new History(input.readLong(), input.readLong(), input.readLong(), input.readUTF()))
            : Optional.empty();
    // The response of an earlier release ends here.
    boolean hasEpochLinks = input.read() == 1;
    return new OutOfQuorum(history, bootstrapRequested, hasEpochLinks);
  }
}
