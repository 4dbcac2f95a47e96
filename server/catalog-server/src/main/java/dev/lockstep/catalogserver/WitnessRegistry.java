package dev.lockstep.catalogserver;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import java.util.List;
import java.util.Optional;

/**
 * The entries through which nodes find the witnesses: each member stores its member list under its
 * index. An external ZooKeeper has none, so nodes connect to no other port of it.
 */
final class WitnessRegistry {
  private static final String DIRECTORY = "/witnesses/";

  private WitnessRegistry() {}

  /** Returns whether this member's entry is known to be current. */
  static boolean registerMember(Catalog guardCatalog, CatalogServerConfig config) {
    String path = DIRECTORY + config.memberIndex();
    ByteString value = ByteString.copyFromUtf8(Joiner.on(',').join(config.members()));
    Entry entry = guardCatalog.read(path).orElse(null);
    if (entry != null && entry.value().equals(value)) {
      return true;
    }
    return guardCatalog.transact(
            entry == null
                ? new Operation.Create(path, value)
                : new Operation.Update(path, entry.revision(), value))
        instanceof TransactionResult.Applied;
  }

  /** Returns the member list with which member {@code memberIndex} last started. */
  static Optional<List<MemberAddress>> findMembers(ZooKeeperCatalog catalog, int memberIndex) {
    return catalog
        .readStaleInChroot(StartupGuard.CHROOT, DIRECTORY + memberIndex)
        .map(
            entry ->
                Splitter.on(',')
                    .splitToStream(entry.value().toStringUtf8())
                    .map(MemberAddress::parse)
                    .toList());
  }
}
