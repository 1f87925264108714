package example.woodhaven.escrowdb;

import com.google.common.net.HostAndPort;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.concurrent.ThreadLocalRandom;

/** An address of a region, which may be that of a node, a gateway or a load balancer, and the history of the connections to it. */
final class Node {
  private static final long INITIAL_RECONNECT_DELAY_MILLIS = 50;

  final String address;
  final boolean isGateway;
  /** A random rank, which spreads the clients over the nodes. */
  final double rank = ThreadLocalRandom.current().nextDouble();
  /** The number of connections in a row that have failed, and the monitor's time at which the last one was closed. */
  int failureCount;
  long closeTimeMillis;
  /** Why the last connection was closed, or null if a later one has answered. */
  Failure failure;
  /** The name in the routes. A status that lists the address replaces that of the endpoints file. */
  String name;
  boolean wasInStatus;

  Node(String name, String address, boolean isGateway) {
    this.name = name;
    this.address = address;
    this.isGateway = isGateway;
  }

  /** Reports whether the delay before the next connection has passed. It doubles with each failure, up to maxDelayMillis. */
  boolean isDue(long timeMillis, long maxDelayMillis) {
    return failure == null || timeMillis - closeTimeMillis >= Math.min(INITIAL_RECONNECT_DELAY_MILLIS << Math.min(failureCount, 10), maxDelayMillis);
  }

  static boolean isAddress(String address) {
    try {
      return HostAndPort.fromString(address).hasPort() && new URI("//" + address).getHost() != null;
    } catch (IllegalArgumentException | URISyntaxException e) {
      return false;
    }
  }
}
