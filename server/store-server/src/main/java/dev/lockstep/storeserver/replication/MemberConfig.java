package dev.lockstep.storeserver.replication;

import java.net.URI;
import java.util.List;

/**
 * What a process knows of the store before it has a placement.
 *
 * @param memberUrls contains {@code ownUrl}
 * @param zone empty if there is none
 */
public record MemberConfig(URI ownUrl, List<URI> memberUrls, String zone) {}
