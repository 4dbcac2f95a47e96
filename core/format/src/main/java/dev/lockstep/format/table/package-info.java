/** Table manifests and the file entries that they index. */
@NullMarked
package dev.lockstep.format.table;

import org.jspecify.annotations.NullMarked;
