// What this tab proves its user with: an API key, or a token from the identity provider. It gets the token by OpenID
// Connect's code flow with PKCE. Both are kept only for as long as the tab.

const KEY = "tideline-key";
const RENEWAL = "tideline-renewal";
const GROUP = "tideline-group";
const ATTEMPT = "tideline-sign-in";
// A token is renewed once this share of its life has passed.
const RENEW_AFTER = 0.8;

// A refresh token may work only once, so all requests share one renewal.
let renewing = null;

const stored = (name) => JSON.parse(sessionStorage.getItem(name));
const base64Url = (bytes) => btoa(String.fromCharCode(...new Uint8Array(bytes))).replace(/[+/=]/g, (it) => ({ "+": "-", "/": "_", "=": "" })[it]);
const random = () => base64Url(crypto.getRandomValues(new Uint8Array(32)));
const ownAddress = () => location.origin + location.pathname;

export const chosenGroup = () => sessionStorage.getItem(GROUP) ?? "";

export const chooseGroup = (group) => sessionStorage.setItem(GROUP, group);

export function signOut() {
  for (const name of [KEY, RENEWAL, GROUP]) sessionStorage.removeItem(name);
}

export function setKey(key) {
  signOut();
  sessionStorage.setItem(KEY, key.trim());
}

export async function credentials() {
  const renewal = stored(RENEWAL);
  if (renewal?.refresh_token && Date.now() > renewal.due) {
    // If the provider is down, the token that we have may still be good. The node decides that.
    renewing ??= renew(renewal).finally(() => (renewing = null));
  }
  await renewing;
  const [key, group] = [sessionStorage.getItem(KEY), chosenGroup()];
  // A header takes bytes, one for each character.
  const groupBytes = String.fromCharCode(...new TextEncoder().encode(group));
  return { ...(key && { authorization: `Bearer ${key}` }), ...(group && { "tideline-group": groupBytes }) };
}

async function renew(renewal) {
  const { provider, refresh_token } = renewal;
  sessionStorage.setItem(RENEWAL, JSON.stringify({ ...renewal, due: Date.now() + 30_000 }));
  await redeem(provider, { grant_type: "refresh_token", refresh_token }).catch(() => {});
}

export async function beginSignIn(provider) {
  if (!crypto.subtle) throw new Error("To sign in, open the console over HTTPS.");
  const attempt = { provider, state: random(), nonce: random(), verifier: random(), hash: location.hash };
  sessionStorage.setItem(ATTEMPT, JSON.stringify(attempt));
  const code_challenge = base64Url(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(attempt.verifier)));
  const [{ client_id, scope }, { state, nonce }] = [provider, attempt];
  const fields = { response_type: "code", client_id, scope, redirect_uri: ownAddress(), state, nonce, code_challenge, code_challenge_method: "S256" };
  const url = new URL(provider.authorization_endpoint);
  for (const [name, value] of Object.entries(fields)) url.searchParams.set(name, value);
  location.assign(url);
}

// Does nothing unless the provider has just sent the browser back.
export async function finishSignIn() {
  const [answer, attempt] = [new URLSearchParams(location.search), stored(ATTEMPT)];
  if (!answer.has("state")) return;
  sessionStorage.removeItem(ATTEMPT);
  history.replaceState(null, "", location.pathname + (attempt?.hash ?? location.hash));
  if (answer.get("state") !== attempt?.state) throw new Error("That sign-in did not begin in this tab. Sign in again.");
  if (!answer.has("code")) throw new Error(`The identity provider refused: ${answer.get("error_description") ?? answer.get("error")}`);
  const grant = { grant_type: "authorization_code", code: answer.get("code"), redirect_uri: ownAddress(), code_verifier: attempt.verifier };
  signOut();
  await redeem(attempt.provider, grant, attempt.nonce);
}

// The node checks the token's signature. Only the nonce is checked here, since only this tab knows it.
async function redeem(provider, grant, nonce) {
  const body = new URLSearchParams({ ...grant, client_id: provider.client_id });
  const answer = await (await fetch(provider.token_endpoint, { method: "POST", body, signal: AbortSignal.timeout(10_000) })).json();
  if (!answer.id_token) throw new Error(`The identity provider gave no token: ${answer.error_description ?? answer.error}`);
  const claims = JSON.parse(atob(answer.id_token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/")));
  if (nonce && claims.nonce !== nonce) throw new Error("The identity provider's token is for another sign-in.");
  const due = Date.now() + RENEW_AFTER * 1000 * (claims.exp - claims.iat);
  sessionStorage.setItem(KEY, answer.id_token);
  sessionStorage.setItem(RENEWAL, JSON.stringify({ provider, due, refresh_token: answer.refresh_token ?? grant.refresh_token }));
}
