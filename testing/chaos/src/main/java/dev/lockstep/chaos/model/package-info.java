/** The workload's operations and their serial semantics. It shares no code with the engine. */
@NullMarked
package dev.lockstep.chaos.model;

import org.jspecify.annotations.NullMarked;
