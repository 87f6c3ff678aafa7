# The console shows what is unsaved, and acts on what it shows

Every change counts as unsaved from the click to the node's answer, and every request has a time limit. The browser stores what each number key means.
A filter takes effect when it is left, so the form and the hits agree before any action.

## The problem

A trial in Chromium paused a node, tagged three documents under a standing "Saved.", and lost two tags by closing the tab. The key 3 went from `responsive` to `privileged` at a reload,
because keys were places in a sorted list. "Tag all" tagged 23 documents under a form that described 11.

## Options

| question | lost | chosen |
|---|---|---|
| A change without an answer | Resending by itself for ever: it could land after a colleague's correction, unseen. | It fails after ten seconds and stays listed. "Try again" has the same idempotency key. |
| Where the count of unsaved changes stands | In the header. At 1280 pixels that wrapped, and the page jumped at each key. | Floating at the bottom |
| What a key means | The order of first use in the collection: no node records it. One list for a collection: the first matter takes all nine keys. | A list in the browser for each user, collection and scope. Another browser may number differently, and its panel says so. |
| A filter that is typed and not sent | Searching at `change`: a date fires that for each digit of its year. Searching at `blur`: the page is cleared between the press and the release of the click that caused it. | Searching after that click has landed |
| Words that are typed and not sent | Searching for them before an export, which would then hold documents that nobody has seen | A note, and an action puts the searched words back. |

A first version let another tab give out keys when it heard that the list had changed. It raced with "Renumber", and won. It now only redraws.
