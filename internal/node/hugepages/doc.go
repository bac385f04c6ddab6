// Package hugepages puts a process's heap on transparent huge pages. That saves about a tenth of the CPU
// time of a process that serves thousands of connections. journal/member-cost.md has the measurements.
package hugepages
