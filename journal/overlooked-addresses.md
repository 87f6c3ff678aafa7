# Every address that is written in a header is in its attribute

The addresses of `From`, `To`, `Cc` and `Bcc` are read by the grammar of mail, and then the header's text is searched for any that this has overlooked.
That search is the one for the cells of load files, and it only adds.
So no flaw in a header hides a recipient from a privilege screen.

## The problem

`To: Cy (Legal <cy@a.com>, di@a.com` gave the attribute only `cy`, since the open bracket makes the rest a comment. Trying the kind found five more:
an open bracket after an address, two open quotes, `Cy (cy@a.com)`, `Cy <cy@a.com> di@a.com`, and a colon for a comma.

## The options

- **Close what is left open.** Four of those six headers have no unpaired bracket or quote.
- **Mark the message.** A screen by recipient would still miss it.
- **Use only the search.** It [made some real addresses worse](kinds-of-columns.md#wrong-guesses), and it finds neither `root@localhost` nor a name without an address.
- **Add what the search finds, which we chose.** In the tutorial's 6,244 documents it changes 4 attributes. Two gain a real address that was missing or ended in a full stop, and two gain a piece of a malformed one.

## What it costs

An address within a name, as in `"cy@old.com via List" <list@a.com>`, now counts as a recipient. For a screen that is the safe mistake.
Encoded words are left out of the search, since their raw form spells addresses wrongly. An address within one is found only if its entry has no other.
