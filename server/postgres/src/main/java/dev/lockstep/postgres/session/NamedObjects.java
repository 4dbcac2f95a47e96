package dev.lockstep.postgres.session;

import com.google.common.collect.Maps;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.postgres.wire.PostgresException;
import dev.lockstep.postgres.wire.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The prepared statements and portals of a session, within limits. Not thread-safe. */
final class NamedObjects {
  static final int MAX_STATEMENTS = 10_000;
  static final int MAX_PORTALS = 64;

  /** The objects around a statement's text, which outweigh a short one tenfold. */
  static final int STATEMENT_OVERHEAD_BYTES = 256;

  /** Enough for the named COMMIT and ROLLBACK statements that drivers cache. */
  private static final int MAX_UNCHARGED_STATEMENTS = 16;

  /** Entries are numbered in the order of their creation. */
  private record Entry<T>(T value, int sizeBytes, long number) {}

  private final Map<String, Entry<ParsedStatement>> statements = new HashMap<>();
  private final Map<String, Entry<Portal>> portals = new HashMap<>();

  /** One for all entries, because the budget never refuses a small lease. */
  private final MemoryBudget.Lease memory;

  private long lastEntryNumber;

  NamedObjects(MemoryBudget.Lease memory) {
    this.memory = memory;
  }

  /**
   * Adds a statement. Only the unnamed one is replaced implicitly.
   *
   * @param freesMemory whether it is short, and needed most when the sessions' memory is full
   */
  void addStatement(String name, ParsedStatement statement, int sizeBytes, boolean freesMemory) {
    if (!name.isEmpty() && statements.containsKey(name)) {
      throw SqlState.DUPLICATE_PREPARED_STATEMENT.createError(
          "prepared statement \"%s\" already exists", name);
    }
    removeStatement(name);
    if (statements.size() == MAX_STATEMENTS) {
      throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
          "the session has MAX_STATEMENTS=%d prepared statements; deallocate some", MAX_STATEMENTS);
    }
    int chargedBytes = sizeBytes + STATEMENT_OVERHEAD_BYTES;
    if (memory.tryRetainBytes(chargedBytes)) {
      statements.put(name, new Entry<>(statement, chargedBytes, ++lastEntryNumber));
    } else {
      boolean isExempt =
          freesMemory && (name.isEmpty() || countUnchargedStatements() < MAX_UNCHARGED_STATEMENTS);
      statements.put(name, createEntry(statement, isExempt ? 0 : chargedBytes));
    }
  }

  private long countUnchargedStatements() {
    return statements.values().stream().filter(entry -> entry.sizeBytes() == 0).count();
  }

  ParsedStatement getStatement(String name) {
    Entry<ParsedStatement> entry = statements.get(name);
    if (entry == null) {
      throw new PostgresException(
          SqlState.INVALID_SQL_STATEMENT_NAME,
          "prepared statement \"%s\" does not exist".formatted(name));
    }
    return entry.value();
  }

  boolean hasNamedStatement(String sql) {
    return statements.entrySet().stream()
        .anyMatch(
            entry -> !entry.getKey().isEmpty() && entry.getValue().value().getSql().equals(sql));
  }

  void removeStatement(String name) {
    Entry<ParsedStatement> entry = statements.remove(name);
    if (entry != null) {
      memory.releaseBytes(entry.sizeBytes());
    }
  }

  void removeAllStatements() {
    List.copyOf(statements.keySet()).forEach(this::removeStatement);
  }

  /** Adds a portal. Only the unnamed one is replaced implicitly. */
  void addPortal(String name, Portal portal, int sizeBytes) {
    if (!name.isEmpty() && portals.containsKey(name)) {
      throw SqlState.DUPLICATE_CURSOR.createError("portal \"%s\" already exists", name);
    }
    removePortal(name);
    if (portals.size() == MAX_PORTALS) {
      throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
          "the transaction has MAX_PORTALS=%d portals; close some", MAX_PORTALS);
    }
    portals.put(name, createEntry(portal, sizeBytes));
  }

  Portal getPortal(String name) {
    Entry<Portal> entry = portals.get(name);
    if (entry == null) {
      throw SqlState.INVALID_CURSOR_NAME.createError("portal \"%s\" does not exist", name);
    }
    return entry.value();
  }

  void removePortal(String name) {
    Entry<Portal> entry = portals.remove(name);
    if (entry != null) {
      memory.releaseBytes(entry.sizeBytes());
      entry.value().close();
    }
  }

  Set<Portal> listPortals() {
    return portals.values().stream().map(Entry::value).collect(Collectors.toSet());
  }

  void removePortals(Predicate<Portal> condition) {
    List.copyOf(portals.keySet()).stream()
        .filter(name -> condition.test(getPortal(name)))
        .forEach(this::removePortal);
  }

  /** Returns an action that removes the portals added after this call. It references no portal. */
  Runnable createPortalRestorer() {
    long savedNumber = lastEntryNumber;
    return () ->
        List.copyOf(Maps.filterValues(portals, entry -> entry.number() > savedNumber).keySet())
            .forEach(this::removePortal);
  }

  private <T> Entry<T> createEntry(T value, int sizeBytes) {
    memory.retainBytes(sizeBytes);
    return new Entry<>(value, sizeBytes, ++lastEntryNumber);
  }
}
