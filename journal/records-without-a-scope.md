# Records that name no scope

A load changes a document that has a scope only if its record names that scope. A key of one scope names it for all its records, and `move` goes by the ids alone.
A record that names none, and equals its document, is still `unchanged`.

## The problem

Matters share control numbers. A record of another matter was left out, but only if it said so. With `--set matter=bolt` forgotten, `import --replace` overwrote Acme's texts with Bolt's.

## Options

| option | why not |
|---|---|
| Guard only texts and vectors | Overlays would go on working, but Bolt's overlay would put its notes and privilege marks on Acme's documents. |
| Guard only collections with several scopes | The second matter's first load is the very case. |
| Refuse every record without a scope | Repeating a load and embedding again change nothing, and would be refused for no gain. |
| Take the scope of a person's grant | That grant is chosen by the documents, so it says nothing of what was meant. |
| **Leave out what would change a document** | Chosen. The price is that an overlay needs `--set`, or `--move` if it spans matters. |
