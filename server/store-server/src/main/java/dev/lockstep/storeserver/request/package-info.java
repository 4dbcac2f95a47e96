/** S3 request parsing, Signature Version 4 and payload verification. */
@NullMarked
package dev.lockstep.storeserver.request;

import org.jspecify.annotations.NullMarked;
