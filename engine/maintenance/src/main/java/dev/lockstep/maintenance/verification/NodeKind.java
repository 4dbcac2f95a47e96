package dev.lockstep.maintenance.verification;

import dev.lockstep.format.branch.Branch;
import dev.lockstep.format.branch.BranchCheck;
import dev.lockstep.format.branch.BranchCommit;
import dev.lockstep.format.branch.BranchIndex;
import dev.lockstep.format.pack.Node;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.root.RootManifest;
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
  BRANCH_INDEX,
  BRANCH_TREE,
  BRANCH_COMMIT_TREE,
  BRANCH_COMMIT,
  BRANCH_CHECK,

  /** A node with no file entry below it. */
  OTHER;

  NodeKind getChildKind(Node node, int childIndex) {
    return switch (this) {
      case ROOT ->
          node.getChildren().get(childIndex).equals(node.decode(RootManifest.CODEC).branchIndex())
              ? BRANCH_INDEX
              : DATASET_TREE;
      case BRANCH_INDEX ->
          node.getChildren().get(childIndex).equals(node.decode(BranchIndex.CODEC).branches())
              ? BRANCH_TREE
              : OTHER;
      case BRANCH_TREE -> {
        if (!Branch.TREE.isLeaf(node)) {
          yield this;
        }
        NodeRef child = node.getChildren().get(childIndex);
        yield Branch.TREE.getValues(node).stream().anyMatch(branch -> child.equals(branch.check()))
            ? BRANCH_CHECK
            : BRANCH_COMMIT_TREE;
      }
      case BRANCH_COMMIT_TREE -> BranchCommit.TREE.isLeaf(node) ? BRANCH_COMMIT : this;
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
      case FILE_INDEX, ENTRY, BRANCH_COMMIT, BRANCH_CHECK, OTHER -> this;
    };
  }

  List<FileEntry> getEntries(Node node) {
    return switch (this) {
      case FILE_INDEX -> TableManifest.FILE_INDEX.getValues(node);
      case ENTRY -> List.of(node.decode(TableManifest.ENTRY_CODEC));
      case BRANCH_COMMIT -> node.decode(BranchCommit.CODEC).listEntries();
      case BRANCH_CHECK -> node.decode(BranchCheck.CODEC).listEntries();
      case ROOT, DATASET_TREE, RELATION_TREE, MANIFEST, GROUP, OTHER -> List.of();
      case BRANCH_INDEX, BRANCH_TREE, BRANCH_COMMIT_TREE -> List.of();
    };
  }
}
