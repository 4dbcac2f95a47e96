/** Fetches data files and divides them into segments. */
@NullMarked
package dev.lockstep.scan.file;

import org.jspecify.annotations.NullMarked;
