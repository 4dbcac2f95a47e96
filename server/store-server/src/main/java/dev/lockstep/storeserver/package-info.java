/** The S3 stand-in. */
@NullMarked
package dev.lockstep.storeserver;

import org.jspecify.annotations.NullMarked;
