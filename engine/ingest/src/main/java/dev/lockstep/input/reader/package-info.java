/** What the readers of all formats share: files, named rows, conversion and fingerprints. */
@NullMarked
package dev.lockstep.input.reader;

import org.jspecify.annotations.NullMarked;
