package dev.lockstep.commit.witness;

import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.RootPointer;
import java.util.Map;

/**
 * The result of a latest read.
 *
 * @param datasets some of the datasets at exactly {@code pointer}, by normalized name
 */
public record ConfirmedRoot(RootPointer pointer, Map<String, Dataset> datasets) {}
