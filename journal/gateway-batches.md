# The batches between gateways and leaders

## Question for real machines

On one machine a packet is cheap, so only separate one-core machines can show which interval is best, and whether aligning the gateways' batches
with the leader's rounds gains anything. The smallest cluster that answers it is the busiest region alone: 12 replica nodes, 17 gateways and one generator.
Five regions then show whether the fleet holds the peak.
