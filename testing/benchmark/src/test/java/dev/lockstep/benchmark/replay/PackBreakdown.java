package dev.lockstep.benchmark.replay;

import dev.lockstep.format.pack.Node;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.format.table.TableManifest;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sums the bytes of packs' nodes by kind. It omits the conflict index and the trailers. */
final class PackBreakdown {
  enum Kind {
    HEAD,
    VERSION_INDEX,
    LEDGER,
    OUTCOMES,
    ROOT,
    DATASET_TREE,
    RELATION_TREE,
    MANIFEST,
    GROUP,
    FILE_INDEX,
    ENTRY,
    KEY_HASHES
  }

  final Map<Kind, Long> bytesByKind = new EnumMap<>(Kind.class);
  long nodeCount;

  private final NodeReader reader;
  private final Set<NodeRef> visitedRefs = new HashSet<>();
  private long packSequence;

  PackBreakdown(NodeReader reader) {
    this.reader = reader;
  }

  void addPack(RootPointer pointer, long firstVersion) {
    packSequence = pointer.getSequence();
    visitedRefs.clear();
    Head head = Head.read(reader, pointer);
    visitNode(head.versionIndex(), Kind.VERSION_INDEX);
    visitNode(head.ledger(), Kind.LEDGER);
    visitNode(head.outcomes(), Kind.OUTCOMES);
    new VersionIndex(reader, head)
        .listSnapshots(firstVersion, Integer.MAX_VALUE)
        .forEach(snapshot -> visitNode(snapshot.getRootRef(), Kind.ROOT));
    visitNode(pointer.head(), Kind.HEAD);
  }

  private void visitNode(@Nullable NodeRef ref, Kind kind) {
    if (ref == null || ref.pack().sequence() != packSequence || !visitedRefs.add(ref)) {
      return;
    }
    bytesByKind.merge(kind, (long) ref.length(), Long::sum);
    nodeCount++;
    Node node = reader.readNode(ref);
    if (kind == Kind.MANIFEST) {
      TableManifest manifest = node.decode(TableManifest.CODEC);
      manifest.groups().forEach(group -> visitNode(group, Kind.GROUP));
      visitNode(manifest.index(), Kind.FILE_INDEX);
      visitNode(manifest.lastChange().keyHashes(), Kind.KEY_HASHES);
      manifest.lastChange().addedEntries().forEach(entry -> visitNode(entry, Kind.ENTRY));
    }
    Kind childKind =
        switch (kind) {
          case ROOT -> Kind.DATASET_TREE;
          case DATASET_TREE -> Dataset.TREE.isLeaf(node) ? Kind.RELATION_TREE : kind;
          case RELATION_TREE -> Relation.TREE.isLeaf(node) ? Kind.MANIFEST : kind;
          case MANIFEST, GROUP -> Kind.ENTRY;
          default -> kind;
        };
    node.getChildren().forEach(child -> visitNode(child, childKind));
  }
}
