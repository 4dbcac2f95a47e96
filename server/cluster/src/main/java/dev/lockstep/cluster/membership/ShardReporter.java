package dev.lockstep.cluster.membership;

import dev.lockstep.cluster.proto.KeySampleMessage;
import dev.lockstep.cluster.proto.KeyVoteMessage;
import dev.lockstep.cluster.proto.ShardReportMessage;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.shard.KeySample;
import dev.lockstep.format.shard.ShardKey;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Collects what the coordinator needs to divide datasets, for the next report. Thread-safe. */
public final class ShardReporter {
  /** Bounds the report of a node that cannot reach a coordinator. */
  private static final int MAX_ENTRY_COUNT = 1 << 14;

  private final String nodeName;
  private final Map<String, Long> warmGenerations = new ConcurrentHashMap<>();
  private ShardReportMessage.Builder report = ShardReportMessage.newBuilder();
  private volatile ShardOptions options = ShardOptions.NONE;

  ShardReporter(String nodeName) {
    this.nodeName = nodeName;
  }

  /** Call it before the node joins. */
  public void setOptions(ShardOptions newOptions) {
    options = newOptions;
  }

  public ShardOptions getOptions() {
    return options;
  }

  public synchronized void recordSample(String dataset, KeySample sample) {
    if (report.getSamplesCount() < MAX_ENTRY_COUNT) {
      KeySampleMessage.Builder message =
          KeySampleMessage.newBuilder()
              .setDataset(Identifiers.normalize(dataset))
              .setByteCount(sample.byteCount());
      if (sample.key() != null && sample.value() != null) {
        message.setKey(DatasetShards.encodeKey(sample.key())).setValue(sample.value().bytes());
      }
      report.addSamples(message);
    }
  }

  /**
   * Records a sampled page of {@code dataset}.
   *
   * @param key a column by which it could have been routed, or null
   * @param claim the caller's claim with the value of that column, or empty
   */
  public synchronized void recordVote(String dataset, @Nullable ShardKey key, String claim) {
    if (report.getVotesCount() < MAX_ENTRY_COUNT) {
      KeyVoteMessage.Builder vote = KeyVoteMessage.newBuilder().setDataset(dataset).setClaim(claim);
      report.addVotes(key == null ? vote : vote.setKey(DatasetShards.encodeKey(key)));
    }
  }

  /** Records that this node has loaded its keys of the next shards of {@code generation}. */
  public void recordWarmShard(String dataset, long generation) {
    warmGenerations.put(dataset, generation);
  }

  /** A report can be lost, so a node repeats that it is warm until {@code view} stops waiting. */
  synchronized boolean hasNews(ClusterView view) {
    warmGenerations
        .entrySet()
        .removeIf(
            entry ->
                view.findShards(entry.getKey())
                    .filter(shards -> !shards.nextShards().isEmpty())
                    .filter(shards -> shards.generation() == entry.getValue())
                    .isEmpty());
    return report.getSamplesCount() > 0 || !warmGenerations.isEmpty();
  }

  synchronized ShardReportMessage pollReport() {
    ShardReportMessage polled =
        report.setNodeName(nodeName).putAllWarmGenerationsByDataset(warmGenerations).build();
    report = ShardReportMessage.newBuilder();
    return polled;
  }
}
