package dev.lockstep.server;

import java.util.List;

/** Sends the queries of the {@link WarmUp} through another protocol. Not thread-safe. */
public interface SyntheticClient {
  SyntheticClient NONE = (_, _) -> {};

  /** Each of {@code parameters} is an integer or a string. */
  void sendQuery(String sql, List<?> parameters);
}
