# The alert at its limits

[The questions](alert-critical-path.md#questions) and the changes of the critical path have their own entry.
