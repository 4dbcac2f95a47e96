# The start of a one-core node

## Problem

A node that restarted under load was ready after 34 s, nearly all of it CPU time. The aim is 12 s.
