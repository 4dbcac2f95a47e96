package dev.lockstep.query.sql.template;

import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.sql.name.Scan;
import java.util.List;
import java.util.Set;

/**
 * A validated statement, shared by all statements that differ from it only in literals. It depends
 * on no version and no user.
 *
 * @param rewrites those that {@link Rewrite#mayApplyTo} it, in their order
 */
public record Template(
    Fragment body,
    List<Scan> scans,
    int parameterCount,
    Set<Trait> traits,
    List<Rewrite> rewrites,
    SessionKeywords keywords,
    SlotAnalysis slots) {

  Template withScans(List<Scan> newScans) {
    return new Template(body, newScans, parameterCount, traits, rewrites, keywords, slots);
  }
}
