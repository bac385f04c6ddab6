// Package failover has only tests. They run a whole network and its members on an in-memory network, in the virtual
// time of testing/synctest. Computation takes no time there, so a measured delay consists of timeouts and round
// trips alone, and does not depend on the load of the machine.
package failover
