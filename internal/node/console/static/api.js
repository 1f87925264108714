// @ts-check

// Session storage belongs to one tab and one origin. Unlike a cookie, it is not shared with other ports of the host.
const tokenKey = 'escrowdb-token';
const requestTimeoutMs = 8000;

/** An answer other than a result or a refusal. */
export class ApiError extends Error {
  /**
   * @param {number} status the HTTP status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** @type {(error: unknown, status: number) => boolean} */
export const hasStatus = (error, status) => error instanceof ApiError && error.status === status;

/** @type {() => boolean} */
export const hasToken = () => sessionStorage.getItem(tokenKey) !== null;

/** @type {(token: string | null) => void} */
export function setToken(token) {
  if (token === null) sessionStorage.removeItem(tokenKey);
  else sessionStorage.setItem(tokenKey, token);
}

/**
 * A browser removes an empty segment, "." and ".." from a path, so the server could not name such an ID in its error.
 * @type {(field: string, id: string) => string}
 */
function encodeId(field, id) {
  if (/^\.*$/.test(id)) throw new ApiError(400, `invalid ${field} "${id}": expected <region>.<name>`);
  return encodeURIComponent(id);
}

/** @type {(apiPrefix: string, accountId: string) => string} */
export const getAccountPath = (apiPrefix, accountId) => `${apiPrefix}/v1/accounts/${encodeId('account', accountId)}`;

/** @type {(apiPrefix: string, accountId: string, paymentId: string) => string} */
export const getPaymentPath = (apiPrefix, accountId, paymentId) => `${getAccountPath(apiPrefix, accountId)}/payments/${encodeId('payment', paymentId)}`;

/**
 * Sends a GET, or a POST if there is a body.
 * @param {string} path
 * @param {object} [body]
 * @returns {Promise<any>} the decoded answer
 */
export async function callApi(path, body) {
  const token = sessionStorage.getItem(tokenKey) ?? '';
  if (!/^[!-~]+$/.test(token)) throw new ApiError(401, 'This is not a token: expected ASCII letters, digits and punctuation, without spaces.');
  const response = await fetch(path, {
    method: body ? 'POST' : 'GET',
    body: body && JSON.stringify(body),
    headers: {Authorization: `Bearer ${token}`},
    redirect: 'error',
    cache: 'no-store',
    signal: AbortSignal.timeout(requestTimeoutMs),
  });
  const text = await response.text();
  const answer = response.headers.get('Content-Type') === 'application/json' ? JSON.parse(text) : {message: text.trim()};
  if (response.ok || response.status === 402) return answer;
  throw new ApiError(response.status, answer.message || `HTTP ${response.status}`);
}

/**
 * Reports whether a write that failed with error may have been executed.
 * @type {(error: unknown) => boolean}
 */
export const isOutcomeUnknown = (error) => !(error instanceof ApiError) || error.status === 408 || error.status >= 429;

/** @type {(error: unknown) => string} */
export const describeError = (error) => (error instanceof Error ? error.message : String(error));
