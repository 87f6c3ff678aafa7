# D1: Any web page could use a node without keys

**How it showed.** A form on a foreign page purged a document. After DNS rebinding a page could also read and drop.

**Cause.** Nothing looked at `Origin` or `Host`. Loopback was taken to be private, but a browser reaches it for anyone.

**Fix.** A node that lets a caller in without a key first checks both (`server/src/auth/browsers.rs`). The host must be an IP
address, `localhost`, the node's own name or one in `allowed_hosts`. An origin must be that very host and port, or in
`allowed_hosts`. A request without an origin is refused if `Sec-Fetch-Site` says that another site made it. The content type
is not looked at, so `curl -d` still works. Health checks and the console's files are exempt, as they are from keys.

**Test.** `a_node_without_keys_answers_its_console_and_its_proxy_but_no_other_page`.

**Cost.** A node without keys that is reached under another name needs the new setting. The earlier program doesn't know
it, so it has to be taken out of `node.toml` before going back.
