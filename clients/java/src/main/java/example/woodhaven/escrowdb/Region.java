package example.woodhaven.escrowdb;

import com.google.protobuf.Message;
import example.woodhaven.escrowdb.v1.NodeAddress;
import example.woodhaven.escrowdb.v1.NodeStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Chooses the nodes of one region. It keeps links to the gateways of its routes, and at least two healthy ones. With a single address,
 * as of a load balancer, both go to that. Only the client's event loop uses it.
 */
final class Region {
  private static final int HEALTHY_LINK_COUNT = 2;
  /** It does not count the links of the routes. */
  private static final int MAX_LINK_COUNT = 8;
  private static final int MAX_SINGLE_ADDRESS_LINK_COUNT = 4;
  /** How long a link may be unhealthy before another is opened beside it: with a healthy one left, and without. A handshake costs a node 30 requests. */
  private static final long REPLACEMENT_DELAY_MILLIS = 1000;
  private static final long URGENT_REPLACEMENT_DELAY_MILLIS = 250;
  private static final long UNHEALTHY_TIMEOUT_MILLIS = 3000;
  /** A new link also has to look up its name, for which a resolver waits 5 s per name server. */
  private static final long CONNECT_TIMEOUT_MILLIS = 33_000;
  private static final long MAX_RECONNECT_DELAY_MILLIS = 20_000;
  private static final long IDLE_TIMEOUT_MILLIS = 10_000;

  final String name;
  private final Dispatcher dispatcher;
  private final Map<String, Node> nodes = new LinkedHashMap<>();
  /** The first healthy one gets the calls that have no route. */
  private final List<Link> links = new ArrayList<>();
  private long configurationVersion;
  private long neededTimeMillis = -IDLE_TIMEOUT_MILLIS;
  private final Routes routes = new Routes();

  Region(Dispatcher dispatcher, String name, List<Node> listedNodes) {
    this.dispatcher = dispatcher;
    this.name = name;
    listedNodes.forEach(node -> nodes.put(node.address, node));
  }

  /** Keeps the region's links open for another IDLE_TIMEOUT_MILLIS. */
  void markNeeded() {
    neededTimeMillis = dispatcher.timeMillis;
  }

  /** Reports whether the region takes writes. */
  boolean isAvailable() {
    return hasState("");
  }

  /** Reports whether the region is being retired, and still takes payments. */
  boolean isDraining() {
    return hasState("draining");
  }

  /** Returns "closed", the region's entry in region_states, or the empty string for an open region. */
  String getState(NodeStatus status) {
    return status.getClosed() ? "closed" : status.getRegionStatesOrDefault(name, "");
  }

  private boolean hasState(String state) {
    for (Link link : links) {
      if (link.isHealthy() && link.status != null && getState(link.status).equals(state)) {
        return true;
      }
    }
    return false;
  }

  boolean hasResponsiveLink() {
    return links.stream().anyMatch(Link::isResponsive);
  }

  /** Returns the link for an attempt of request that follows one on previous, or null if no node answers. */
  Link selectLink(Message request, Link previous) {
    markNeeded();
    String routedName = routes.getGatewayName(request);
    Link best = null;
    int bestScore = -1;
    for (Link link : links) {
      int score = (link.isHealthy() ? 4 : 0) + (link == previous ? 0 : 2) + (link.node.name.equals(routedName) ? 1 : 0);
      if (link.isResponsive() && score > bestScore) {
        best = link;
        bestScore = score;
      }
    }
    if (best != null && best.node.isGateway) {
      routes.refreshIfDue(best);
    }
    return best;
  }

  /** Returns a node's rejection of the bearer token, if every node has failed. */
  Optional<Failure> findRejection() {
    boolean haveAllFailed = nodes.values().stream().allMatch(node -> node.failure != null);
    return nodes.values().stream().map(node -> node.failure).filter(failure -> haveAllFailed && failure.isUnauthorized()).findFirst();
  }

  /** Returns why the region takes no call, for the message of a timeout. */
  String explainDelay() {
    if (hasResponsiveLink()) {
      return "";
    }
    return ", no node of region " + name + " answers"
        + nodes.values().stream().filter(node -> node.failure != null).findFirst().map(node -> ": " + node.failure).orElse("");
  }

  /** Follows the cluster version, nodes and revocations in status. A list without any known address is ignored, since the client then uses a proxy. */
  void adoptStatus(NodeStatus status) {
    // An idle link gets no message that would tell it of the change.
    links.stream().filter(link -> link.status != null && !getState(link.status).equals(getState(status))).forEach(Link::markStatusStale);
    dispatcher.hasVersion6 |= status.getVersion().getClusterVersion() >= 6;
    dispatcher.hasSecondRegion |= status.getRegionsCount() > 1;
    dispatcher.channels.addRevocations(status.getRevokedCertificatesList());
    if (status.getConfigurationVersion() < configurationVersion
        || status.getNodesList().stream().noneMatch(entry -> nodes.containsKey(entry.getGrpcAddress()))) {
      return;
    }
    configurationVersion = status.getConfigurationVersion();
    List<String> addresses = status.getNodesList().stream().map(NodeAddress::getGrpcAddress).toList();
    nodes.values().removeIf(node -> node.wasInStatus && node.failure != null && !addresses.contains(node.address));
    for (NodeAddress entry : status.getNodesList()) {
      if (Node.isAddress(entry.getGrpcAddress())) {
        Node node = nodes.computeIfAbsent(entry.getGrpcAddress(), address -> new Node(entry.getName(), address, entry.getGateway()));
        node.name = entry.getName();
        node.wasInStatus = true;
      }
    }
  }

  void removeLink(Link link, Failure failure) {
    links.remove(link);
    if (failure != Failure.UNNEEDED) {
      link.node.failureCount = link.hasAnswered() ? 1 : link.node.failureCount + 1;
      link.node.failure = failure;
      link.node.closeTimeMillis = dispatcher.timeMillis;
    }
  }

  void closeLinks() {
    List.copyOf(links).forEach(link -> link.closeLink(Failure.UNNEEDED));
  }

  /** Runs once per tick of the monitor. */
  void maintainLinks() {
    if (dispatcher.timeMillis - neededTimeMillis >= IDLE_TIMEOUT_MILLIS && links.stream().allMatch(Link::isIdle)) {
      closeLinks();
      return;
    }
    List<Link> healthy = new ArrayList<>();
    for (Link link : List.copyOf(links)) {
      link.checkProgress();
      if (link.isHealthy()) {
        healthy.add(link);
      }
    }
    // A link which has recovered does not take over. The gateways of the routes precede the others, and those the other nodes.
    healthy.sort(Comparator.comparing((Link link) -> !routes.includes(link.node)).thenComparing(link -> !link.node.isGateway));
    links.removeAll(healthy);
    links.addAll(0, healthy);
    closeSurplusLinks(healthy.size());
    openMissingLinks(healthy.size());
    if (healthy.size() == HEALTHY_LINK_COUNT && links.size() == HEALTHY_LINK_COUNT && !links.get(1).node.isGateway) {
      openBestLink(false, true);
    }
    for (Node node : nodes.values()) {
      if (routes.includes(node) && node.isDue(dispatcher.timeMillis, REPLACEMENT_DELAY_MILLIS) && countLinks(node) == 0) {
        openLink(node);
      }
    }
  }

  private void closeSurplusLinks(int healthyCount) {
    for (Link link : List.copyOf(links.subList(Math.min(healthyCount, HEALTHY_LINK_COUNT), links.size()))) {
      boolean isSlotNeeded = countUnroutedLinks() >= MAX_LINK_COUNT || countLinks(link.node) >= MAX_SINGLE_ADDRESS_LINK_COUNT;
      long timeoutMillis = link.hasAnswered() || isSlotNeeded || healthyCount >= HEALTHY_LINK_COUNT ? UNHEALTHY_TIMEOUT_MILLIS : CONNECT_TIMEOUT_MILLIS;
      if (link.isHealthy() && link.isIdle() && (!routes.includes(link.node) || countLinks(link.node) > 1)) {
        link.closeLink(Failure.UNNEEDED);
      } else if (link.getUnhealthyMillis() >= timeoutMillis && (!link.isResponsive() || isSlotNeeded || healthyCount >= HEALTHY_LINK_COUNT)) {
        link.closeLink(Failure.fromMessage(link.node.address, (link.isResponsive() ? "not serving" : "no answer") + " for " + timeoutMillis + " ms"));
      }
    }
  }

  private void openMissingLinks(int healthyCount) {
    long delayMillis = healthyCount > 0 ? REPLACEMENT_DELAY_MILLIS : URGENT_REPLACEMENT_DELAY_MILLIS;
    int expectedCount = 0;
    for (Link link : links) {
      expectedCount += link.getUnhealthyMillis() < delayMillis ? 1 : 0;
    }
    while (expectedCount < HEALTHY_LINK_COUNT && countUnroutedLinks() < MAX_LINK_COUNT && openBestLink(healthyCount == 0, false)) {
      expectedCount++;
    }
  }

  /** Opens a link to the first node of the ranking whose reconnect delay has passed, and reports whether there was one. */
  private boolean openBestLink(boolean isUrgent, boolean needsGateway) {
    long maxDelayMillis = isUrgent ? URGENT_REPLACEMENT_DELAY_MILLIS : MAX_RECONNECT_DELAY_MILLIS;
    // Without a healthy link, an address also gets a second one, since its first may have lost its packets for good, or a balancer's node.
    int maxLinksPerNode = nodes.size() == 1 ? MAX_SINGLE_ADDRESS_LINK_COUNT : isUrgent ? 2 : 1;
    Optional<Node> best = nodes.values().stream()
        .filter(node -> node.isDue(dispatcher.timeMillis, maxDelayMillis) && (node.isGateway || !needsGateway) && countLinks(node) < maxLinksPerNode)
        .min(Comparator.comparingLong(this::countLinks).thenComparingLong(node -> node.failure == null ? -1 : node.closeTimeMillis)
            .thenComparing(node -> !node.isGateway).thenComparingDouble(node -> node.rank));
    best.ifPresent(this::openLink);
    return best.isPresent();
  }

  private void openLink(Node node) {
    Link link = new Link(dispatcher, this, node);
    links.add(link);
    link.openStream();
  }

  private long countUnroutedLinks() {
    return links.stream().filter(link -> !routes.includes(link.node)).count();
  }

  private long countLinks(Node node) {
    return links.stream().filter(link -> link.node == node).count();
  }
}
