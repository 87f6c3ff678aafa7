# A load cuts long texts into passages

The node cuts each text that it embeds into overlapping pieces, with the crate `text-splitter`. It estimates the model's tokens on the high
side, since an endpoint doesn't tell its tokenizer. A text that one request can't finish is kept for the next, and is never written with only some passages.

## The problem

A document had one vector, of its beginning. We took 40 real texts of 12,000 characters, and searched with all-MiniLM-L6-v2 for 400 characters from the last
quarter of each. Its own text came first for 21 of them, and with passages for 39. That took 977 vectors in place of 40, and the load 38 s in place of 5 (AMD EPYC, Zen 5, busy).

## How long a piece may be

The model reads 256 tokens, and drops the rest in silence. We cut one piece from each of 1,500 real texts, and counted with the model's own tokenizer.

| rule | characters | over 256 tokens | over by more than the overlap |
|---|---|---|---|
| 2,000 characters, the earlier limit | 2,000 | 100% | 100% |
| 1,000 characters | 1,000 | 68% | 45% |
| 600 characters | 600 | 5.8% | 2.2% |
| A token for each word and sign, and 1/12 for each further letter | 821 | 11% | 0.3% |
| **The same with 1/6** | 706 | 0.9% | none |

We had expected four characters a token to do. Mail has too many addresses, numbers and rules of dashes for that. Both estimates also count capitals and digits higher.
The weights were chosen on these texts and this tokenizer, and no other was tried. A real tokenizer would be exact, but each node would need the model's file, so it can't be the default.

## What the library doesn't do for us

- It overlaps by whole sentences, so there is no overlap after a long one. We ask it for chunks of five sixths of a window, and put the previous words in front.
- It prefers a line break to a full stop, and mail breaks its lines anywhere. It is shown blanks in their place.
- At first it got the whole text. Loads of 2 MB without a full stop then gave no answer in 15 s. Shown one window at a time, it takes 0.2 to 0.5 s for those,
  0.13 s for real text, and 2.5 s for Chinese without punctuation.

## Other choices

| question | choice | why not the other |
|---|---|---|
| A text that fits one piece | A plain vector | With one passage, every program that reads `vector` would break, and not only for long documents. |
| A text that takes longer than a request's ten seconds | The node keeps its vectors for five minutes, and the record stays `pending`. | A longer request passes the client's timeout. A write of some passages would look complete. |
| Over 4,096 passages | The record is named and left out. | The first 4,096 would be a silent miss. |
| The endpoint refuses a piece | It is cut, and the rest becomes a piece. | The rest used to be dropped. |
| Documents that were embedded before | `reembed` | A repeated import would otherwise call the model for everything. |

`include: ["passage"]` was refused below cluster version 5. The console and the command line ask for it in every search by meaning, so that would have stopped those during a rolling upgrade.
No document has passages then, so the coordinator now just skips the round.
