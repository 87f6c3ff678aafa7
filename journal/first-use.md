# First use

We use Tideline as newcomers would, from a clean clone and on real data, and mend each place where we stumble. Tests had
missed these faults because their authors knew what to type. The worst was a search term that silently found fewer
documents than its author meant.

**Problem.** Every command had tests, written by people who knew what to type. So we used Tideline as a newcomer
would: the demo, then 100,000 paragraphs of the GCIDE dictionary with 384-dimensional MiniLM embeddings, through the
command line, Python and Chromium. We went on to a term report, exports, receipts, a backup and its verification, a
key with a filter, and a node that was killed and emptied. After the mending we followed the new README from a clean
clone. We are not real newcomers, and no lawyer has tried it.

On a busy 32-core machine a release build of our own crates took 2 to 3 minutes, or about 14 of CPU. The
demo was then ready in 3.6 s. Importing the dictionary into three nodes took 9 s, and an emptied node was back in 3 to 4 s.

## What misled

| stumble | mended |
|---|---|
| `fraud!` found 46 documents, and `fraud*` 68. Other legal search tools read `!` or `~` as "every form of the word"; we dropped it as punctuation. | Refused, unless quoted. Making it a wildcard would have been a guess, since those tools differ. |
| With two of three nodes dead, the console said "4 of 4 shards searchable". Every search was refused. | It needs a leader to say so. |
| When its own node died, the cluster page kept its last healthy report under the error (seen in the code). | The report is hidden. |
| After four highlights an excerpt went on unmarked, so a match looked like none. | It stops before the next one. |
| *More like this* said "100,000 documents match". | "100,000 documents, the most alike first". |
| A rerun stood beside a form that showed another search. | It says what the receipt asked for. |
| An emptied replica had "0 writes to replay" while it waited to copy. | It says that it waits. |

## What was in the way

| stumble | mended |
|---|---|
| The first command after the demo failed. The demo took a random port, and the commands look at 7700. | It takes 7700 if that is free. `cluster up` keeps random ports, since tests run many at once, and prints a line to paste. |
| That failure was four nested causes, and no advice. | The address, the last cause, and the flags that change it. |
| The empty console said that `import` makes a collection. It doesn't, and `import` didn't say what does. | Both name `collection create`. |
| A field that was no attribute got three remedies, but not the usual one: to declare it. | It comes first. |
| `key create` on the demo didn't mention `cluster up --secure`; `--vector` with a .npy file complained of UTF-8; `rerun` printed JSON and no verdict. | Each says so. |
| Restarting a killed node meant reading `cluster.json`. | The command is printed when it dies. |
| With five attributes the Search button was off the screen, and after scrolling to it, the count was. In a narrow window the whole answer was. | The button stays in view, and the answer comes into view. |
| The cutoff's plot was one dot. A small cluster scans all shards on one or two nodes, which report once. | It is drawn as a step, and says why there is one. |
| `tideline-cluster/`, with its keys, was not ignored by git. | It is. |

## Left as it is

- A forgotten attribute or `--dimensions` means dropping the collection. `import` could guess the settings from the first
  records, but none can change later, and a rare attribute may first appear in the millionth. `import --check` finds it.
- A key whose filter misspells an attribute is made without complaint, since it may be for a future collection. Its
  first search fails and gives the right spelling, but its name is then used up.
- Words can't be searched by meaning from the console or the command line: that needs the user's model.
  *5 January 2027: this is no longer so. Both can [search by meaning](../docs/guides/search-by-meaning.md), and [the tutorial](../docs/tutorial.md) does it with a real model.*
- In the demo we saw no cutoff rise in more than one step. [Quotas and cutoffs](../docs/explanation/cutoffs.md) says when one does.

## A second walk, on real mail (5 January 2027)

Someone who had not read the source carried out a whole review of the 6,046 messages of the SpamAssassin corpus, using the
documents and `--help`. Every step could be done, and the walk became [the tutorial](../docs/tutorial.md). The pages now warn of
each of these stumbles, and the third walk, below, mended most of them:

- A `Date` header that ends in `UT` or `Z` can swallow the next line. That loses a header, or the first paragraph of the body, without a word. This has since been [mended](load-files-and-mail.md#what-we-found).
- 155 messages got no `sent`, and `import` didn't say so. Of those, 87 have a date without a zone, and 62 give the year as `0102`.
- A load file has a column for every attribute, so a production shows the reviewers' tags unless they are cut out afterwards.
- `--families` brings back a relative that `--where 'privileged!=true'` left out. That is what it is defined to do, but it is an easy way to produce a privileged document.
- Only `terms` and `explain` read dtSearch's syntax on the command line, so tagging a list's hits means joining its translations. `patch` has no `--families` either.
- Purging one piece of spam ended the receipts of the term report and of the sample, since both had counted it.

## A third walk, also in the browser

We made the same review again, at the command line and in the console. A test now carries out both, and requires the same sample and the
same production from each. These stumbles were mended:

| stumble | mended |
|---|---|
| Tags and privileged relatives in a production. | See [Productions](productions.md). |
| Tagging a term list's hits meant joining its translations by hand, and the console had no way to do it. | `--term-list`, and a link from the report's total. |
| `bid and not rigged` was ranked as four words, without a hint. | The command says how to write the operator. |
| `'pric*' --families family` was refused as a ranking, although it is a Boolean search. | It is accepted. |
| The results of a search by meaning showed only `From:` and `To:` lines. | They show the subject. |
| The console couldn't leave a tag out, write a load file, or rerun an export's receipts. | It can. |

We then followed the finished tutorial from a clean clone with a release build, and every step printed what it shows. The build took
43 minutes of CPU on an overloaded machine, and the tutorial's commands under a minute.

These remain: `import` doesn't say how many messages have no readable date, and a purge ends the receipts that counted the purged document.

## Containers

We tried to build and run the image with Debian's Podman 4.3.1 and crun 1.8.1, on a base image made with debootstrap. The machine started no container.
`podman run` failed with `setrlimit RLIMIT_NOFILE: Operation not permitted`, and with `RLIMIT_NPROC` when it was given the shell's own limits.
`podman build` failed at its first `RUN` with `cgroups in hybrid mode not supported`. So the image and the Compose file remain untried.
