/** The storage format: schemas, manifests, trees and packs. No network and no clock. */
@NullMarked
package dev.lockstep.format;

import org.jspecify.annotations.NullMarked;
