package dev.lockstep.catalogserver;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * The entry through which nodes find the members and their witnesses. The leader writes it. An
 * external ZooKeeper has none, so nodes connect to no other port of it.
 *
 * @param members has a version only if the members have ever changed
 * @param known also has the removed and the joining members
 */
record MemberRegistry(MemberList members, MemberList known) {
  private static final String PATH = "/members";

  /** Reads one replica through the client of any chroot. */
  static Optional<MemberRegistry> readStale(ZooKeeperCatalog catalog) {
    return catalog.readStaleInChroot(StartupGuard.CHROOT, PATH).map(MemberRegistry::parse);
  }

  static Optional<MemberRegistry> readLatest(Catalog guardCatalog) {
    return guardCatalog.read(PATH).map(MemberRegistry::parse);
  }

  /**
   * Records the members of {@code ensemble}, and applies {@code change} to the known ones. Returns
   * empty unless the entry is known to have been written.
   */
  static Optional<MemberRegistry> tryUpdate(
      Catalog guardCatalog, Ensemble ensemble, UnaryOperator<MemberList> change) {
    MemberList members =
        ensemble.isChanged()
            ? ensemble.committed()
            : new MemberList(0, ensemble.committed().addressesById());
    Optional<Entry> entry = guardCatalog.read(PATH);
    MemberList known = entry.map(found -> parse(found).known).orElse(members);
    MemberRegistry next =
        new MemberRegistry(members, change.apply(known.addMembers(members.addressesById())));
    ByteString value = ByteString.copyFromUtf8(members.toText() + "\n" + next.known.toText());
    Operation write =
        entry.isEmpty()
            ? new Operation.Create(PATH, value)
            : new Operation.Update(PATH, entry.get().revision(), value);
    return guardCatalog.transact(write) instanceof TransactionResult.Applied
        ? Optional.of(next)
        : Optional.empty();
  }

  boolean haveMembersChanged() {
    return members.version() > 0;
  }

  private static MemberRegistry parse(Entry entry) {
    List<String> lines = Splitter.on('\n').splitToList(entry.value().toStringUtf8());
    return new MemberRegistry(
        MemberList.parse(lines.getFirst()), MemberList.parse(lines.getLast()));
  }
}
