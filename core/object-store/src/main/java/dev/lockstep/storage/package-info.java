/** The object-store interface and its S3 implementation. */
@NullMarked
package dev.lockstep.storage;

import org.jspecify.annotations.NullMarked;
