package dev.lockstep.query.fragment;

/**
 * The node of one fragment.
 *
 * @param substitute the node that takes the fragment if {@code owner} fails or is slow
 * @param sharesRefusal whether the statement is refused if those nodes refuse the fragment. The
 *     coordinator would have to fetch many rows that they have in memory.
 */
public record Assignment(
    String owner, String substitute, FragmentRows rows, boolean sharesRefusal) {}
