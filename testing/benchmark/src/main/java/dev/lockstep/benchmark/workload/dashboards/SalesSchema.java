package dev.lockstep.benchmark.workload.dashboards;

import dev.lockstep.benchmark.data.Column;
import dev.lockstep.benchmark.data.ResultTable;
import dev.lockstep.benchmark.data.Row;
import dev.lockstep.benchmark.data.TableKind;
import dev.lockstep.benchmark.data.TableShape;
import java.math.BigDecimal;
import java.util.List;

/** The tables of the dashboards: orders of stores, their rollup, shopping carts and products. */
final class SalesSchema {
  private static final Object NULL = ResultTable.NULL;

  static final Column STORE = Column.ofBigint("store_id", Row.Field.TENANT);
  static final Column REGION =
      createCycle(
          "region",
          "VARCHAR",
          Row.Field.TENANT,
          "EMEA",
          "North America",
          "APAC",
          "LATAM",
          "Nordics");
  static final Column PRODUCT =
      new Column("product_id", "INTEGER", Row.Field.MEMBER, Math::toIntExact);

  /** Has one value per rollup category. */
  static final Column CHANNEL =
      createCycle("channel", "VARCHAR", Row.Field.MEMBER, "app", "in_store", "web");

  static final Column STATUS =
      createCycle(
          "status",
          "VARCHAR",
          Row.Field.MEMBER,
          "paid",
          "shipped",
          "paid",
          "pending",
          "refunded",
          "paid",
          "cancelled");
  static final Column COUPON =
      createCycle(
          "coupon",
          "VARCHAR",
          Row.Field.MEMBER,
          NULL,
          "SPRING10",
          NULL,
          "welcome5",
          NULL,
          "SPRING20",
          NULL,
          "VIP");
  static final Column QUANTITY =
      createCycle("quantity", "INTEGER", Row.Field.MEMBER, 1, 2, 1, 3, 1, 6, 2, 1, 4, 12, 2);
  static final Column RATING =
      createCycle("rating", "INTEGER", Row.Field.MEMBER, 5, NULL, 4, 3, NULL, 5, 1, NULL, 2, 4);
  static final Column REFERRER =
      createCycle(
          "referrer",
          "VARCHAR",
          Row.Field.MEMBER,
          "https://search.example/results/kettle",
          "https://social.example/feed/spring-sale",
          NULL,
          "https://mail.example/campaign/spring-sale",
          "https://search.example/shopping");
  static final Column CATEGORY =
      createCycle(
          "category",
          "VARCHAR",
          Row.Field.AMOUNT,
          "Books",
          "Électronique",
          "Garden",
          "Grocery",
          "Home & Kitchen",
          "Sports",
          "Toys",
          NULL);
  static final Column PRODUCT_NAME =
      new Column("product_name", "VARCHAR", Row.Field.MEMBER, id -> "Model " + (100 + id * 37));
  static final Column BRAND =
      createCycle(
          "brand",
          "VARCHAR",
          Row.Field.MEMBER,
          "Alder",
          "Birchwood",
          "Cedar",
          "Dune",
          "Ember",
          "Fjäll");
  static final Column UNIT_COST =
      new Column("unit_cost", "DECIMAL(8,2)", Row.Field.MEMBER, id -> toDecimal(399 + id * 85));
  static final Column DEVICE =
      createCycle("device", "VARCHAR", Row.Field.MEMBER, "iOS", "Android", "Desktop", "iOS", NULL);

  private SalesSchema() {}

  static TableShape getShape(TableKind kind) {
    return switch (kind) {
      case FACT ->
          new TableShape(
              kind,
              "orders",
              List.of(
                  STORE,
                  Column.ofTime("ordered_at"),
                  PRODUCT,
                  createAmount("amount", 12),
                  Column.ofBigint("order_id", Row.Field.NOISE),
                  REGION,
                  CHANNEL,
                  STATUS,
                  COUPON,
                  QUANTITY,
                  RATING,
                  REFERRER,
                  new Column("weight_kg", "DOUBLE", Row.Field.AMOUNT, SalesSchema::toWeight)));
      case ROLLUP ->
          new TableShape(
              kind,
              "sales",
              List.of(
                  STORE,
                  Column.ofTime("period_start"),
                  CHANNEL,
                  Column.ofBigint("order_count", Row.Field.COUNT),
                  createAmount("revenue", 18)));
      case SESSION ->
          new TableShape(
              kind,
              "carts",
              List.of(
                  STORE,
                  Column.ofBigint("cart_id", Row.Field.MEMBER),
                  createAmount("total", 12),
                  DEVICE));
      case DIMENSION ->
          new TableShape(
              kind,
              "products",
              List.of(
                  STORE,
                  PRODUCT,
                  Column.ofBigint("category_id", Row.Field.AMOUNT),
                  CATEGORY,
                  PRODUCT_NAME,
                  BRAND,
                  UNIT_COST));
    };
  }

  static BigDecimal toDecimal(long cents) {
    return BigDecimal.valueOf(cents, 2);
  }

  /** Is linear, so that the model derives the sum of weights from the sum of amounts. */
  static double toWeight(long cents) {
    return cents / 700.0;
  }

  private static Column createAmount(String name, int precision) {
    return new Column(
        name, "DECIMAL(%d,2)".formatted(precision), Row.Field.AMOUNT, SalesSchema::toDecimal);
  }

  private static Column createCycle(
      String name, String sqlType, Row.Field field, Object... values) {
    return new Column(name, sqlType, field, index -> values[(int) (index % values.length)]);
  }
}
