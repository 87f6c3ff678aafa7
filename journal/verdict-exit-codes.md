# The exit code of `verify`

`verify` exits with 0 only if the answer is right and the caller's list of signers vouches for both signatures. If the answer is right but a key
is open, the verdict begins `VERIFIED ONLY IF`, its first line says what is open, and the exit code is 3. Everything else is 1.

## The problem

Up to 0.6.0 two verdicts that prove nothing against a forger had the exit code 0, which is all that a script reads.

- Without `--signers`, anyone could make up a key, a receipt and an archive. The first line said `VERIFIED`, and the caveat stood on line 24. The README's own example ran that way.
- A retired key's forgery got `VERIFIED ONLY IF`, if the list [doesn't say when the key was retired](bugs/archives-and-purges/bug-c14-stolen-key.md). No later program can decide that, since the fact was never recorded.

## The options

| option | verdict |
|---|---|
| Require `--signers` | It refuses a useful check: whether a backup is sound, when no list is at hand. |
| Exit with 1 | An honest old receipt would read as refuted, which is a false finding in a court. |
| Take the list from the cluster in `TIDELINE_URL` | `verify` would then trust the party that it checks, and need a cluster. |
| **A code of its own** | Chosen. It is 3, because the argument parser uses 2. |

`VERIFIED, apart from documents that have since been purged` keeps 0. Both keys are vouched for, and the archive records the purge.
`NOT VERIFIED: undecided` keeps 1, since there the archive itself may be invented.

## A file of several receipts

Its first line was `Receipt 1 of 75`, and one open verdict could hide among 74 good ones. Now the verdicts are printed once all are known, behind one line about
the worst, unless all are unconditional. The cost is that a long run shows nothing until it ends. [The next format](archive-format-2.md) checks all receipts in one pass, and so has that anyway.

**Test.** The helper through which the tests of records run every command asserts that exactly the outputs which begin `VERIFIED ONLY IF` have the code 3.
