# The alert on real machines

## Questions

One 32-core machine saturates at about a quarter of the alert, generator included. These questions therefore need more machines.

| Question | Smallest network that answers it |
| --- | --- |
| What does each role cost for a phone on real links, with packets of 1,500 bytes? That decides how the 336 cores are divided | A tenth of the alert, on about 60 server cores |
| Do 336 cores carry the whole alert within the targets, and where does the time go? | The full size |
| Does the network keep its promises if machines lose power, a site is lost, or every member reconnects at that peak? | The full size: each failure moves load to machines that are already busy |
