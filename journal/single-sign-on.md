# Single sign-on

Nodes accept OpenID Connect tokens beside API keys, and the log says what each of the provider's groups may do. Each request runs under exactly one of a
person's grants, so two grants can't combine into more than either gives. A node checks a token's signature once, and then remembers its hash.

## The problem

Tried as a review firm would use it, first-level review could not be set up. Six thousand people needed six thousand keys, which never expired, and changing
someone's matters meant a new key under a new name. The only other way was a shared key with `Tideline-User`, for which nothing vouches.
Whoever could tag could also delete evidence, and a reviewer who was barred from privileged documents could not mark one.

## Several groups

| option | why not |
|---|---|
| The highest role, with the union of collections, scopes and filters | A writer in one matter and reader in another would write in both. |
| For each role, the union of the grants that have it | A writer in two matters could move a document between them, and `related` could join across two filters. Neither grant allows that. Every safety argument about keys would need to be made again. |
| The caller always names a group | Safe, but the usual person has one group for each matter, and would name the matter twice in every request. |
| Try the grants in turn until one isn't refused | A write would store its parts once for each try. A partner may be in hundreds of groups. |
| **The node chooses one grant** | |

Because a request then runs as a key with that grant would, no choice can leak by its result. Two things still needed care.

- **A search could be silently short.** With the filters `matter = m1` and `matter = m2` in two groups, either choice lacks documents that the person can read. My first
  design took the first grant. Now such a search is refused until it names a group.
- **The choice could leak.** A patch by id needs the grant that shows its documents. I first chose one that shows all that exist. A patch of a visible and a hidden document
  would then fall back to another grant than one of a visible and an absent document, and the errors would name different ids. Now the grant that shows the most wins, and a hidden document counts like an absent one.

A second reading found five things that the choice had missed.

- **A retry could run under another grant.** Idempotency keys were qualified by the grant's filter. Once a mark has hidden its document, no grant shows it, so the retry fell back to the first grant and got `not_found`
  for a write that had succeeded. A changed grant made the key a new one too. A person's keys are now qualified by their name.
- **A second group could take a right away.** A writer's grant without scopes came before a reviewer's with one, and refused her marks. For a change, such grants now come last.
- **A node that was behind could answer without a new grant,** and so leave documents out. A search's last check covered only the grants that the node had known of. It now compares the whole set. A test on a busy machine found this later, by chance.
  A record of clients under faults then showed that such a node still told a person to choose between groups of which one had been revoked. Only a 403 was checked against the log, and that is a 400.
- **The list of signers** had the histories of the first grant's collections only. It now chooses a grant for each collection.
- **Two requests can do what no single grant allows.** A reviewer of `tags` who is also a writer of what is tagged `junk` can tag a document, and then delete it. I first left that as a note in the guide, because the only cure that I saw
  was to refuse the tag. [The delete is now refused instead](self-admission.md).

## Where things are kept

Grants are in the log, since a change must bind every node at once, as a revocation does. The provider is in each node's configuration: it is a URL that nodes fetch, and an
admin's key should not be able to point them anywhere. Each node saves the provider's keys, or an outage together with a restart would end valid tokens. Keeping those in the log would also serve a brand-new node,
but needs a rule for which node's fetch is the newest, and the provider gives its key sets no order.

`jsonwebtoken` parses and validates. Its two backends would have brought in a second C library, or five crates of RustCrypto, so 70 lines connect it to `ring`, which TLS needs anyway.
The console redeems its code at the provider itself. Through the node, that would be a route by which strangers make the node call out.

## Who may hide a document

Only the role `review` may patch a document out of its own filter. An admin has named each attribute that it can change, so that is a deliberate permission. A `write` key with the filter `matter = m1` can change any attribute,
and could otherwise push documents into another matter.

A conditional patch at first let a reviewer list the privileged ids: it was `forbidden` for a hidden document and `not_found` for an absent one. The API promises `forbidden` to every confined key, so a reviewer now gets that for both.
The price is that she gets it for a deleted document too, where a writer gets `conflict`.

## What a token costs

`benchmarks/tokens.py` has 6,000 people, each in ten groups, search one node for two words in a matter of 200 documents. It compares them with 6,000 API keys, in turns of 400 searches, and checks the hits.
The tokens are RS256. The machine was an AMD EPYC (Zen 5) that was heavily overloaded by other work, and the build was optimised but had no LTO. A search with a key took 455 to 914 µs of CPU, depending on that load.

| beside a key | each of nine runs, in % | median |
|---|---|---|
| A token that the node has seen | -1.7, -0.2, 0.6, 4.1, 4.7, 5.0, 5.2, 8.1, 9.8 | 4.7% |
| A token's first request on a node | 8.6, 8.8, 9.1, 10.1, 13.5, 14.2, 14.9, 16.7, 18.5 | 13.5% |

A release build then ran on four cores of its own, of an AMD EPYC (Zen 3 or 4) whose other cores ran `benchmarks/split.py`. A search with a key took 490 to 716 µs. A time limit ended the series after seven runs.

| beside a key | each of seven runs, in % | median |
|---|---|---|
| A token that the node has seen | -2.5, -2.0, -0.3, 0.6, 1.8, 4.0, 4.1 | 0.6% |
| A token's first request on a node | 9.9, 10.0, 10.5, 11.6, 11.6, 14.7, 17.3 | 11.6% |

The target was 5%, which a known token met in all seven. In a profile, the functions that hash the token, look it up and choose a grant add up to about 2% of such a search.
The signature takes about 3% more on a first request, so without the memory of tokens the target would be missed. Whole passes of 6,000 in turn were useless here: the same pass took from 349 to 655 µs.

What is left grows with a person's groups. Their grants are looked up twice for each search, and the list is copied each time it is narrowed. I have not tried to share it.
Behind a load balancer with hundreds of nodes, most requests are a token's first on their node. But a search of such a cluster costs a thousand times more than this one.
