package dev.lockstep.benchmark.workload.dashboards;

import dev.lockstep.benchmark.model.Cell;

/** A cell of the model, joined to the current category of its product. */
record Fact(Cell cell, long categoryId) {}
