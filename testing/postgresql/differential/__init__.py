"""Compares the PostgreSQL port of a Lockstep cluster with a PostgreSQL server."""
