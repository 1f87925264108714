package example.woodhaven.escrowdb;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Base64;
import java.util.Optional;
import java.util.zip.CRC32;

/**
 * Merges token elements of format 1, which a cluster returns below version 6. One is the base64 of a version byte, a 16-bit mask of the
 * nonzero components, those components and a CRC-32, all little-endian.
 */
final class VectorTokens {
  private static final int COMPONENT_COUNT = 16;
  private static final int HEADER_SIZE = 3;
  private static final byte VERSION = 1;
  /** A lower component is a history ID or a loss mark. */
  private static final long MIN_TIMESTAMP = 1L << 50;
  /** Timestamps that differ by this much are from the two sides of a restore. */
  private static final long MIN_RESTORE_DISTANCE = 1L << 55;

  private VectorTokens() {}

  /** Returns the components of element, or throws IllegalArgumentException. */
  static long[] parseVector(String element) {
    ByteBuffer data = ByteBuffer.wrap(Base64.getUrlDecoder().decode(element)).order(ByteOrder.LITTLE_ENDIAN);
    int mask = data.limit() < HEADER_SIZE ? 0 : Short.toUnsignedInt(data.getShort(1));
    int size = HEADER_SIZE + Integer.bitCount(mask) * Long.BYTES;
    if (data.limit() != size + Integer.BYTES || data.get(0) != VERSION || data.getInt(size) != computeChecksum(data, size)) {
      throw new IllegalArgumentException("wrong size, version or checksum");
    }
    long[] components = new long[COMPONENT_COUNT];
    for (data.position(HEADER_SIZE); mask != 0; mask &= mask - 1) {
      components[Integer.numberOfTrailingZeros(mask)] = data.getLong();
    }
    return components;
  }

  /** Returns the maximum of each component, or nothing if that could hide a write that a restore has lost. */
  static Optional<String> mergeVectors(String first, String second) {
    long[] merged = parseVector(first);
    long[] added = parseVector(second);
    for (int index = 0; index < COMPONENT_COUNT; index++) {
      long lower = Math.min(merged[index], added[index]);
      long higher = Math.max(merged[index], added[index]);
      if (lower != higher && (lower < 0 || higher < MIN_TIMESTAMP || lower != 0 && higher - lower >= MIN_RESTORE_DISTANCE)) {
        return Optional.empty();
      }
      merged[index] = higher;
    }
    return Optional.of(formatVector(merged));
  }

  /** Returns element without the timestamps that rejected covers, or the empty string if none is left. */
  static String subtractVector(String element, String rejected) {
    if (mergeVectors(element, rejected).isEmpty()) {
      return element;
    }
    long[] components = parseVector(element);
    long[] limits = parseVector(rejected);
    Arrays.setAll(components, index -> components[index] >= MIN_TIMESTAMP && components[index] <= limits[index] ? 0 : components[index]);
    return Arrays.stream(components).anyMatch(component -> component >= MIN_TIMESTAMP) ? formatVector(components) : "";
  }

  private static String formatVector(long[] components) {
    ByteBuffer data = ByteBuffer.allocate(HEADER_SIZE + COMPONENT_COUNT * Long.BYTES + Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    data.put(VERSION).putShort((short) 0);
    for (int index = 0; index < COMPONENT_COUNT; index++) {
      if (components[index] != 0) {
        data.putLong(components[index]).putShort(1, (short) (data.getShort(1) | 1 << index));
      }
    }
    data.putInt(computeChecksum(data, data.position()));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(Arrays.copyOf(data.array(), data.position()));
  }

  private static int computeChecksum(ByteBuffer data, int size) {
    CRC32 checksum = new CRC32();
    checksum.update(data.array(), 0, size);
    return (int) checksum.getValue();
  }
}
