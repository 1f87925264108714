package example.woodhaven.escrowdb;

import java.security.SecureRandom;

/** Mints time-ordered IDs, in the format for which the nodes' idempotency index skips old files. */
final class PaymentIds {
  private static final String DIGITS = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
  private static final SecureRandom RANDOM = new SecureRandom();

  private PaymentIds() {}

  /** Returns the region, a dot, 8 base-62 digits of Unix milliseconds, a hyphen and 13 random digits. */
  static String mintId(String region) {
    return region + "." + formatBase62(System.currentTimeMillis(), 8) + "-" + formatBase62(RANDOM.nextLong() >>> 1, 6)
        + formatBase62(RANDOM.nextLong() >>> 1, 7);
  }

  /** Returns the prefix of id, or the empty string if it has none. */
  static String getOwner(String id) {
    return id.substring(0, Math.max(id.indexOf('.'), 0));
  }

  private static String formatBase62(long value, int digitCount) {
    char[] digits = new char[digitCount];
    long rest = value;
    for (int index = digitCount - 1; index >= 0; index--) {
      digits[index] = DIGITS.charAt((int) (rest % DIGITS.length()));
      rest /= DIGITS.length();
    }
    return new String(digits);
  }
}
