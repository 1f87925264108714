# A batch makes other payments late where syncs are slow

**Open. Found by** a model that did not write the code. On a dev cluster whose nodes share a disk with syncs of 11 ms, `retail` had 0.12 and 0.32 on time beside `bulk`, against 0.99 alone. On tmpfs it had 0.88.

## In the simulator

The payroll of [fair admission](../fair-admission.md) runs in `us`, with 8,000 transfers outstanding. Each cell has the others' share on time and their median in ms, from one seed.

| Sync, ms | Alone, `us` | Beside it, `us` | Beside it, `eu` | `us`, with the window fixed at 128 |
| --- | --- | --- | --- | --- |
| 0.5 to 1 | 1.000, 9.3 | 0.998, 17.1 | 1.000, 12.7 | 1.000, 16.2 |
| 4 to 8 | 1.000, 18.2 | 0.883, 24.7 | 0.971, 20.2 | 0.963, 22.7 |
| 7 to 14 | 0.774, 26.3 | 0.243, 33.4 | 0.530, 29.4 | 0.444, 30.8 |

So a batch adds about 7 ms to its own region's payments, and 2 to 3 ms to another's, whatever the disk. A fast disk leaves room for that. A payment waits for the entry in flight and then for its own, so slow syncs do not.

**What was tried.** The least window still adds 4.5 ms, and costs a quarter to two fifths of the batch's speed. So no rule for the window's size can fix this. The leader would have to leave rounds without the batch's writes while
the light clients are near their limit, and nothing yet slows a batch for another region.

**Not isolated.** The simulator's syncs do not slow down with their bytes, and its nodes share no disk. The loss on tmpfs is not reproduced there.

**Test.** `TestPayrollDelaysOnlyItselfOnSlowDisks`, an expected failure: 0.80 on time against 0.995, with syncs of 5 to 10 ms.
