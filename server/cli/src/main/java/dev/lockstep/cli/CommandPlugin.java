package dev.lockstep.cli;

import java.util.concurrent.Callable;

/**
 * A subcommand in another jar, which {@link java.util.ServiceLoader} finds. An implementation has
 * picocli's annotations, and returns its exit code.
 */
public interface CommandPlugin extends Callable<Integer> {}
