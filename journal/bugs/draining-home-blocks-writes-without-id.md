# With a draining home and no failover region, writes without an ID timed out

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** In all three clients, each deposit waited for its timeout, while the home region confirmed those that had an ID.
- **Cause.** A client minted an ID only in an available region, which a draining one is not, even if there is no other.
- **Fix.** Once each region has had a failover timeout to become available, the client uses the first that is draining, and keeps checking the others. So it also returns to a draining home when its failover region fails.
- **Tests.** `TestDrainingRegionIsUsedWhileNoOtherIsAvailable`, and `TestDrainingHomeRegion` for all three clients.
- **Cost.** A new hold in that state gets the draining region's prefix, and times out as it did before.
