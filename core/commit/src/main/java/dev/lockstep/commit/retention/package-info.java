/** Which versions stay readable: the retention record, pins, tags and version selectors. */
@NullMarked
package dev.lockstep.commit.retention;

import org.jspecify.annotations.NullMarked;
