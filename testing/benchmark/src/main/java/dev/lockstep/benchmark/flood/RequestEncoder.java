package dev.lockstep.benchmark.flood;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Timeline;
import dev.lockstep.benchmark.targets.ApiJson;
import dev.lockstep.benchmark.workload.DatasetLayout;
import dev.lockstep.benchmark.workload.QueryGenerator;
import dev.lockstep.benchmark.workload.WorkloadSettings;
import dev.lockstep.benchmark.workload.Zipf;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Draws a workload's queries, and encodes them as HTTP requests. Not thread-safe. */
public final class RequestEncoder {
  private static final long FLOOD_STREAM = -7;

  private final List<QueryGenerator> generators;
  private final Zipf datasetIndexes;
  private final RandomGenerator random;
  private final String head;

  public RequestEncoder(WorkloadSettings workload, URI url, String token) {
    checkArgument(
        !workload.workload().getTenantAccess().hasRowPolicy(),
        "a flood cannot send the tenant tokens of this workload");
    List<Dataset> datasets = DatasetLayout.createDatasets(workload);
    this.generators =
        datasets.stream()
            .map(
                dataset ->
                    new QueryGenerator(
                        workload, dataset, datasets.get((dataset.index() + 1) % datasets.size())))
            .toList();
    this.datasetIndexes = new Zipf(workload.datasetCount(), workload.skew());
    this.random = workload.createRandom(FLOOD_STREAM);
    this.head =
        "POST /v1/query HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Type: application/json\r\nContent-Length: "
            .formatted(url.getAuthority(), token);
  }

  /** Returns a query that a user would send after {@code ingestTime} of the run's ingest. */
  byte[] encodeRequest(Duration ingestTime) {
    long eventTime = Timeline.RUN_START + ingestTime.toNanos() / 1_000;
    QueryGenerator generator = generators.get(datasetIndexes.sampleRank(random));
    byte[] body =
        ApiJson.encodeQuery(generator.drawQuery(eventTime, random).query().statements(), Map.of());
    return Bytes.concat((head + body.length + "\r\n\r\n").getBytes(UTF_8), body);
  }
}
