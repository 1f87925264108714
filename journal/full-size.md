# 600,000 payments/s, and 400 million accounts

## Questions

Only separate one-core machines have the costs of packets and of busy hosts, and only many of them have the memory.

1. Do 300 machines clear 600,000 payments/s from 50 SDK clients per region on time, and what breaks first above that? That needs the 300 machines, but only a few million accounts.
2. Do 750 machines hold 400,000,000 accounts at 300,000/s, through a step to 600,000/s, lost machines and a partition? How long after a heal at an agreed time do the regions agree?
3. What are the fleet's figures on the final code, as medians of three runs, and those of the targets that no run has covered? That needs the 120 and 160 machines of the targets.
