// The dialog in which the user signs in or gives an API key, and the button that opens it.

import { call } from "./api.js";
import { byId, element, showError } from "./dom.js";
import { beginSignIn, chooseGroup, chosenGroup, credentials, finishSignIn, setKey, signOut } from "./sign-in.js";

const dialog = byId("key-dialog");
const open = () => dialog.open || dialog.showModal();

function showFailure(error) {
  showError(dialog.querySelector(".error"), error);
  open();
}

// Reloading removes whatever only the previous user was allowed to see.
const thenReload = (change) => () => {
  change();
  location.reload();
};

// No other request may be sent before this has ended, because it may bring the token.
export async function openAccount() {
  await finishSignIn().catch(showFailure);
  offerSignIn().catch(showFailure);
}

async function offerSignIn() {
  const { provider } = await call("v1/sign-in").catch(() => ({}));
  if (!provider) return;
  const { authorization } = await credentials();
  byId("sign-in").onclick = () => beginSignIn(provider).catch(showFailure);
  byId("sign-out").hidden = !authorization;
  byId("account").hidden = false;
  byId("key-button").textContent = "Sign in";
  if (authorization) showIdentity(await call("v1/whoami"));
}

function showIdentity({ name, user, grants = [] }) {
  byId("key-button").textContent = user ?? name;
  byId("group").replaceChildren(new Option("whichever of my groups fits", ""), ...grants.map((it) => new Option(it.name, it.name)));
  byId("group").value = chosenGroup();
  byId("group").parentElement.hidden = grants.length < 2 && !chosenGroup();
  offerScopes(grants);
}

// A person was given no key with instructions, and so may not know which matters are theirs.
function offerScopes(grants) {
  const scopes = [...new Set(grants.flatMap((grant) => grant.scopes ?? []))];
  byId("scope").after(element("datalist", { id: "own-scopes" }, ...scopes.map((scope) => new Option(scope))));
  byId("scope").setAttribute("list", "own-scopes");
  const [page, query] = (location.hash || "#search").split("?");
  const fields = new URLSearchParams(query);
  if (page !== "#search" || fields.has("scope") || scopes.length === 0 || grants.some((grant) => !grant.scopes)) return;
  fields.set("scope", scopes[0]);
  location.replace(`#search?${fields}`);
}

byId("key-button").onclick = open;
byId("sign-out").onclick = thenReload(signOut);
byId("group").onchange = thenReload(() => chooseGroup(byId("group").value));
dialog.onsubmit = thenReload(() => setKey(byId("key").value));
addEventListener("unauthorized", open);
