package dev.lockstep.benchmark.workload.dashboards;

import static dev.lockstep.benchmark.workload.dashboards.Attribute.BUCKET;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.CART;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.CHANNEL;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.COUPON;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.DATE;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.DEVICE;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.PRODUCT;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.QUANTITY;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.RATING;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.REFERRER;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.REGION;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.STATUS;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.STORE;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.ofTime;
import static dev.lockstep.benchmark.workload.dashboards.Measure.COUNT;
import static dev.lockstep.benchmark.workload.dashboards.Measure.LARGE_COUNT;
import static dev.lockstep.benchmark.workload.dashboards.Measure.MAX_AMOUNT;
import static dev.lockstep.benchmark.workload.dashboards.Measure.MAX_TIME;
import static dev.lockstep.benchmark.workload.dashboards.Measure.MEAN_AMOUNT;
import static dev.lockstep.benchmark.workload.dashboards.Measure.REVENUE;
import static dev.lockstep.benchmark.workload.dashboards.Measure.WEIGHT;
import static dev.lockstep.benchmark.workload.dashboards.Measure.countDistinct;
import static dev.lockstep.benchmark.workload.dashboards.Measure.sumValues;
import static dev.lockstep.benchmark.workload.dashboards.Page.TimeRange.DAYS;
import static dev.lockstep.benchmark.workload.dashboards.Page.TimeRange.MINUTES;

import com.google.common.base.Splitter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DayOfWeek;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;

/** The dashboards that read one table, as BI tools generate them. */
final class AggregatePages {
  static final List<Page> PAGES =
      List.of(
          Page.of(
              "order_count",
              MINUTES,
              """
              SELECT COUNT(*) AS "count" FROM {orders} WHERE {filter}
              """,
              data -> data.getOrders().aggregate(COUNT)),
          Page.of(
              "key_figures",
              MINUTES,
              """
              SELECT count(*) AS orders, sum(amount) AS revenue, avg(amount) AS average_order,
              max(amount) AS largest_order, sum(quantity) AS units FROM {orders} WHERE {filter}
              """,
              data ->
                  data.getOrders()
                      .aggregate(COUNT, REVENUE, MEAN_AMOUNT, MAX_AMOUNT, sumValues(QUANTITY))),
          Page.of(
              "revenue_by_minute",
              MINUTES,
              """
              SELECT date_trunc('minute', ordered_at) AS "time", sum(amount) AS "revenue" FROM
              {orders} WHERE {filter} GROUP BY 1 ORDER BY 1
              """,
              data -> data.getOrders().groupBy(BUCKET).aggregate(REVENUE)),
          Page.of(
              "epoch_buckets",
              MINUTES,
              """
              SELECT floor(extract(epoch FROM ordered_at) / 60) * 60 AS "time", channel AS metric,
              count(*) AS "value" FROM {orders} WHERE {filter} GROUP BY 1, 2 ORDER BY 1, 2
              """,
              data ->
                  data.getOrders()
                      .groupBy(ofTime(time -> time.toEpochSecond(ZoneOffset.UTC)), CHANNEL)
                      .aggregate(COUNT)),
          Page.of(
              "local_minutes",
              MINUTES,
              """
              SELECT date_trunc('minute', (ordered_at AT TIME ZONE 'UTC') AT TIME ZONE
              'America/New_York') AS local_minute, count(*) AS orders FROM {orders} WHERE {filter}
              GROUP BY 1 ORDER BY 1
              """,
              data ->
                  data.getOrders()
                      .groupBy(
                          ofTime(
                              time ->
                                  LocalDateTime.ofInstant(
                                      time.toInstant(ZoneOffset.UTC),
                                      ZoneId.of("America/New_York"))))
                      .aggregate(COUNT)),
          Page.of(
              "daily_revenue",
              DAYS,
              """
              SELECT CAST(ordered_at AS date) AS "ordered_at", SUM(amount) AS "sum" FROM {orders}
              WHERE {filter} AND status <> 'cancelled' GROUP BY CAST(ordered_at AS date) ORDER BY
              1 ASC
              """,
              data ->
                  data.getOrders()
                      .filter(STATUS.isIn("cancelled").negate())
                      .groupBy(DATE)
                      .aggregate(REVENUE)),
          Page.of(
              "weekly_regions",
              DAYS,
              """
              SELECT date_trunc('week', ordered_at)::date AS week_start, region, sum(amount) AS
              revenue, count(DISTINCT store_id) AS stores FROM {orders} WHERE {filter} GROUP BY 1,
              2 ORDER BY 1, 2
              """,
              data ->
                  data.getOrders()
                      .groupBy(ofTime(time -> time.toLocalDate().with(DayOfWeek.MONDAY)), REGION)
                      .aggregate(REVENUE, countDistinct(STORE))),
          Page.of(
              "weekdays",
              DAYS,
              """
              SELECT extract(isodow FROM ordered_at) AS weekday, avg(amount) AS average_order FROM
              {orders} WHERE {filter} GROUP BY 1 ORDER BY 1
              """,
              data ->
                  data.getOrders()
                      .groupBy(ofTime(time -> time.getDayOfWeek().getValue()))
                      .aggregate(MEAN_AMOUNT)),
          Page.of(
              "top_stores",
              MINUTES,
              """
              SELECT store_id AS store_id, sum(amount) AS "SUM(amount)" FROM {orders} WHERE
              {filter} GROUP BY store_id ORDER BY "SUM(amount)" DESC, store_id LIMIT 10
              """,
              data ->
                  data.getOrders().groupBy(STORE).aggregate(REVENUE).sortDescending(1).limit(10)),
          Page.of(
              "status_filters",
              MINUTES,
              """
              SELECT channel, count(*) FILTER (WHERE status = 'paid') AS paid, count(*) FILTER
              (WHERE amount >= 75) AS large_orders, sum(amount) FILTER (WHERE status IN
              ('refunded', 'cancelled')) AS lost FROM {orders} WHERE {filter} GROUP BY channel
              ORDER BY channel
              """,
              data ->
                  data.getOrders()
                      .groupBy(CHANNEL)
                      .aggregate(
                          COUNT.filter(STATUS.isIn("paid")),
                          LARGE_COUNT,
                          REVENUE.filter(STATUS.isIn("refunded", "cancelled")))),
          Page.of(
              "channel_pivot",
              DAYS,
              """
              SELECT region, SUM(CASE WHEN channel = 'web' THEN amount ELSE 0 END) AS web,
              SUM(CASE WHEN channel = 'app' THEN amount ELSE 0 END) AS app, SUM(CASE channel WHEN
              'in_store' THEN amount END) AS in_store FROM {orders} WHERE {filter} GROUP BY region
              ORDER BY region
              """,
              data ->
                  data.getOrders()
                      .groupBy(REGION)
                      .aggregate(
                          REVENUE.filter(CHANNEL.isIn("web")).replaceNull(0),
                          REVENUE.filter(CHANNEL.isIn("app")).replaceNull(0),
                          REVENUE.filter(CHANNEL.isIn("in_store")))),
          Page.of(
              "refund_rate",
              MINUTES,
              """
              SELECT region, 100.0 * sum(CASE WHEN status = 'refunded' THEN 1 ELSE 0 END) /
              NULLIF(count(*), 0) AS refund_percent FROM {orders} WHERE {filter} GROUP BY region
              ORDER BY region
              """,
              data ->
                  data.getOrders()
                      .groupBy(REGION)
                      .aggregate(
                          COUNT.filter(STATUS.isIn("refunded")).divideBy(COUNT).toPercent())),
          Page.of(
              "distinct_counts",
              MINUTES,
              """
              SELECT count(DISTINCT order_id) AS orders, count(DISTINCT product_id) AS products,
              count(DISTINCT coupon) AS coupons FROM {orders} WHERE {filter}
              """,
              data ->
                  data.getOrders().aggregate(COUNT, countDistinct(PRODUCT), countDistinct(COUPON))),
          Page.of(
              "coupons",
              DAYS,
              """
              SELECT coalesce(upper(coupon), '(none)') AS code, count(*) AS orders, sum(amount) AS
              revenue FROM {orders} WHERE {filter} GROUP BY 1 ORDER BY 2 DESC, 1
              """,
              data ->
                  data.getOrders()
                      .groupBy(
                          COUPON
                              .mapText(code -> code.toUpperCase(Locale.ROOT))
                              .replaceNull("(none)"))
                      .aggregate(COUNT, REVENUE)
                      .sortDescending(1)),
          Page.of(
              "ratings",
              MINUTES,
              """
              SELECT status, count(rating) AS rated, count(*) - count(rating) AS unrated,
              avg(rating) AS average_rating FROM {orders} WHERE {filter} GROUP BY status ORDER BY
              status
              """,
              data ->
                  data.getOrders()
                      .groupBy(STATUS)
                      .aggregate(
                          COUNT.filter(RATING.isNotNull()),
                          COUNT.filter(RATING.isNotNull().negate()),
                          sumValues(RATING).divideBy(COUNT).filter(RATING.isNotNull()))),
          Page.of(
              "referrer_hosts",
              MINUTES,
              """
              SELECT split_part(referrer, '/', 3) AS host, count(*) AS orders FROM {orders} WHERE
              {filter} AND referrer IS NOT NULL GROUP BY 1 ORDER BY orders DESC, host
              """,
              data ->
                  data.getOrders()
                      .filter(REFERRER.isNotNull())
                      .groupBy(REFERRER.mapText(url -> Splitter.on('/').splitToList(url).get(2)))
                      .aggregate(COUNT)
                      .sortDescending(1)),
          Page.of(
              "campaign_search",
              DAYS,
              """
              SELECT ordered_at::date AS order_date, count(*) AS orders FROM {orders} WHERE
              {filter} AND (referrer LIKE '%spring-sale%' OR coupon ILIKE 'spring%') GROUP BY 1
              ORDER BY 1
              """,
              data ->
                  data.getOrders()
                      .filter(
                          REFERRER
                              .mapText(url -> url.contains("spring-sale"))
                              .isIn(true)
                              .or(COUPON.isIn("SPRING10", "SPRING20")))
                      .groupBy(DATE)
                      .aggregate(COUNT)),
          Page.of(
              "shipping_weight",
              MINUTES,
              """
              SELECT region, sum(weight_kg) / 1000 AS tonnes, avg(weight_kg) AS average_kg FROM
              {orders} WHERE {filter} AND status IN ('paid', 'shipped') GROUP BY region ORDER BY
              region
              """,
              data ->
                  data.getOrders()
                      .filter(STATUS.isIn("paid", "shipped"))
                      .groupBy(REGION)
                      .aggregate(
                          WEIGHT.map(weight -> weight.doubleValue() / 1000),
                          WEIGHT.divideBy(COUNT))),
          Page.of(
              "tax",
              DAYS,
              """
              SELECT channel, round(sum(amount * 0.19), 2) AS tax, sum(amount * quantity) AS gross
              FROM {orders} WHERE {filter} GROUP BY channel ORDER BY channel
              """,
              data ->
                  data.getOrders()
                      .groupBy(CHANNEL)
                      .aggregate(
                          REVENUE.map(
                              sum ->
                                  sum.multiply(new BigDecimal("0.19"))
                                      .setScale(2, RoundingMode.HALF_UP)),
                          REVENUE.weightBy(QUANTITY))),
          Page.of(
              "quantity_bands",
              MINUTES,
              """
              SELECT CASE WHEN quantity = 1 THEN 'single' WHEN quantity BETWEEN 2 AND 4 THEN 'few'
              ELSE 'bulk' END AS band, count(*) AS orders FROM {orders} WHERE {filter} GROUP BY 1
              ORDER BY 1
              """,
              data ->
                  data.getOrders()
                      .groupBy(
                          QUANTITY.mapInteger(
                              quantity ->
                                  switch (quantity) {
                                    case 1 -> "single";
                                    case 2, 3, 4 -> "few";
                                    default -> "bulk";
                                  }))
                      .aggregate(COUNT)),
          Page.of(
              "product_table",
              MINUTES,
              """
              SELECT store_id, product_id, count(*) AS orders, sum(amount) AS revenue FROM
              {orders} WHERE {filter} GROUP BY store_id, product_id HAVING count(*) >= 3 ORDER BY
              revenue DESC, store_id, product_id LIMIT 25 OFFSET 10
              """,
              data ->
                  data.getOrders()
                      .groupBy(STORE, PRODUCT)
                      .aggregate(COUNT, REVENUE)
                      .filter(2, count -> count >= 3)
                      .sortDescending(3)
                      .skip(10)
                      .limit(25)),
          Page.of(
              "latest_order",
              MINUTES,
              """
              SELECT ordered_at, store_id FROM {orders} WHERE {filter} ORDER BY ordered_at DESC,
              store_id LIMIT 1
              """,
              data ->
                  data.getOrders()
                      .groupBy(STORE)
                      .aggregate(MAX_TIME)
                      .sortDescending(1)
                      .limit(1)
                      .selectColumns(1, 0)),
          Page.of(
              "filter_values",
              DAYS,
              """
              SELECT DISTINCT coupon FROM {orders} WHERE {filter} ORDER BY coupon NULLS LAST LIMIT
              1000
              """,
              data -> data.getOrders().groupBy(COUPON).aggregate()),
          Page.of(
              "wrapped_question",
              MINUTES,
              """
              SELECT "source"."channel" AS "channel", SUM("source"."net") AS "sum" FROM (SELECT
              channel, status, amount - 0.30 AS "net" FROM {orders} WHERE {filter}) AS "source"
              WHERE "source"."status" = 'paid' GROUP BY "source"."channel" ORDER BY
              "source"."channel" ASC
              """,
              data ->
                  data.getOrders()
                      .filter(STATUS.isIn("paid"))
                      .groupBy(CHANNEL)
                      .aggregate(
                          REVENUE.combineWith(
                              COUNT,
                              (sum, count) ->
                                  sum.subtract(count.multiply(new BigDecimal("0.30")))))),
          Page.of(
              "largest_carts",
              MINUTES,
              """
              SELECT store_id, cart_id, device, total FROM {carts} WHERE {stores} AND total > 20
              ORDER BY total DESC, store_id, cart_id LIMIT 20
              """,
              data ->
                  data.getCarts()
                      .groupBy(STORE, CART, DEVICE)
                      .aggregate(REVENUE)
                      .filter(3, total -> total > 20)
                      .sortDescending(3)
                      .limit(20)),
          Page.of(
                  "overview_page",
                  MINUTES,
                  """
              SELECT coalesce(sum(amount), 0) AS revenue, max(ordered_at) AS last_order FROM
              {orders} WHERE {filter}
              """,
                  data -> data.getOrders().aggregate(REVENUE.replaceNull(0), MAX_TIME))
              .withPanel(
                  """
              SELECT period_start, channel, sum(revenue) AS revenue FROM {sales} WHERE {last_hour}
              GROUP BY period_start, channel ORDER BY period_start, channel
              """,
                  data -> data.getSales().groupBy(BUCKET, CHANNEL).aggregate(REVENUE))
              .withPanel(
                  """
              SELECT device, count(*) AS carts, avg(total) AS average_total FROM {carts} WHERE
              {stores} GROUP BY device ORDER BY device
              """,
                  data -> data.getCarts().groupBy(DEVICE).aggregate(COUNT, MEAN_AMOUNT)));

  private AggregatePages() {}
}
