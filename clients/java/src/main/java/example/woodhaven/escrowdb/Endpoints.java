package example.woodhaven.escrowdb;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import com.google.gson.Gson;
import com.google.gson.JsonParseException;
import com.google.gson.annotations.SerializedName;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/** The content of an endpoints file: the addresses of a cluster's nodes, and the credentials to call them. It is immutable. */
public final class Endpoints {
  private static final Pattern SERIAL_NUMBER = Pattern.compile("[0-9a-f]{40}");
  private static final Pattern HEADER_VALUE = Pattern.compile("[!-~]+");

  private String token;
  private Map<String, RegionEntry> regions;
  @SerializedName("ca_certificate")
  private String caCertificate;
  @SerializedName("revoked_certificates")
  private List<String> revokedCertificates;

  private static final class RegionEntry {
    private List<NodeEntry> nodes;
  }

  private static final class NodeEntry {
    private String name;
    private String http;
    private String grpc;
    private boolean gateway;

    boolean hasHttps() {
      return http != null && http.startsWith("https://");
    }
  }

  private Endpoints() {}

  /** Reads and validates the endpoints file at path. */
  public static Endpoints load(Path path) throws IOException {
    try {
      return parse(new String(Files.readAllBytes(path), StandardCharsets.UTF_8));
    } catch (IllegalArgumentException e) {
      throw new IOException("endpoints file " + path + ": " + e.getMessage(), e);
    }
  }

  /** Parses the content of an endpoints file, or throws IllegalArgumentException. */
  public static Endpoints parse(String json) {
    Endpoints endpoints;
    try {
      endpoints = new Gson().fromJson(json, Endpoints.class);
    } catch (JsonParseException e) {
      throw new IllegalArgumentException("expected a JSON object in UTF-8: " + e.getMessage(), e);
    }
    if (endpoints == null || endpoints.regions == null || endpoints.regions.isEmpty()) {
      throw new IllegalArgumentException("regions is empty, expected at least one region");
    }
    if (endpoints.token == null || !HEADER_VALUE.matcher(endpoints.token).matches()) {
      throw new IllegalArgumentException("token is empty or has white space or a character outside ASCII, expected an API token");
    }
    endpoints.regions.forEach(Endpoints::validateRegion);
    for (String serialNumber : endpoints.getRevokedCertificates()) {
      if (serialNumber == null || !SERIAL_NUMBER.matcher(serialNumber).matches()) {
        throw new IllegalArgumentException("revoked_certificates has \"" + serialNumber + "\", expected 40 lower-case hexadecimal digits");
      }
    }
    return endpoints;
  }

  /** Returns the names of the regions in lexical order. */
  public List<String> listRegions() {
    return regions.keySet().stream().sorted().toList();
  }

  String getToken() {
    return token;
  }

  String getCaCertificate() {
    return Objects.requireNonNullElse(caCertificate, "");
  }

  List<String> getRevokedCertificates() {
    return Objects.requireNonNullElse(revokedCertificates, List.of());
  }

  List<Node> createNodes(String region) {
    return regions.get(region).nodes.stream().map(node -> new Node(Objects.requireNonNullElse(node.name, ""), node.grpc, node.gateway)).toList();
  }

  /** Is true unless address is a loopback address and its node's HTTP URL is not https. An unlisted address follows the listed ones. */
  boolean usesTls(String address) {
    List<NodeEntry> nodes = regions.values().stream().flatMap(region -> region.nodes.stream()).toList();
    String host = HostAndPort.fromString(address).getHost();
    boolean isLoopback = "localhost".equals(host) || InetAddresses.isInetAddress(host) && InetAddresses.forString(host).isLoopbackAddress();
    return !isLoopback || nodes.stream().filter(node -> node.grpc.equals(address)).findFirst().map(NodeEntry::hasHttps)
        .orElseGet(() -> nodes.stream().anyMatch(NodeEntry::hasHttps));
  }

  private static void validateRegion(String name, RegionEntry region) {
    if (region == null || region.nodes == null || region.nodes.isEmpty()) {
      throw new IllegalArgumentException("regions." + name + ".nodes is empty, expected at least one node");
    }
    for (int index = 0; index < region.nodes.size(); index++) {
      String address = region.nodes.get(index) == null ? null : region.nodes.get(index).grpc;
      if (address == null || !Node.isAddress(address)) {
        throw new IllegalArgumentException("regions." + name + ".nodes[" + index + "].grpc is \"" + address + "\", expected host:port");
      }
    }
  }
}
