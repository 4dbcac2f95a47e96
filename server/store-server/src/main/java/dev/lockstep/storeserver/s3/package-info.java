/** The S3 REST operations. */
@NullMarked
package dev.lockstep.storeserver.s3;

import org.jspecify.annotations.NullMarked;
