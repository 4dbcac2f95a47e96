package dev.lockstep.catalogserver;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import dev.lockstep.catalogserver.MemberStatus.InQuorum;
import dev.lockstep.catalogserver.MemberStatus.OutOfQuorum;
import dev.lockstep.common.Zones;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The wire format of the guard's port. After authentication the server sends its greeting, the
 * client sends one request byte, and the server answers and closes. Only {@link #CHANGE_MEMBERS}
 * changes the disk.
 */
final class GuardProtocol {
  /** Answered with an encoded {@link MemberReport}. */
  static final int GET_STATUS = 1;

  /** Answered with a ZIP archive of the history's files. */
  static final int GET_HISTORY = 2;

  /** From a node. The connection stays open, and carries {@link WitnessFrames} from then on. */
  static final int OPEN_WITNESS = 3;

  /** From a member. The connection stays open, and carries the {@link MemberProbes}. */
  static final int OPEN_PROBE = 4;

  /**
   * To the leader, followed by whether to add or remove, and the address. Answered with the reason
   * for a refusal, or an empty string.
   */
  static final int CHANGE_MEMBERS = 5;

  /**
   * Followed by the sender's address and disk; see {@link ShutdownNotes}. Answered with a boolean.
   */
  static final int ADD_NOTE = 6;

  /** Like {@link #ADD_NOTE}. */
  static final int CLAIM_NOTE = 7;

  private static final Pattern GREETING_PATTERN =
      Pattern.compile("protocol=1 memberIndex=(\\d+) members=\\[(.+)]");

  /** Bounds connecting and authenticating, so that a frozen member is noticed quickly. */
  static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(2);

  /** Bounds each later read, which can wait for a replay of the transaction log. */
  static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

  private GuardProtocol() {}

  /** Names the protocol and the member's options. */
  static String createGreeting(List<MemberAddress> members, int memberIndex) {
    return "protocol=1 memberIndex=%d members=%s".formatted(memberIndex, members);
  }

  /** Returns the member list of a guard, and throws unless it is that of {@code member}. */
  static List<MemberAddress> parseGreeting(String greeting, MemberAddress member)
      throws IOException {
    Matcher matcher = GREETING_PATTERN.matcher(greeting);
    if (matcher.matches()) {
      List<MemberAddress> members =
          Splitter.on(',')
              .splitToStream(requireNonNull(matcher.group(2)))
              .map(MemberAddress::parse)
              .toList();
      if (members.indexOf(member) == Integer.parseInt(requireNonNull(matcher.group(1)))) {
        return members;
      }
    }
    throw new IOException(
        "the member is configured with '%s', expected address=%s".formatted(greeting, member));
  }

  static void writeReport(MemberReport report, DataOutput output) throws IOException {
    writeStatus(report.status(), output);
    output.writeBoolean(report.isLeader());
    output.writeUTF(report.zone());
    output.writeUTF(report.ensemble().isChanged() ? report.ensemble().toText() : "");
  }

  static MemberReport readReport(DataInputStream input, List<MemberAddress> configuredMembers)
      throws IOException {
    MemberStatus status = readStatus(input);
    Ensemble configured = Ensemble.fromOptions(configuredMembers);
    int leaderFlag = input.read();
    // Members are upgraded one at a time, and the response of an earlier release ends here.
    if (leaderFlag < 0) {
      return new MemberReport(status, configured, /* isLeader= */ false, Zones.NONE);
    }
    String zone = input.readUTF();
    String ensemble = input.readUTF();
    return new MemberReport(
        status, ensemble.isEmpty() ? configured : Ensemble.parse(ensemble), leaderFlag == 1, zone);
  }

  private static void writeStatus(MemberStatus status, DataOutput output) throws IOException {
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

  private static MemberStatus readStatus(DataInputStream input) throws IOException {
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
