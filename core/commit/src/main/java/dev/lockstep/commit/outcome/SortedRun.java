package dev.lockstep.commit.outcome;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.lockstep.commit.proto.CommitProtos.RunDirectory;
import dev.lockstep.format.Messages;
import dev.lockstep.format.pack.NodeCodec;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.NodeWriter;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The directory of one run: blocks of outcomes in key order, and the first key of each. */
record SortedRun(List<KeyHash> firstKeys, List<NodeRef> blocks) {
  private static final int OUTCOMES_PER_BLOCK = 512;

  static final NodeCodec<SortedRun> CODEC =
      new NodeCodec<>() {
        @Override
        public ByteString encode(SortedRun run, List<NodeRef> children) {
          children.addAll(run.blocks());
          return RunDirectory.newBuilder()
              .addAllFirstKeyHighs(Lists.transform(run.firstKeys(), KeyHash::high))
              .addAllFirstKeyLows(Lists.transform(run.firstKeys(), KeyHash::low))
              .build()
              .toByteString();
        }

        @Override
        public SortedRun decode(ByteString payload, Iterator<NodeRef> children) {
          RunDirectory proto = Messages.parse(RunDirectory.parser(), payload);
          return new SortedRun(
              IntStream.range(0, proto.getFirstKeyHighsCount())
                  .mapToObj(i -> new KeyHash(proto.getFirstKeyHighs(i), proto.getFirstKeyLows(i)))
                  .toList(),
              ImmutableList.copyOf(children));
        }
      };

  /** Writes the blocks and the directory, and returns the directory's reference. */
  static NodeRef writeRun(NodeWriter writer, List<KeyOutcome> outcomes) {
    List<List<KeyOutcome>> blocks =
        Lists.partition(
            ImmutableList.sortedCopyOf(Comparator.comparing(KeyOutcome::keyHash), outcomes),
            OUTCOMES_PER_BLOCK);
    return writer.write(
        CODEC,
        new SortedRun(
            blocks.stream().map(block -> block.getFirst().keyHash()).toList(),
            blocks.stream()
                .map(block -> writer.write(OutcomeNodes.OUTCOME_LIST, List.copyOf(block)))
                .toList()));
  }

  /** Returns the only block that can contain {@code keyHash}. */
  Optional<NodeRef> findBlock(KeyHash keyHash) {
    int searchResult = Collections.binarySearch(firstKeys, keyHash);
    int blockIndex = searchResult >= 0 ? searchResult : -searchResult - 2;
    return blockIndex < 0 ? Optional.empty() : Optional.of(blocks.get(blockIndex));
  }

  Optional<KeyOutcome> findOutcome(NodeReader reader, KeyHash keyHash) {
    return findBlock(keyHash).stream()
        .flatMap(block -> reader.read(block, OutcomeNodes.OUTCOME_LIST).stream())
        .filter(outcome -> outcome.keyHash().equals(keyHash))
        .findFirst();
  }
}
