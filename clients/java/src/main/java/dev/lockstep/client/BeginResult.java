package dev.lockstep.client;

/** An open transaction, or the outcome that its key already has. */
public sealed interface BeginResult permits Transaction, Committed, Refused {}
