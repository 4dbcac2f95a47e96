package dev.lockstep.maintenance.verification;

import dev.lockstep.format.pack.Node;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.TableManifest;
import java.util.List;

/**
 * The role of a node in the metadata graph, as far as is needed to find the file entries below it.
 */
enum NodeKind {
  ROOT,
  DATASET_TREE,
  RELATION_TREE,
  MANIFEST,
  FILE_INDEX,
  GROUP,
  ENTRY,
  /** A node with no file entry below it. */
  OTHER;

  NodeKind getChildKind(Node node, int childIndex) {
    return switch (this) {
      case ROOT -> DATASET_TREE;
      case DATASET_TREE -> Dataset.TREE.isLeaf(node) ? RELATION_TREE : this;
      case RELATION_TREE -> Relation.TREE.isLeaf(node) ? MANIFEST : this;
      case MANIFEST -> {
        TableManifest manifest = node.decode(TableManifest.CODEC);
        NodeRef child = node.getChildren().get(childIndex);
        if (manifest.groups().contains(child)) {
          yield GROUP;
        }
        yield child.equals(manifest.schema())
            ? OTHER
            : child.equals(manifest.index()) ? FILE_INDEX : ENTRY;
      }
      case GROUP -> ENTRY;
      case FILE_INDEX, ENTRY, OTHER -> this;
    };
  }

  List<FileEntry> getEntries(Node node) {
    return switch (this) {
      case FILE_INDEX -> TableManifest.FILE_INDEX.getValues(node);
      case ENTRY -> List.of(node.decode(TableManifest.ENTRY_CODEC));
      case ROOT, DATASET_TREE, RELATION_TREE, MANIFEST, GROUP, OTHER -> List.of();
    };
  }
}
