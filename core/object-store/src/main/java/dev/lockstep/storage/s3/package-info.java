/**
 * The object store on the AWS SDK, with retries, hedging and endpoint failover.
 *
 * <p>Network errors, a 200 without its result, 5xx, 408, 409, 429, an expired token and clock skew
 * are retried with jittered exponential backoff. After a 412 the object is read, and equal bytes
 * mean success, because a retry or hedge wrote them. Only an ETag in the response proves that a
 * multipart upload completed; a 409 there starts a new upload.
 *
 * <p>A slow small request is hedged after the recent p90 latency, for at most 15% of requests, and
 * again for at most 5%. A small metadata object is sent twice at once. Small PUTs reuse the URL,
 * region and headers of one that the SDK sent, which saves CPU time. The rate of deletes halves
 * when the store throttles any request.
 *
 * <p>Each request goes to the endpoint with the fewest in flight. An endpoint is used only after it
 * has shown a new object that another one stored.
 */
@NullMarked
package dev.lockstep.storage.s3;

import org.jspecify.annotations.NullMarked;
