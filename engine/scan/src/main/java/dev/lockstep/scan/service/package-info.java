/** The scanner of a node, which follows the commits to queried tables. */
@NullMarked
package dev.lockstep.scan.service;

import org.jspecify.annotations.NullMarked;
