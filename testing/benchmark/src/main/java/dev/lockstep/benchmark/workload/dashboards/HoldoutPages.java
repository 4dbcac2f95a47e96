package dev.lockstep.benchmark.workload.dashboards;

import static dev.lockstep.benchmark.workload.dashboards.Attribute.BRAND;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.BUCKET;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.CART;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.CATEGORY;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.CHANNEL;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.COUPON;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.DATE;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.DEVICE;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.PRODUCT;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.PRODUCT_NAME;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.QUANTITY;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.RATING;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.REFERRER;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.REGION;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.STATUS;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.STORE;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.UNIT_COST;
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

import com.google.common.math.Quantiles;
import dev.lockstep.benchmark.data.ResultTable;
import dev.lockstep.benchmark.data.Timeline;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.Locale;

/** Statements for evaluation only. Do not read them while you work on an executor. */
final class HoldoutPages {
  static final List<Page> PAGES =
      List.of(
          Page.of(
              "h01",
              MINUTES,
              """
              SELECT "t"."region" AS "region", SUM(1) AS "cnt:orders:ok", SUM(CAST("t"."amount" AS
              DOUBLE PRECISION)) AS "sum:amount:ok" FROM {orders} "t" WHERE ({t.filter}) GROUP BY
              1 HAVING (COUNT(1) > 0) ORDER BY 1
              """,
              data ->
                  data.getOrders()
                      .groupBy(REGION)
                      .aggregate(COUNT, REVENUE.map(BigDecimal::doubleValue))),
          Page.of(
              "h02",
              DAYS,
              """
              SELECT CAST(EXTRACT(YEAR FROM ordered_at) AS INTEGER) AS "yr", CAST(EXTRACT(QUARTER
              FROM ordered_at) AS INTEGER) AS "qr", CAST(EXTRACT(MONTH FROM ordered_at) AS
              INTEGER) AS "mn", SUM(quantity) AS "units" FROM {orders} WHERE {filter} GROUP BY 1,
              2, 3 ORDER BY 1, 2, 3
              """,
              data ->
                  data.getOrders()
                      .groupBy(
                          ofTime(LocalDateTime::getYear),
                          ofTime(time -> time.get(IsoFields.QUARTER_OF_YEAR)),
                          ofTime(LocalDateTime::getMonthValue))
                      .aggregate(sumValues(QUANTITY))),
          Page.of(
              "h03",
              MINUTES,
              """
              select "_"."status", "_"."a0" from (select "rows"."status" as "status",
              sum("rows"."rating") as "a0" from (select status, rating from {orders} where
              {filter}) "rows" group by "status") "_" where not "_"."a0" is null order by
              "_"."status" limit 1000001
              """,
              data ->
                  data.getOrders()
                      .filter(RATING.isNotNull())
                      .groupBy(STATUS)
                      .aggregate(sumValues(RATING))),
          Page.of(
              "h04",
              DAYS,
              """
              SELECT CAST(date_trunc('week', ordered_at + INTERVAL '1 day') - INTERVAL '1 day'
              AS date) AS week_start, count(*) AS orders FROM {orders} WHERE {filter} AND (coupon
              <> 'VIP' OR coupon IS NULL) GROUP BY 1 ORDER BY 1
              """,
              data ->
                  data.getOrders()
                      .filter(COUPON.isIn("VIP").negate())
                      .groupBy(
                          ofTime(
                              time ->
                                  time.toLocalDate().minusDays(time.getDayOfWeek().getValue() % 7)))
                      .aggregate(COUNT)),
          Page.of(
              "h05",
              MINUTES,
              """
              SELECT coupon IS NOT NULL AS has_coupon, count(*) AS orders, sum(amount) / count(*)
              AS average_order, sum(amount) / nullif(sum(quantity), 0) AS unit_price FROM {orders}
              WHERE {filter} AND status NOT IN ('cancelled', 'refunded') GROUP BY 1 ORDER BY 1
              """,
              data ->
                  data.getOrders()
                      .filter(STATUS.isIn("cancelled", "refunded").negate())
                      .groupBy(COUPON.isNotNull()::test)
                      .aggregate(COUNT, MEAN_AMOUNT, REVENUE.divideBy(sumValues(QUANTITY)))),
          Page.of(
              "h06",
              MINUTES,
              """
              WITH best AS (SELECT product_id FROM {orders} WHERE {filter} GROUP BY product_id
              ORDER BY count(*) DESC, product_id LIMIT 3) SELECT date_trunc('minute',
              o.ordered_at) AS minute_start, o.product_id, sum(o.amount) AS revenue FROM {orders}
              o JOIN best b ON b.product_id = o.product_id WHERE {o.filter} GROUP BY 1, 2 ORDER BY
              1, 2
              """,
              data -> {
                Rows best =
                    data.getOrders().groupBy(PRODUCT).aggregate(COUNT).sortDescending(1).limit(3);
                return data.getOrders()
                    .filter(
                        PRODUCT.isIn(
                            best.values().stream().map(List::getFirst).toArray(Object[]::new)))
                    .groupBy(BUCKET, PRODUCT)
                    .aggregate(REVENUE);
              }),
          Page.of(
              "h07",
              DAYS,
              """
              WITH totals AS (SELECT product_id, sum(amount) AS revenue FROM {orders} WHERE
              {filter} GROUP BY 1) SELECT product_id, revenue, sum(revenue) OVER (ORDER BY revenue
              DESC, product_id ROWS UNBOUNDED PRECEDING) / sum(revenue) OVER () AS cumulative FROM
              totals ORDER BY revenue DESC, product_id
              """,
              data ->
                  data.getOrders()
                      .groupBy(PRODUCT)
                      .aggregate(REVENUE)
                      .sortDescending(1)
                      .appendWindow(
                          0,
                          1,
                          (sums, index) ->
                              Rows.sumDecimals(sums.subList(0, index + 1)).doubleValue()
                                  / Rows.sumDecimals(sums).doubleValue())),
          Page.of(
              "h08",
              MINUTES,
              """
              SELECT store_id, cart_id, total FROM (SELECT c.*, row_number() OVER (PARTITION BY
              store_id ORDER BY total DESC, cart_id) AS rn FROM {carts} c WHERE {c.stores}) x
              WHERE rn = 1 ORDER BY total DESC, store_id
              """,
              data ->
                  data.getCarts()
                      .groupBy(STORE, CART)
                      .aggregate(REVENUE)
                      .sortDescending(2)
                      .appendWindow(1, 2, (_, index) -> index)
                      .filter(3, index -> index == 0)
                      .selectColumns(0, 1, 2)),
          Page.of(
              "h09",
              MINUTES,
              """
              SELECT count(*) AS stores, max(orders) AS busiest, avg(orders) AS average FROM
              (SELECT store_id, count(*) AS orders FROM {orders} WHERE {filter} GROUP BY store_id)
              s
              """,
              data ->
                  data.getOrders()
                      .aggregate(
                          countDistinct(STORE),
                          _ ->
                              data.getOrders().groupBy(STORE).aggregate(COUNT).values().stream()
                                  .map(List::getLast)
                                  .max(Rows::compareValues)
                                  .orElse(ResultTable.NULL),
                          COUNT.divideBy(countDistinct(STORE)))),
          Page.of(
              "h10",
              DAYS,
              """
              SELECT region, channel, sum(amount) AS revenue FROM {orders} WHERE {filter} GROUP BY
              ROLLUP (region, channel) ORDER BY region IS NULL, channel IS NULL, region, channel
              """,
              data ->
                  data.getOrders()
                      .groupBy(REGION, CHANNEL)
                      .aggregate(REVENUE)
                      .appendRows(
                          data.getOrders()
                              .groupBy(REGION)
                              .aggregate(_ -> ResultTable.NULL, REVENUE))
                      .appendRows(
                          data.getOrders()
                              .aggregate(_ -> ResultTable.NULL, _ -> ResultTable.NULL, REVENUE))),
          Page.of(
              "h11",
              MINUTES,
              """
              SELECT concat(lower(region), ' / ', replace(channel, '_', ' ')) AS segment,
              count(1) AS orders FROM {orders} WHERE {filter} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT
              8
              """,
              data ->
                  data.getOrders()
                      .groupBy(
                          fact ->
                              REGION.getValue(fact).toString().toLowerCase(Locale.ROOT)
                                  + " / "
                                  + CHANNEL.getValue(fact).toString().replace('_', ' '))
                      .aggregate(COUNT)
                      .sortDescending(1)
                      .limit(8)),
          Page.of(
              "h12",
              MINUTES,
              """
              SELECT o.channel, sum(o.weight_kg) AS weight FROM {orders} o WHERE {o.filter} AND
              EXISTS (SELECT * FROM {products} p WHERE p.product_id = o.product_id AND p.store_id
              = o.store_id AND p.category LIKE 'G%') GROUP BY o.channel ORDER BY o.channel
              """,
              data ->
                  data.getOrders()
                      .filter(CATEGORY.isIn("Garden", "Grocery"))
                      .groupBy(CHANNEL)
                      .aggregate(WEIGHT)),
          Page.of(
              "h13",
              DAYS,
              """
              SELECT p.brand, avg(CASE WHEN o.rating >= 4 THEN 1.0 ELSE 0.0 END) AS satisfied,
              count(DISTINCT CASE WHEN o.rating <= 2 THEN o.store_id END) AS stores FROM {orders}
              o, {products} p WHERE o.store_id = p.store_id AND o.product_id = p.product_id AND
              {o.filter} AND o.rating IS NOT NULL GROUP BY p.brand ORDER BY p.brand
              """,
              data ->
                  data.getOrders()
                      .filter(RATING.isNotNull())
                      .groupBy(BRAND)
                      .aggregate(
                          COUNT.filter(RATING.isIn(4, 5)).divideBy(COUNT),
                          countDistinct(STORE).filter(RATING.isIn(1, 2)))),
          Page.of(
              "h14",
              MINUTES,
              """
              SELECT floor(total / 12.5) * 12.5 AS bin, count(*) AS carts FROM {carts} WHERE
              {stores} GROUP BY floor(total / 12.5) * 12.5 ORDER BY 1
              """,
              data ->
                  data.getCarts()
                      .groupBy(fact -> Math.floor(fact.cell().totals().amount() / 1250.0) * 12.5)
                      .aggregate(COUNT)),
          Page.of(
              "h15",
              MINUTES,
              """
              SELECT store_id, max(ordered_at) AS last_order, extract(epoch FROM {to} -
              max(ordered_at)) AS idle_seconds FROM {orders} WHERE {filter} GROUP BY store_id
              ORDER BY last_order DESC, store_id LIMIT 15
              """,
              data ->
                  data.getOrders()
                      .groupBy(STORE)
                      .aggregate(
                          MAX_TIME,
                          facts ->
                              ChronoUnit.MICROS.between(
                                      (LocalDateTime) MAX_TIME.computeValue(facts),
                                      Timeline.toDateTime(data.selection().scope().toTime()))
                                  / 1e6)
                      .sortDescending(1)
                      .limit(15)),
          Page.of(
              "h16",
              DAYS,
              """
              WITH daily AS (SELECT channel, CAST(ordered_at AS date) AS order_date, sum(amount)
              AS revenue FROM {orders} WHERE {filter} GROUP BY 1, 2) SELECT channel, order_date,
              revenue, 100 * revenue / first_value(revenue) OVER w AS indexed FROM daily WINDOW w
              AS (PARTITION BY channel ORDER BY order_date) ORDER BY channel, order_date
              """,
              data ->
                  data.getOrders()
                      .groupBy(CHANNEL, DATE)
                      .aggregate(REVENUE)
                      .appendWindow(
                          1,
                          2,
                          (sums, index) ->
                              100 * sums.get(index).doubleValue() / sums.getFirst().doubleValue())),
          Page.of(
              "h17",
              MINUTES,
              """
              WITH totals AS (SELECT product_id, count(*) AS orders FROM {orders} WHERE {filter}
              GROUP BY product_id) SELECT product_id, orders FROM totals WHERE orders > (SELECT
              avg(orders) FROM totals) ORDER BY orders DESC, product_id
              """,
              data ->
                  data.getOrders()
                      .groupBy(PRODUCT)
                      .aggregate(COUNT)
                      .appendWindow(
                          0,
                          1,
                          (counts, index) ->
                              counts.get(index).longValue() * counts.size()
                                  - Rows.sumDecimals(counts).longValue())
                      .filter(2, excess -> excess > 0)
                      .sortDescending(1)
                      .selectColumns(0, 1)),
          Page.of(
              "h18",
              MINUTES,
              """
              SELECT c.product_name, count(o.order_id) AS refunds FROM {catalog} c LEFT JOIN
              {orders} o ON o.product_id = c.product_id AND o.status = 'refunded' AND {o.filter}
              WHERE c.store_id = 0 GROUP BY c.product_name ORDER BY refunds DESC, c.product_name
              """,
              data -> {
                Relation refunds = data.getOrders().filter(STATUS.isIn("refunded"));
                return data.getProducts()
                    .groupBy(PRODUCT_NAME)
                    .aggregate(
                        products ->
                            COUNT
                                .filter(PRODUCT.isIn(PRODUCT.getValue(products.getFirst())))
                                .computeValue(refunds.facts()))
                    .sortDescending(1);
              }),
          Page.of(
              "h19",
              MINUTES,
              """
              SELECT date_part('hour', timezone('Asia/Tokyo', timezone('UTC', ordered_at))) AS
              local_hour, date_part('minute', ordered_at) AS local_minute, max(amount) AS largest
              FROM {orders} WHERE {filter} GROUP BY 1, 2 ORDER BY 1, 2
              """,
              data ->
                  data.getOrders()
                      .groupBy(
                          ofTime(time -> time.plusHours(9).getHour()),
                          ofTime(LocalDateTime::getMinute))
                      .aggregate(MAX_AMOUNT)),
          Page.of(
              "h20",
              DAYS,
              """
              SELECT left(coupon, 3) AS family, length(coupon) AS code_length, sum(amount * CASE
              WHEN coupon LIKE '%20' THEN 0.20 ELSE 0.10 END) AS discount FROM {orders} WHERE
              {filter} AND trim(coupon) <> '' GROUP BY 1, 2 ORDER BY 1, 2
              """,
              data ->
                  data.getOrders()
                      .filter(COUPON.isNotNull())
                      .groupBy(
                          COUPON.mapText(code -> code.substring(0, 3)),
                          COUPON.mapText(String::length))
                      .aggregate(
                          REVENUE.weightBy(
                              COUPON.mapText(
                                  code -> SalesSchema.toDecimal(code.endsWith("20") ? 20 : 10))))),
          Page.of(
              "h21",
              MINUTES,
              """
              SELECT region, sum(least(quantity, 3)) AS included, sum(greatest(quantity - 3, 0))
              AS extra, sum(abs(coalesce(rating, 3) - 3)) AS deviation FROM {orders} WHERE
              {filter} GROUP BY region ORDER BY region
              """,
              data ->
                  data.getOrders()
                      .groupBy(REGION)
                      .aggregate(
                          sumValues(QUANTITY.mapInteger(count -> Math.min(count, 3))),
                          sumValues(QUANTITY.mapInteger(count -> Math.max(count - 3, 0))),
                          sumValues(
                              RATING.replaceNull(3).mapInteger(rating -> Math.abs(rating - 3))))),
          Page.of(
              "h22",
              DAYS,
              """
              SELECT CAST({to} AS date) - CAST(ordered_at AS date) AS days_ago, sum((amount >=
              75)::int) AS large_orders FROM {orders} WHERE {stores} AND ordered_at::date BETWEEN
              CAST({from} AS date) AND CAST({to} AS date) - 1 GROUP BY 1 ORDER BY 1
              """,
              data ->
                  data.getOrders()
                      .groupBy(
                          fact ->
                              (data.selection().scope().toTime() - fact.cell().bucket())
                                  / Timeline.DAY)
                      .aggregate(LARGE_COUNT)),
          Page.of(
              "h23",
              MINUTES,
              """
              SELECT coalesce(p.category, 'Uncategorized') AS category, c.brand, sum(o.quantity)
              AS units FROM {orders} o JOIN {products} p ON p.store_id = o.store_id AND
              p.product_id = o.product_id JOIN {catalog} c ON c.product_id = p.product_id AND
              c.store_id = 0 WHERE {o.filter} AND p.category IS DISTINCT FROM 'Toys' GROUP BY 1, 2
              ORDER BY units DESC, 1, 2 FETCH FIRST 12 ROWS ONLY
              """,
              data ->
                  data.getOrders()
                      .filter(CATEGORY.isIn("Toys").negate())
                      .groupBy(CATEGORY.replaceNull("Uncategorized"), BRAND)
                      .aggregate(sumValues(QUANTITY))
                      .sortDescending(2)
                      .limit(12)),
          Page.of(
              "h24",
              MINUTES,
              """
              SELECT period_start, sum(order_count) AS orders, dense_rank() OVER (ORDER BY
              sum(order_count) DESC) AS busiest, lead(sum(order_count), 1, 0) OVER (ORDER BY
              period_start) AS next_orders FROM {sales} WHERE {last_hour} GROUP BY period_start
              ORDER BY period_start
              """,
              data ->
                  data.getSales()
                      .groupBy(BUCKET)
                      .aggregate(COUNT)
                      .appendWindow(
                          0,
                          1,
                          (counts, index) ->
                              counts.stream()
                                  .distinct()
                                  .filter(count -> count.compareTo(counts.get(index)) >= 0)
                                  .count())
                      .appendWindow(
                          0,
                          1,
                          (counts, index) ->
                              index + 1 < counts.size() ? counts.get(index + 1) : BigDecimal.ZERO)),
          Page.of(
              "h25",
              MINUTES,
              """
              SELECT device, percentile_cont(0.5) WITHIN GROUP (ORDER BY total::float8) AS
              median_total FROM {carts} WHERE {stores} AND device IS NOT NULL GROUP BY device
              ORDER BY device
              """,
              data ->
                  data.getCarts()
                      .filter(DEVICE.isNotNull())
                      .groupBy(DEVICE)
                      .aggregate(
                          carts ->
                              Quantiles.median()
                                      .compute(
                                          carts.stream()
                                              .map(cart -> cart.cell().totals().amount())
                                              .toList())
                                  / 100)),
          Page.of(
              "h26",
              DAYS,
              """
              SELECT CASE WHEN extract(dow FROM ordered_at) IN (0, 6) THEN 'weekend' ELSE
              'weekday' END AS day_type, count(DISTINCT ordered_at::date) AS day_count,
              sum(amount) / count(DISTINCT ordered_at::date) AS per_day FROM {orders} WHERE
              {filter} GROUP BY day_type ORDER BY day_type
              """,
              data ->
                  data.getOrders()
                      .groupBy(
                          ofTime(
                              time -> time.getDayOfWeek().getValue() >= 6 ? "weekend" : "weekday"))
                      .aggregate(countDistinct(DATE), REVENUE.divideBy(countDistinct(DATE)))),
          Page.of(
              "h27",
              MINUTES,
              """
              SELECT channel AS label FROM {orders} WHERE {filter} AND quantity > 1 UNION SELECT
              channel FROM {orders} WHERE {filter} AND rating = 1 ORDER BY label
              """,
              data ->
                  data.getOrders()
                      .filter(QUANTITY.isIn(1).negate().or(RATING.isIn(1)))
                      .groupBy(CHANNEL)
                      .aggregate()),
          Page.of(
                  "h28",
                  MINUTES,
                  """
              SELECT count(*) AS row_count FROM (SELECT DISTINCT store_id, product_id FROM
              {orders} WHERE {filter}) AS pairs
              """,
                  data ->
                      data.getOrders()
                          .aggregate(
                              countDistinct(
                                  fact -> List.of(STORE.getValue(fact), PRODUCT.getValue(fact)))))
              .withPanel(
                  """
              SELECT store_id, product_id, category, unit_cost, count(*) OVER () AS total_rows
              FROM {products} WHERE {stores} AND lower(brand) LIKE '%er%' ORDER BY store_id,
              product_id LIMIT 50
              """,
                  data ->
                      data.getProducts()
                          .filter(BRAND.isIn("Alder", "Ember"))
                          .groupBy(STORE, PRODUCT, CATEGORY, UNIT_COST)
                          .aggregate()
                          .appendWindow(0, 0, (rows, _) -> rows.size())
                          .limit(50)),
          Page.of(
              "h29",
              DAYS,
              """
              SELECT CASE WHEN referrer IS NULL THEN 'direct' WHEN position('search' IN referrer)
              > 0 THEN 'organic' ELSE 'campaign' END AS source, date_trunc('month',
              ordered_at)::date AS month_start, round(sum(amount)) AS revenue FROM {orders} WHERE
              {filter} GROUP BY 1, 2 ORDER BY 1, 2
              """,
              data ->
                  data.getOrders()
                      .groupBy(
                          REFERRER
                              .mapText(url -> url.contains("search") ? "organic" : "campaign")
                              .replaceNull("direct"),
                          ofTime(time -> time.toLocalDate().withDayOfMonth(1)))
                      .aggregate(REVENUE.map(sum -> sum.setScale(0, RoundingMode.HALF_UP)))));

  private HoldoutPages() {}
}
