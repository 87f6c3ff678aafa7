# Requests that mean what was written

A new request is refused where `null` would lift a guard, or a word looks like another tool's connector.
Free-form names travel in the query, which proxies leave alone, and no client follows a redirect.
Receipts and keys keep the meaning that they had.

## Null and empty

JavaScript writes an invalid date and NaN as `null`. As a bound that passed every document, as `if_unchanged_since` it dropped the condition, and as
`expires_at` it made a key that never ends.

- Refusing every `null` was the first plan. But 0.8.0 writes all four bounds in receipts, in lists of keys and from its command line, and a patch's digest covers
  them. So a null bound is accepted if all four are written and one has a value. Its command line sends a patch's `scope` and `snapshot` as `null` too, so those stay.
- Empty lists stay. `{"and": []}` is how the console and others patch a whole scope, and each empty list means what logic says.
- Repeated keys were refused already, and now have a test for each kind of object.

## Connectors

In dtSearch adjacent words are a phrase, so an unknown connector became words. A list of names had missed `wi/5`. The rule is now about shape: letters, a slash
and a digit between two words. Alone, `ABC/123` is still a control number. Lower-case `near` and `within` stay words, as they are in dtSearch.

## Names

nginx with a path in `proxy_pass` decodes the path, merges slashes and resolves dots. The node can't tell, so the client must avoid it.

| option | outcome |
|---|---|
| Encode twice, or in base64 | The node could not tell it from a name that looks so. |
| A second handler for each route | Permissions, the guard for late requests and the audit log each know routes by their patterns, and would all need both. |
| Move the name from the query into the path before routing | Chosen. It is one function, and all that follows sees one form. |

Plain names stay in the path, so that they work with nodes of 0.8.0 during an upgrade. Collections and keys can't have unsafe names, but a client could be given one:
a drop of `x/../c` dropped `c`. The clients refuse those before sending.
