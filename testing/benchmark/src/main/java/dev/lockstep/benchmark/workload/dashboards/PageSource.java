package dev.lockstep.benchmark.workload.dashboards;

import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.Timeline;
import dev.lockstep.benchmark.workload.NamedQuery;
import dev.lockstep.benchmark.workload.Workload;
import dev.lockstep.benchmark.workload.WorkloadSettings;
import dev.lockstep.benchmark.workload.Zipf;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Draws a page and a log-normal number of orders, then selects stores and a time range that have
 * about that many at the reference rates.
 */
final class PageSource implements Workload.QuerySource {
  // Small datasets truncate the distribution. These values give a median of about 20,000 rows and a
  // p99 of about 500,000 at scale 1.
  private static final double MEDIAN_ROW_COUNT = 22_000;
  private static final double LOG_STANDARD_DEVIATION = 1.5;

  private static final double ORDERS_PER_STORE_MINUTE = 1_600;
  private static final int MAX_MINUTE_COUNT = 6;
  private static final double MEAN_MINUTES_IN_TWO_PERIODS = 7.5;

  /** A selection of more than this share of the stores becomes the whole dataset. */
  private static final double MAX_STORE_FRACTION = 0.5;

  private final List<Page> pages;
  private final WorkloadSettings settings;
  private final Dataset dataset;
  private final Dataset catalogDataset;
  private final Zipf storePopularity;

  PageSource(List<Page> pages, WorkloadSettings settings, Dataset dataset, Dataset catalogDataset) {
    this.pages = pages;
    this.settings = settings;
    this.dataset = dataset;
    this.catalogDataset = catalogDataset;
    this.storePopularity = new Zipf(dataset.tenantCount(), settings.skew());
  }

  @Override
  public NamedQuery drawQuery(long now, RandomGenerator random) {
    Page page = pages.get(random.nextInt(pages.size()));
    double rowCount = MEDIAN_ROW_COUNT * Math.exp(LOG_STANDARD_DEVIATION * random.nextGaussian());
    Selection selection =
        switch (page.timeRange()) {
          case MINUTES -> {
            int minuteCount =
                computeUnitCount(rowCount / ORDERS_PER_STORE_MINUTE, MAX_MINUTE_COUNT);
            // The current minute is half full on average.
            List<Integer> stores =
                drawStores(rowCount / ORDERS_PER_STORE_MINUTE / (minuteCount - 0.5), random);
            yield createSelection(stores, now, Timeline.MINUTE, minuteCount);
          }
          case PERIODS ->
              createSelection(
                  drawStores(
                      rowCount / ORDERS_PER_STORE_MINUTE / MEAN_MINUTES_IN_TWO_PERIODS, random),
                  now,
                  Timeline.PERIOD,
                  2);
          case DAYS -> drawDays(rowCount, random);
        };
    return new NamedQuery(page.name(), page.createQuery(selection));
  }

  private Selection drawDays(double rowCount, RandomGenerator random) {
    int maxDayCount = Math.max(2, settings.historyDayCount());
    double storeDayCount =
        rowCount
            * settings.writerCount()
            * settings.tenantsPerWriter()
            * settings.historyDayCount()
            / Math.max(1, settings.historyRowCount());
    int dayCount = computeUnitCount(storeDayCount, maxDayCount);
    long lastDay =
        Timeline.HISTORY_END - (1 + random.nextInt(maxDayCount - dayCount + 1)) * Timeline.DAY;
    return createSelection(
        drawStores(storeDayCount / dayCount, random), lastDay, Timeline.DAY, dayCount);
  }

  /**
   * Returns the number of time units in which all stores together have {@code storeUnitCount}
   * units.
   */
  private int computeUnitCount(double storeUnitCount, int maxUnitCount) {
    return Math.clamp(Math.round(storeUnitCount / dataset.tenantCount()), 2, maxUnitCount);
  }

  /** Returns a popular store and others at equal distances, which mixes large and small stores. */
  private List<Integer> drawStores(double expectedCount, RandomGenerator random) {
    int totalCount = dataset.tenantCount();
    int count =
        expectedCount > MAX_STORE_FRACTION * totalCount
            ? totalCount
            : (int) Math.max(1, Math.round(expectedCount));
    int firstStore = storePopularity.sampleRank(random);
    return IntStream.range(0, count)
        .map(index -> (firstStore + index * totalCount / count) % totalCount)
        .sorted()
        .boxed()
        .toList();
  }

  private Selection createSelection(List<Integer> stores, long time, long unit, int unitCount) {
    Scope scope = Scope.ofWindow(stores, time, unit, unitCount);
    return new Selection(dataset, catalogDataset, scope, scope.fromTime() + unitCount / 2 * unit);
  }
}
