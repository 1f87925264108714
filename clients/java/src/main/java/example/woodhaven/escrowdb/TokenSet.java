package example.woodhaven.escrowdb;

import example.woodhaven.escrowdb.v1.ErrorDetails;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The merge of consistency tokens, whose format docs/consistency.md specifies. It is thread-safe. */
final class TokenSet {
  /** The limit on the elements that name a shard. It holds every pair of 4 shards, and keeps a session read within one TCP segment. */
  private static final int MAX_SHARD_POSITIONS = 16;
  private static final int MAX_ELEMENTS = 128;
  private static final long MAX_HISTORY_ID = 1L << 50;
  private static final Pattern SEPARATOR = Pattern.compile("[~,]");
  private static final Pattern POSITION = Pattern.compile(
      "(?<origin>v2\\.c[0-9a-f]{8}\\.r(?<r>\\d{1,3})(?:\\.h(?<h>\\d{1,16}))?(?:\\.e(?<e>\\d{1,3}))?)"
          + "(?<shards>\\.n(?<n>\\d{1,5})\\.s(?<s>\\d{1,5})(?:\\.p(?:(?<p>\\d{1,5})|all))?)?(?<t>\\.t[0-9a-f]{16})(?<a>\\.a[0-9a-f]{16})?");
  private static final Comparator<Position> BY_PROGRESS = Comparator.comparing(Position::timestamp).thenComparing(Position::arrivalCount);

  private final Map<String, Position> shardPositions = new TreeMap<>();
  private final Map<String, Position> regionPositions = new TreeMap<>();
  private final List<String> vectors = new ArrayList<>();

  /** An element of format 2, as the texts of its fields. The origin is the cluster, region, history and restore count. */
  private record Position(String origin, String shards, String timestamp, String arrivalCount) {
    Position widenToRegion() {
      return new Position(origin, "", timestamp, "");
    }

    @Override
    public String toString() {
      return origin + shards + timestamp + arrivalCount;
    }
  }

  private record Elements(List<Position> positions, List<String> vectors) {}

  /** Returns one token that covers all of tokens. */
  static String mergeTokens(String... tokens) {
    TokenSet merged = new TokenSet();
    for (String token : tokens) {
      merged.addToken(token);
    }
    return merged.formatToken();
  }

  /** Adds all elements of token, or throws InvalidRequestException and adds none. */
  synchronized void addToken(String token) {
    Elements added = parseToken(token);
    added.positions().forEach(this::addPosition);
    added.vectors().forEach(this::addVector);
  }

  /** Is addToken for a token of unknown source, which must not make the set exceed what a request may have. */
  synchronized void addApplicationToken(String token) {
    if (SEPARATOR.split(mergeTokens(formatSummary(), token)).length > MAX_ELEMENTS - 2 * MAX_SHARD_POSITIONS) {
      throw newTokenException(token, "the client's token would name too many regions and restores");
    }
    addToken(token);
  }

  /** Replaces what a node has reported as lost or foreign. Elements that were added since the request stay, unless they share its origin. */
  synchronized void replaceRejected(ErrorDetails details) {
    Elements rejected = parseToken(details.getRejectedToken());
    for (Position position : rejected.positions()) {
      regionPositions.remove(position.origin());
      shardPositions.values().removeIf(own -> own.origin().equals(position.origin()));
    }
    for (String vector : rejected.vectors()) {
      vectors.replaceAll(own -> VectorTokens.subtractVector(own, vector));
      vectors.removeIf(String::isEmpty);
    }
    addToken(details.getReplacementToken());
  }

  /** Returns a token that covers the set, and names shards where it can. The newest position is first, so that a truncation keeps it. */
  synchronized String formatToken() {
    List<Position> positions = new ArrayList<>(regionPositions.values());
    positions.addAll(shardPositions.values());
    positions.sort(BY_PROGRESS.reversed());
    List<String> elements = new ArrayList<>();
    positions.forEach(position -> elements.add(position.toString()));
    elements.addAll(vectors);
    return String.join("~", elements);
  }

  /** Returns a token with one element per origin, which is all that a linearizable read needs. */
  synchronized String formatSummary() {
    TokenSet summary = new TokenSet();
    summary.vectors.addAll(vectors);
    summary.regionPositions.putAll(regionPositions);
    shardPositions.values().forEach(position -> summary.addPosition(position.widenToRegion()));
    return summary.formatToken();
  }

  private void addPosition(Position added) {
    Position regionWide = regionPositions.get(added.origin());
    if (regionWide != null && regionWide.timestamp().compareTo(added.timestamp()) >= 0) {
      return;
    }
    if (added.shards().isEmpty()) {
      regionPositions.put(added.origin(), added);
      shardPositions.values().removeIf(own -> own.origin().equals(added.origin()) && own.timestamp().compareTo(added.timestamp()) <= 0);
      return;
    }
    shardPositions.merge(added.origin() + added.shards(), added, BinaryOperator.maxBy(BY_PROGRESS));
    if (shardPositions.size() > MAX_SHARD_POSITIONS) {
      addPosition(shardPositions.values().stream().min(BY_PROGRESS).orElseThrow().widenToRegion());
    }
  }

  private void addVector(String added) {
    for (int index = 0; index < vectors.size(); index++) {
      Optional<String> merged = VectorTokens.mergeVectors(vectors.get(index), added);
      if (merged.isPresent()) {
        vectors.set(index, merged.get());
        return;
      }
    }
    vectors.add(added);
  }

  private static Elements parseToken(String token) {
    Elements parsed = new Elements(new ArrayList<>(), new ArrayList<>());
    for (String part : SEPARATOR.split(token)) {
      String element = part.strip();
      Matcher fields = POSITION.matcher(element);
      if (fields.matches() && hasValidRanges(fields)) {
        parsed.positions().add(new Position(fields.group("origin"), getGroup(fields, "shards"), fields.group("t"), getGroup(fields, "a")));
      } else if (!element.isEmpty()) {
        try {
          VectorTokens.parseVector(element);
        } catch (IllegalArgumentException e) {
          throw newTokenException(token, "an element is truncated or malformed, expected the consistency_token of a response");
        }
        parsed.vectors().add(element);
      }
      if (parsed.positions().size() + parsed.vectors().size() > MAX_ELEMENTS) {
        throw newTokenException(token, "it has more than the limit of " + MAX_ELEMENTS + " elements");
      }
    }
    return parsed;
  }

  /** A node would reject every read with an element that is out of range, and name nothing to remove. */
  private static boolean hasValidRanges(Matcher fields) {
    boolean hasValidShards = fields.group("shards") == null ? fields.group("a") == null
        : getNumber(fields, "n") <= 0xffff && Math.max(getNumber(fields, "s"), getNumber(fields, "p")) < getNumber(fields, "n");
    return hasValidShards && Math.max(getNumber(fields, "r"), getNumber(fields, "e")) <= 0xff && getNumber(fields, "h") <= MAX_HISTORY_ID;
  }

  private static long getNumber(Matcher fields, String name) {
    return fields.group(name) == null ? 0 : Long.parseLong(fields.group(name));
  }

  private static String getGroup(Matcher fields, String name) {
    return Optional.ofNullable(fields.group(name)).orElse("");
  }

  private static InvalidRequestException newTokenException(String token, String cause) {
    return new InvalidRequestException(String.format("consistency_token \"%.200s\": %s", token, cause), ErrorDetails.getDefaultInstance());
  }
}
