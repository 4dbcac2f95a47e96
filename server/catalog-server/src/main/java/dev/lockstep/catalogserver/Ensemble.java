package dev.lockstep.catalogserver;

import com.google.common.base.Splitter;
import java.util.List;

/**
 * What one member knows about the members. Their options decide until the first change; from then
 * on, each history stores the list. See journal/catalog-members.md.
 *
 * @param latest {@code committed}, or a change that has been proposed since
 */
record Ensemble(MemberList committed, MemberList latest, boolean isChanged) {
  static Ensemble fromOptions(List<MemberAddress> members) {
    return new Ensemble(MemberList.of(members), MemberList.of(members), /* isChanged= */ false);
  }

  /** Inverts {@link #toText}, which only a changed ensemble has. */
  static Ensemble parse(String text) {
    List<String> lines = Splitter.on('\n').splitToList(text);
    return new Ensemble(
        MemberList.parse(lines.getFirst()),
        MemberList.parse(lines.getLast()),
        /* isChanged= */ true);
  }

  String toText() {
    return committed.toText() + "\n" + latest.toText();
  }

  /** Returns the members that may have acknowledged a write. */
  MemberList listPossibleVoters() {
    return committed.addMembers(latest.addressesById());
  }
}
