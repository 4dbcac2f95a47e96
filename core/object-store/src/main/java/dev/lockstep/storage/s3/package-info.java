/** The object store on the AWS SDK, with retries, hedging and endpoint failover. */
@NullMarked
package dev.lockstep.storage.s3;

import org.jspecify.annotations.NullMarked;
