package dev.lockstep.benchmark.workload.dashboards;

import static dev.lockstep.benchmark.workload.dashboards.Attribute.BRAND;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.BUCKET;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.CATEGORY;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.CHANNEL;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.DATE;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.PRODUCT_NAME;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.QUANTITY;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.REGION;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.STATUS;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.STORE;
import static dev.lockstep.benchmark.workload.dashboards.Attribute.UNIT_COST;
import static dev.lockstep.benchmark.workload.dashboards.Measure.COUNT;
import static dev.lockstep.benchmark.workload.dashboards.Measure.REVENUE;
import static dev.lockstep.benchmark.workload.dashboards.Measure.countDistinct;
import static dev.lockstep.benchmark.workload.dashboards.Measure.sumValues;
import static dev.lockstep.benchmark.workload.dashboards.Page.TimeRange.DAYS;
import static dev.lockstep.benchmark.workload.dashboards.Page.TimeRange.MINUTES;
import static dev.lockstep.benchmark.workload.dashboards.Page.TimeRange.PERIODS;
import static dev.lockstep.benchmark.workload.dashboards.Rows.WindowFunction.DESCENDING_RANK;
import static dev.lockstep.benchmark.workload.dashboards.Rows.WindowFunction.RUNNING_SUM;
import static dev.lockstep.benchmark.workload.dashboards.Rows.WindowFunction.SHARE;
import static dev.lockstep.benchmark.workload.dashboards.SelectedData.hasProductIn;

import dev.lockstep.benchmark.data.ResultTable;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Predicate;

/** The dashboards with joins, subqueries and window functions, as analysts write them. */
final class AnalysisPages {
  /** The oracle uses only the orders, so a version that mixes two commits fails. */
  static final Page RECONCILE =
      Page.of(
          "reconcile",
          PERIODS,
          """
              SELECT s.orders AS rollup_orders, s.revenue AS rollup_revenue, o.orders, o.revenue
              FROM (SELECT coalesce(sum(order_count), 0) AS orders, sum(revenue) AS revenue FROM
              {sales} WHERE {stores} AND period_start >= {from} AND period_start < {to}) s CROSS
              JOIN (SELECT count(*) AS orders, sum(amount) AS revenue FROM {orders} WHERE
              {filter}) o
              """,
          data -> data.getOrders().aggregate(COUNT, REVENUE, COUNT, REVENUE));

  static final List<Page> PAGES =
      List.of(
          RECONCILE,
          Page.of(
              "categories",
              MINUTES,
              """
              SELECT p.category, count(*) AS orders, sum(o.amount) AS revenue FROM {orders} o JOIN
              {products} p ON p.store_id = o.store_id AND p.product_id = o.product_id WHERE
              {o.filter} GROUP BY p.category ORDER BY p.category
              """,
              data -> data.getOrders().groupBy(CATEGORY).aggregate(COUNT, REVENUE)),
          Page.of(
              "dimension_filter",
              MINUTES,
              """
              SELECT date_trunc('minute', o.ordered_at) AS minute_start, sum(o.amount) AS revenue
              FROM {orders} o LEFT JOIN {products} p ON p.store_id = o.store_id AND p.product_id =
              o.product_id WHERE o.ordered_at >= {from} AND o.ordered_at < {to} AND {p.stores} AND
              p.category IN ('Books', 'Home & Kitchen', 'Toys') GROUP BY 1 ORDER BY 1
              """,
              data ->
                  data.getOrders()
                      .filter(CATEGORY.isIn("Books", "Home & Kitchen", "Toys"))
                      .groupBy(BUCKET)
                      .aggregate(REVENUE)),
          Page.of(
              "outer_join_condition",
              DAYS,
              """
              SELECT coalesce(p.brand, 'Other') AS garden_brand, count(*) AS orders FROM {orders}
              o LEFT JOIN {products} p ON p.store_id = o.store_id AND p.product_id = o.product_id
              AND p.category = 'Garden' WHERE {o.filter} GROUP BY 1 ORDER BY 1
              """,
              data ->
                  data.getOrders()
                      .groupBy(
                          fact ->
                              CATEGORY.getValue(fact).equals("Garden")
                                  ? BRAND.getValue(fact)
                                  : "Other")
                      .aggregate(COUNT)),
          Page.of(
              "top_margins",
              DAYS,
              """
              SELECT product_name, sum(amount - unit_cost * quantity) AS margin FROM {orders} JOIN
              {products} USING (store_id, product_id) WHERE {filter} GROUP BY product_name ORDER
              BY margin DESC, product_name LIMIT 5
              """,
              data ->
                  data.getOrders()
                      .groupBy(PRODUCT_NAME)
                      .aggregate(
                          REVENUE.combineWith(
                              sumValues(
                                  fact ->
                                      Rows.toDecimal(UNIT_COST.getValue(fact))
                                          .multiply(Rows.toDecimal(QUANTITY.getValue(fact)))),
                              BigDecimal::subtract))
                      .sortDescending(1)
                      .limit(5)),
          Page.of(
              "catalog_brands",
              MINUTES,
              """
              SELECT c.brand, sum(o.amount) AS revenue, count(DISTINCT o.store_id) AS stores FROM
              {orders} o JOIN {catalog} c ON c.product_id = o.product_id WHERE {o.filter} AND
              c.store_id = 0 GROUP BY c.brand ORDER BY revenue DESC, c.brand
              """,
              data ->
                  data.getOrders()
                      .groupBy(BRAND)
                      .aggregate(REVENUE, countDistinct(STORE))
                      .sortDescending(1)),
          Page.of(
              "catalog_labels",
              DAYS,
              """
              WITH units AS (SELECT product_id, sum(quantity) AS sold FROM {orders} WHERE {filter}
              GROUP BY product_id) SELECT c.brand || ' ' || c.product_name AS product, u.sold
              FROM units u LEFT JOIN {catalog} c ON c.product_id = u.product_id AND c.store_id = 0
              ORDER BY u.sold DESC, product LIMIT 10
              """,
              data ->
                  data.getOrders()
                      .groupBy(fact -> BRAND.getValue(fact) + " " + PRODUCT_NAME.getValue(fact))
                      .aggregate(sumValues(QUANTITY))
                      .sortDescending(1)
                      .limit(10)),
          Page.of(
              "running_total",
              DAYS,
              """
              SELECT ordered_at::date AS order_date, sum(amount) AS revenue, sum(sum(amount)) OVER
              (ORDER BY ordered_at::date) AS to_date FROM {orders} WHERE {filter} GROUP BY
              ordered_at::date ORDER BY 1
              """,
              data ->
                  data.getOrders()
                      .groupBy(DATE)
                      .aggregate(REVENUE)
                      .appendWindow(0, 1, RUNNING_SUM)),
          Page.of(
              "minute_change",
              MINUTES,
              """
              WITH per_minute AS (SELECT date_trunc('minute', ordered_at) AS minute_start,
              count(*) AS orders FROM {orders} WHERE {filter} GROUP BY 1) SELECT minute_start,
              orders, orders - lag(orders) OVER (ORDER BY minute_start) AS change FROM per_minute
              ORDER BY minute_start
              """,
              data ->
                  data.getOrders()
                      .groupBy(BUCKET)
                      .aggregate(COUNT)
                      .appendWindow(
                          0,
                          1,
                          (counts, index) ->
                              index == 0
                                  ? ResultTable.NULL
                                  : counts.get(index).subtract(counts.get(index - 1)))),
          Page.of(
              "moving_average",
              MINUTES,
              """
              SELECT period_start, revenue, avg(revenue) OVER (ORDER BY period_start ROWS BETWEEN
              2 PRECEDING AND CURRENT ROW) AS smoothed FROM (SELECT period_start, sum(revenue) AS
              revenue FROM {sales} WHERE {last_hour} GROUP BY period_start) periods ORDER BY
              period_start
              """,
              data ->
                  data.getSales()
                      .groupBy(BUCKET)
                      .aggregate(REVENUE)
                      .appendWindow(
                          0,
                          1,
                          (sums, index) ->
                              Rows.sumDecimals(sums.subList(Math.max(0, index - 2), index + 1))
                                      .doubleValue()
                                  / Math.min(3, index + 1))),
          Page.of(
              "channel_share",
              MINUTES,
              """
              SELECT region, channel, sum(amount) AS revenue, sum(amount) / sum(sum(amount)) OVER
              (PARTITION BY region) AS fraction FROM {orders} WHERE {filter} GROUP BY region,
              channel ORDER BY region, channel
              """,
              data ->
                  data.getOrders()
                      .groupBy(REGION, CHANNEL)
                      .aggregate(REVENUE)
                      .appendWindow(1, 2, SHARE)),
          Page.of(
              "top_per_category",
              MINUTES,
              """
              WITH ranked AS (SELECT p.category, p.product_name, sum(o.amount) AS revenue, rank()
              OVER (PARTITION BY p.category ORDER BY sum(o.amount) DESC) AS revenue_rank FROM
              {orders} o JOIN {products} p ON p.store_id = o.store_id AND p.product_id =
              o.product_id WHERE {o.filter} GROUP BY 1, 2) SELECT * FROM ranked WHERE revenue_rank
              <= 3 ORDER BY category, product_name
              """,
              data ->
                  data.getOrders()
                      .groupBy(CATEGORY, PRODUCT_NAME)
                      .aggregate(REVENUE)
                      .appendWindow(1, 2, DESCENDING_RANK)
                      .filter(3, rank -> rank <= 3)),
          Page.of(
              "period_comparison",
              DAYS,
              """
              WITH earlier AS (SELECT channel, sum(amount) AS revenue FROM {orders} WHERE {filter}
              AND ordered_at < {middle} GROUP BY channel), later AS (SELECT channel, sum(amount)
              AS revenue FROM {orders} WHERE {filter} AND ordered_at >= {middle} GROUP BY channel)
              SELECT coalesce(l.channel, e.channel) AS channel, e.revenue AS earlier_revenue,
              l.revenue AS later_revenue FROM later l FULL OUTER JOIN earlier e ON e.channel =
              l.channel ORDER BY 1
              """,
              data ->
                  data.getOrders()
                      .groupBy(CHANNEL)
                      .aggregate(
                          REVENUE.filter(Predicate.not(data::isInSecondHalf)),
                          REVENUE.filter(data::isInSecondHalf))),
          Page.of(
              "in_subquery",
              MINUTES,
              """
              SELECT status, count(*) AS orders FROM {orders} WHERE {filter} AND product_id IN
              (SELECT product_id FROM {products} WHERE {stores} AND brand = 'Cedar') GROUP BY
              status ORDER BY status
              """,
              data ->
                  data.getOrders().filter(BRAND.isIn("Cedar")).groupBy(STATUS).aggregate(COUNT)),
          Page.of(
              "scalar_subquery",
              MINUTES,
              """
              SELECT status, count(*) AS orders, CAST(count(*) AS DOUBLE PRECISION) / (SELECT
              count(*) FROM {orders} WHERE {filter}) AS fraction FROM {orders} WHERE {filter}
              GROUP BY status ORDER BY status
              """,
              data -> data.getOrders().groupBy(STATUS).aggregate(COUNT).appendWindow(0, 1, SHARE)),
          Page.of(
              "unsold_products",
              MINUTES,
              """
              SELECT p.brand, count(*) AS products FROM {products} p WHERE {p.stores} AND NOT
              EXISTS (SELECT 1 FROM {orders} o WHERE o.store_id = p.store_id AND o.product_id =
              p.product_id AND o.status = 'paid' AND {o.filter}) GROUP BY p.brand ORDER BY p.brand
              """,
              data ->
                  data.getProducts()
                      .filter(hasProductIn(data.getOrders().filter(STATUS.isIn("paid"))).negate())
                      .groupBy(BRAND)
                      .aggregate(COUNT)),
          Page.of(
              "funnel",
              MINUTES,
              """
              SELECT 'carts' AS stage, count(*) AS total FROM {carts} WHERE {stores} UNION ALL
              SELECT 'orders', count(*) FROM {orders} WHERE {filter} ORDER BY stage
              """,
              data ->
                  data.getCarts()
                      .aggregate(_ -> "carts", COUNT)
                      .appendRows(data.getOrders().aggregate(_ -> "orders", COUNT))),
          Page.of(
                  "assortment_page",
                  DAYS,
                  """
              SELECT category, count(*) AS products, count(DISTINCT brand) AS brands FROM
              {products} WHERE {stores} GROUP BY category ORDER BY products DESC, category
              """,
                  data ->
                      data.getProducts()
                          .groupBy(CATEGORY)
                          .aggregate(COUNT, countDistinct(BRAND))
                          .sortDescending(1))
              .withPanel(
                  """
              SELECT count(*) AS orders, sum(o.amount) AS revenue FROM {orders} o LEFT JOIN
              {products} p ON p.store_id = o.store_id AND p.product_id = o.product_id WHERE
              {o.filter} AND p.category IS NULL
              """,
                  data ->
                      data.getOrders()
                          .filter(CATEGORY.isNotNull().negate())
                          .aggregate(COUNT, REVENUE)));

  private AnalysisPages() {}
}
