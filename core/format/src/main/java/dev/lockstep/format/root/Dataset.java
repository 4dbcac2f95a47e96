package dev.lockstep.format.root;

import com.google.protobuf.ByteString;
import dev.lockstep.format.Messages;
import dev.lockstep.format.pack.NodeCodec;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.proto.RootProtos;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.tree.EncodedTree;
import dev.lockstep.format.tree.Tree;
import dev.lockstep.format.tree.TreeType;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A dataset at one version. Each has its own tree of relations, so a node that follows one dataset
 * needs no metadata of the others.
 */
public record Dataset(String name, @Nullable NodeRef relations) {
  public static final Tree<Dataset, TreeType.NoSummary> TREE =
      new Tree<>(
          TreeType.withoutSummary(
              16,
              new NodeCodec<>() {
                @Override
                public ByteString encode(Dataset dataset, List<NodeRef> children) {
                  if (dataset.relations != null) {
                    children.add(dataset.relations);
                  }
                  return RootProtos.Dataset.newBuilder()
                      .setName(dataset.name)
                      .setHasRelations(dataset.relations != null)
                      .build()
                      .toByteString();
                }

                @Override
                public Dataset decode(ByteString payload, Iterator<NodeRef> children) {
                  var proto = Messages.parse(RootProtos.Dataset.parser(), payload);
                  return new Dataset(
                      proto.getName(), proto.getHasRelations() ? children.next() : null);
                }
              }));

  public static EncodedTree<Dataset> openTree(NodeReader reader, @Nullable NodeRef root) {
    return new EncodedTree<>(
        TREE,
        (stored, edited) ->
            stored.relations != null && stored.name.equals(edited.name) ? edited.relations : null,
        reader,
        root);
  }

  /** Returns the tree key of a dataset or relation name. */
  public static ByteString toKey(String name) {
    return ByteString.copyFromUtf8(Identifiers.normalize(name));
  }
}
