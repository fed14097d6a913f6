# Where the time goes at full size

## The questions

One machine of 32 cores cannot hold 24 nodes of eight cores and their load, and its nodes have no links to fill. So these need separate machines.

1. What limits 24 nodes with 40 million known devices when the publisher is killed: cores, links, disks or coordination? This needs 24 nodes and 16 load machines.
2. How many check-ins of that population do eight nodes answer, and what limits them? This reuses the same machines.
3. Where do the seconds of the burst of 15,000 uploads go when etcd's leader is killed? Three nodes and six load machines.
4. Where do the milliseconds of an upload go at 400 cycles/s on two of three nodes of four cores, without and with packet loss? Three nodes and a load machine.
