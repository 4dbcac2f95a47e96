package dev.lockstep.commit.outcome;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.lockstep.commit.proto.CommitProtos;
import dev.lockstep.format.Messages;
import dev.lockstep.format.pack.NodeCodec;
import dev.lockstep.format.pack.NodeRef;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * The metadata nodes under the head's outcomes reference.
 *
 * <pre>
 * Manifest -> segments of recent outcomes
 *          -> RunList -> for each run: filter, {@link SortedRun} -> blocks
 * </pre>
 */
final class OutcomeNodes {
  /** Recent outcomes in commit order. Merging raises {@code level} by one. */
  record Segment(int level, int outcomeCount, NodeRef ref) {}

  /** The root, which every pack rewrites. {@code commit.proto} defines the numbers. */
  record Manifest(
      long clockMillis,
      long recentSinceMillis,
      List<Segment> segments,
      NodeRef runs,
      long refusalEndRunId) {
    /** The {@code refusalEndRunId} of a manifest that does not record it. */
    static final long UNKNOWN_RUN_ID = Long.MAX_VALUE;

    Manifest {
      segments = List.copyOf(segments);
    }
  }

  /** Runs have consecutive ids, which identify them even after a checkpoint has moved them. */
  record Run(
      long id, long sealedAtMillis, boolean hasBloomFilter, NodeRef filter, NodeRef directory) {}

  /** The unexpired runs, oldest first. */
  record RunList(long firstRunId, List<Run> runs) {
    RunList {
      runs = List.copyOf(runs);
    }

    long getNextRunId() {
      return firstRunId + runs.size();
    }
  }

  static final NodeCodec<EliasFanoSet> FILTER =
      NodeCodec.ofLeaf(EliasFanoSet::toBytes, EliasFanoSet::fromBytes);

  static final NodeCodec<List<KeyOutcome>> OUTCOME_LIST =
      NodeCodec.ofLeaf(
          outcomes ->
              CommitProtos.OutcomeList.newBuilder()
                  .addAllOutcomes(Lists.transform(outcomes, KeyOutcome::toProto))
                  .build()
                  .toByteString(),
          payload ->
              Messages.parse(CommitProtos.OutcomeList.parser(), payload).getOutcomesList().stream()
                  .map(KeyOutcome::fromProto)
                  .toList());

  static final NodeCodec<Manifest> MANIFEST =
      new NodeCodec<>() {
        @Override
        public ByteString encode(Manifest manifest, List<NodeRef> children) {
          var proto =
              CommitProtos.OutcomeManifest.newBuilder()
                  .setClockMillis(manifest.clockMillis())
                  .setRecentSinceMillis(manifest.recentSinceMillis())
                  .setRefusalEndRunId(manifest.refusalEndRunId());
          for (Segment segment : manifest.segments()) {
            proto.addSegmentLevels(segment.level()).addSegmentSizes(segment.outcomeCount());
            children.add(segment.ref());
          }
          children.add(manifest.runs());
          return proto.build().toByteString();
        }

        @Override
        public Manifest decode(ByteString payload, Iterator<NodeRef> children) {
          var proto = Messages.parse(CommitProtos.OutcomeManifest.parser(), payload);
          List<Segment> segments = new ArrayList<>();
          for (int index = 0; index < proto.getSegmentLevelsCount(); index++) {
            segments.add(
                new Segment(
                    proto.getSegmentLevels(index), proto.getSegmentSizes(index), children.next()));
          }
          return new Manifest(
              proto.getClockMillis(),
              proto.getRecentSinceMillis(),
              segments,
              children.next(),
              proto.hasRefusalEndRunId() ? proto.getRefusalEndRunId() : Manifest.UNKNOWN_RUN_ID);
        }
      };

  static final NodeCodec<RunList> RUN_LIST =
      new NodeCodec<>() {
        @Override
        public ByteString encode(RunList list, List<NodeRef> children) {
          var proto = CommitProtos.RunList.newBuilder().setFirstRunId(list.firstRunId());
          for (Run run : list.runs()) {
            proto.addSealedAtMillis(run.sealedAtMillis());
            proto.setPrefixRunCount(run.hasBloomFilter() ? 0 : proto.getPrefixRunCount() + 1);
            children.addAll(List.of(run.filter(), run.directory()));
          }
          return proto.build().toByteString();
        }

        @Override
        public RunList decode(ByteString payload, Iterator<NodeRef> children) {
          var proto = Messages.parse(CommitProtos.RunList.parser(), payload);
          List<Run> runs = new ArrayList<>();
          for (long sealedAtMillis : proto.getSealedAtMillisList()) {
            long id = proto.getFirstRunId() + runs.size();
            boolean hasBloomFilter =
                runs.size() < proto.getSealedAtMillisCount() - proto.getPrefixRunCount();
            runs.add(new Run(id, sealedAtMillis, hasBloomFilter, children.next(), children.next()));
          }
          return new RunList(proto.getFirstRunId(), runs);
        }
      };

  private OutcomeNodes() {}
}
