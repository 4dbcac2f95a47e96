package dev.lockstep.commit.outcome;

import com.google.protobuf.ByteString;
import dev.lockstep.commit.outcome.OutcomeNodes.Manifest;
import dev.lockstep.commit.outcome.OutcomeNodes.Run;
import dev.lockstep.commit.outcome.OutcomeNodes.RunList;
import dev.lockstep.format.edit.HeadEditor;
import dev.lockstep.format.pack.NodeCodec;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.NodeWriter;
import java.util.ArrayList;
import java.util.List;

/** Writes sealed runs directly, also as formats 1 and 2 did. */
final class SeededRuns {
  private static final NodeCodec<ByteString> BYTES =
      NodeCodec.ofLeaf(bytes -> bytes, bytes -> bytes);

  private final List<Run> runs = new ArrayList<>();

  /** Adds a run that holds {@code stored}, and whose filter accepts {@code filtered}. */
  void addRun(
      HeadEditor editor,
      List<KeyOutcome> filtered,
      List<KeyOutcome> stored,
      boolean hasBloomFilter) {
    NodeWriter writer = editor.getSharedWriter();
    NodeRef filter =
        hasBloomFilter
            ? writer.write(BYTES, encodeBloomFilter(filtered))
            : writer.write(OutcomeNodes.FILTER, PrefixFilter.collectPrefixes(filtered));
    runs.add(new Run(runs.size(), 0, hasBloomFilter, filter, SortedRun.writeRun(writer, stored)));
  }

  void writeManifest(HeadEditor editor) {
    NodeWriter writer = editor.getSharedWriter();
    NodeRef list = writer.write(OutcomeNodes.RUN_LIST, new RunList(0, runs));
    editor.setOutcomes(
        writer.write(
            OutcomeNodes.MANIFEST, new Manifest(0, 0, List.of(), list, /* refusalEndRunId= */ 0)));
  }

  private static ByteString encodeBloomFilter(List<KeyOutcome> outcomes) {
    byte[] bits = new byte[Math.max(64, outcomes.size() * 3)];
    for (KeyOutcome outcome : outcomes) {
      KeyHash hash = outcome.keyHash();
      for (int probe = 0; probe < 16; probe++) {
        int index =
            (int) Math.unsignedMultiplyHigh(hash.high() + probe * hash.low(), bits.length * 8L);
        bits[index / 8] |= (byte) (1 << (index % 8));
      }
    }
    return ByteString.copyFrom(bits);
  }
}
