apiVersion: v2
name: lockstep
description: Lockstep's nodes and catalog, on an S3-compatible store
type: application
version: 0.1.0
# The catalog's members read their index from a label of that release.
kubeVersion: ">=1.28.0-0"
