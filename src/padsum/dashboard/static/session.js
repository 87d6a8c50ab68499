// The dashboard token, and the requests that carry it.

// Longer or non-ASCII text does not fit an HTTP header.
const TOKEN_PATTERN = /^[ -~]{16,1000}$/;
const REQUEST_TIMEOUT_MS = 10000;

export class TokenError extends Error {}

export const getToken = () => sessionStorage.getItem("token");
export const setToken = (token) => sessionStorage.setItem("token", token.trim());
export const clearToken = () => sessionStorage.removeItem("token");

/** Store the token in the address, if there is one, and remove it from there. */
export function adoptFragmentToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (!token) return;
  setToken(token);
  history.replaceState(null, "", location.pathname);
}

export async function fetchJson(path, signal) {
  if (!TOKEN_PATTERN.test(getToken())) throw new TokenError("A dashboard token has 16 to 1,000 ASCII characters.");
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${getToken()}` },
    signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]),
  });
  if (response.status === 401) throw new TokenError("The dashboard token is wrong or revoked.");
  if (!response.ok) throw new Error(`HTTP status ${response.status}`);
  return response.json();
}
