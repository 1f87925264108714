# What stops a one-core machine

## Problem

With a fleet of clients, [three quarters of the late payments](where-the-time-goes.md) waited for a machine that did not read its socket, even on machines whose hosts took under 5% of the core.
The node's own timers cannot tell why: the host, the tunnel that shares the core, the kernel's scheduler, or the process itself.

Only separate one-core machines have these stalls. The smallest cluster that shows them is the busiest region alone, with 12 replica nodes and 17 gateways.
