package dev.lockstep.transaction.sql;

/** A parsed statement that changes a schema or rows. */
public sealed interface Statement
    permits BranchStatement, CloneStatement, DdlStatement, DmlStatement {}
