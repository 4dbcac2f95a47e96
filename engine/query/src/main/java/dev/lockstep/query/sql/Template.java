package dev.lockstep.query.sql;

import java.util.List;

/**
 * A validated statement, shared by all statements that differ from it only in literals. It depends
 * on no version and no user.
 *
 * @param deterministic whether equal arguments and table contents give an equal result
 */
public record Template(
    Fragment body,
    List<Scan> scans,
    int parameterCount,
    boolean deterministic,
    SessionKeywords keywords,
    SlotAnalysis slots) {}
