"""Runs real drivers and BI tools, with their default settings, against a cluster."""
