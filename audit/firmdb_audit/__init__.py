"""A black-box audit of a cluster of real processes under faults. See docs/promises.md."""
