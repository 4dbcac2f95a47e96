package dev.lockstep.catalogserver;

/** The answer of a member's guard. An unreachable member has the caller's own {@code ensemble}. */
record MemberReport(MemberStatus status, Ensemble ensemble, boolean isLeader, String zone) {}
