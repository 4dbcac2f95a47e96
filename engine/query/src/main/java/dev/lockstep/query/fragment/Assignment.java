package dev.lockstep.query.fragment;

/**
 * The node of one fragment.
 *
 * @param substitute the node that takes the fragment if {@code owner} fails or is slow
 */
public record Assignment(String owner, String substitute, FragmentRows rows) {}
