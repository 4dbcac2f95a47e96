package dev.lockstep.sql.postgres.function;

import static dev.lockstep.sql.postgres.Expression.ofString;
import static dev.lockstep.sql.postgres.SqlType.BIGINT;
import static dev.lockstep.sql.postgres.SqlType.TEXT;

import dev.lockstep.sql.postgres.DialectException;
import java.util.List;

/** Functions that describe the server or the session. */
final class SystemRules {
  private SystemRules() {}

  static void addRules(RuleTable rules) {
    rules.addEquivalent("gen_random_uuid");
    // The emulated system catalog defines these, or their value is the same for every object.
    rules.addEquivalent(
        "col_description current_database current_schemas current_setting format_type has_any_column_privilege has_schema_privilege has_table_privilege obj_description pg_collation_is_visible pg_conversion_is_visible pg_function_is_visible pg_get_constraintdef pg_get_expr pg_get_viewdef pg_is_other_temp_schema pg_my_temp_schema pg_opclass_is_visible pg_operator_is_visible pg_opfamily_is_visible pg_table_is_visible pg_ts_config_is_visible pg_ts_dict_is_visible pg_ts_parser_is_visible pg_ts_template_is_visible pg_type_is_visible shobj_description version");
    rules.addRule(
        "pg_typeof",
        // The argument stays, because an aggregate in it determines the number of rows.
        call ->
            Templates.expandTemplate(
                TEXT,
                "CASE WHEN %1$s IS NULL THEN %2$s ELSE %2$s END",
                call.getArgument(0),
                ofString(call.getArgumentType(0).getDisplayName())));
    rules.addRule(
        "current_schema",
        call ->
            call.context()
                .findCurrentDataset()
                .map(dataset -> call.context().cast(ofString(dataset), TEXT))
                .orElse(call.render()));
    // Connection pools call this. No session can hold an advisory lock.
    rules.addTemplate("pg_advisory_unlock_all", TEXT, "''");
    rules.addRule(
        "pg_size_pretty",
        call -> {
          if (call.getArgumentType(0).isUnscaled() || call.getArgumentType(0).getScale() > 0) {
            throw DialectException.createUnsupported(
                "pg_size_pretty of a fraction", "cast it to bigint");
          }
          return Templates.expandTemplate(
              TEXT, createSizeTemplate(), Templates.resolveArgument(call, 0, BIGINT));
        });
    rules.addRefusal(
        "has_column_privilege has_database_privilege has_foreign_data_wrapper_privilege has_function_privilege has_language_privilege has_sequence_privilege has_server_privilege has_tablespace_privilege pg_has_role",
        "use has_table_privilege or has_schema_privilege");
    rules.addRefusal(
        "current_query inet_client_addr inet_client_port inet_server_addr inet_server_port pg_conf_load_time pg_postmaster_start_time",
        "pass the value as a parameter");
    rules.addRefusal("currval nextval setval", "use gen_random_uuid() or a key from the client");
    rules.addRefusal("enum_first enum_last enum_range", "list the values in an array");
    rules.addRefusal("pg_sleep", "wait in the client");
    rules.addRefusal("pg_timezone_names", "select from the view pg_timezone_names");
    rules.addRefusal("txid_current", "use SHOW lockstep.read_version");
  }

  private static String createSizeTemplate() {
    StringBuilder template = new StringBuilder();
    long unitBytes = 1;
    for (String unit : List.of("kB", "MB", "GB", "TB", "PB")) {
      unitBytes *= 1024;
      template.append(
          unit.equals("PB")
              ? " ELSE"
              : " WHEN abs(%1$s) < " + (10_240 * unitBytes - unitBytes / 2) + " THEN");
      template.append(" CAST(round(%1$s / " + unitBytes + ") AS BIGINT) || ' " + unit + "'");
    }
    return "CASE WHEN abs(%1$s) < 10240 THEN %1$s || ' bytes'" + template + " END";
  }
}
