package dev.lockstep.postgres.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.io.Resources;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.sql.postgres.cast.OidAliases;
import dev.lockstep.transaction.sql.SqlStatements;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The statements of {@code pg_catalog.sql}. Each creates one temporary table, view or macro. */
final class Definitions {
  /** Starts the name of each macro, so that none is mistaken for one of the engine's functions. */
  static final String MACRO_PREFIX = OidAliases.MACRO_PREFIX;

  /** One statement, and the names of the earlier objects that it uses. */
  record Definition(String name, boolean isTable, String sql, Set<String> dependencies) {}

  private static final Map<String, Definition> DEFINITIONS = loadDefinitions();

  private static final Set<String> CONSTANT_TABLES =
      Set.of("lockstep_types", "lockstep_system_types", "lockstep_system_relations");
  private static final Set<String> CONSTANT_NAMES =
      DEFINITIONS.keySet().stream()
          .filter(
              name ->
                  listRequired(Set.of(name)).stream().noneMatch(Definitions::hasVariableContent))
          .collect(Collectors.toUnmodifiableSet());

  private Definitions() {}

  private static boolean hasVariableContent(Definition definition) {
    return definition.isTable()
        ? !CONSTANT_TABLES.contains(definition.name())
        : definition.sql().contains("$settings") || definition.sql().contains("$process_id");
  }

  /** Returns whether {@code name} is an object that depends on no snapshot and no session. */
  static boolean isConstant(String name) {
    return CONSTANT_NAMES.contains(name);
  }

  static boolean isAlwaysEmpty(String name) {
    Definition definition = DEFINITIONS.get(name);
    return definition != null && definition.sql().endsWith(" LIMIT 0");
  }

  static boolean isDefined(String name) {
    Definition definition = DEFINITIONS.get(name);
    return definition != null && !definition.isTable();
  }

  /** Returns the definitions of {@code names} and of all that they use, in creation order. */
  static List<Definition> listRequired(Set<String> names) {
    Set<String> requiredNames = new HashSet<>(names);
    Deque<Definition> required = new ArrayDeque<>();
    for (Definition definition : List.copyOf(DEFINITIONS.values()).reversed()) {
      if (requiredNames.contains(definition.name())) {
        required.addFirst(definition);
        requiredNames.addAll(definition.dependencies());
      }
    }
    return List.copyOf(required);
  }

  static String readResource(String name) {
    try {
      return Resources.toString(Resources.getResource(Definitions.class, name), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Map<String, Definition> loadDefinitions() {
    String script = readResource("pg_catalog.sql");
    Map<String, Definition> definitions = new LinkedHashMap<>();
    for (String sql : SqlStatements.split(script)) {
      // CREATE TEMP kind name ...
      List<String> words = Lists.transform(Lexer.tokenize(sql), Token::text);
      Set<String> dependencies =
          words.stream().filter(definitions::containsKey).collect(Collectors.toSet());
      definitions.put(
          words.get(3),
          new Definition(words.get(3), words.get(2).equals("TABLE"), sql, dependencies));
    }
    return definitions;
  }
}
