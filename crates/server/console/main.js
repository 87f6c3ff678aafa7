import { setKey } from "./api.js";
import { watchCluster } from "./cluster.js";
import { byId } from "./dom.js";
import { openSearch } from "./search.js";

let leaving = new AbortController();

function showPage() {
  const page = location.hash === "#cluster" ? "cluster" : "search";
  for (const link of document.querySelectorAll("nav a")) {
    const isShown = link.hash === `#${page}`;
    link.ariaCurrent = isShown ? "page" : null;
    byId(link.hash.slice(1)).hidden = !isShown;
  }
  leaving.abort();
  leaving = new AbortController();
  if (page === "cluster") watchCluster(leaving.signal);
  else openSearch();
}

const askForKey = () => byId("key-dialog").open || byId("key-dialog").showModal();

byId("key-button").onclick = askForKey;
byId("key-dialog").onsubmit = () => {
  setKey(byId("key").value);
  // Nothing that the last key could see stays on the page.
  location.reload();
};
addEventListener("unauthorized", askForKey);
addEventListener("hashchange", showPage);
showPage();
