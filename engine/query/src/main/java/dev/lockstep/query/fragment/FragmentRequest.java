package dev.lockstep.query.fragment;

import dev.lockstep.executor.operator.fragment.FragmentRunner;
import java.time.Instant;
import java.util.List;

/**
 * One part of a statement. The node that runs it plans the statement itself.
 *
 * @param parameters SQL literals
 * @param planFingerprint covers the plan, its values and the row policies, which must be equal
 *     there
 */
public record FragmentRequest(
    String sql,
    List<String> parameters,
    Instant now,
    long planFingerprint,
    FragmentRunner.Task task,
    FragmentRows rows) {}
