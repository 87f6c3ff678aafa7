# The node embeds what a load writes

A load into a collection with a model embeds its documents on the node, after it has decided which to write. If the endpoint
refuses a call, the node splits the call, then cuts the text, and only then leaves the record out. Of a message, the model gets
the subject and the body, and no addresses.

## The problem

A trial with real mail and a real endpoint found four faults.

- `import` embedded a message's text, which begins with its headers. In 12.6% of 7,168 Enron documents those filled the model's
  window. Of 100 such messages none was in the top 10 for its own body. With subject and body, 97 were.
- `import` embedded by default, and Python's `upload` didn't. Each had its own code.
- Ollama answers some long texts with 400. The node called that `model_unavailable` and hid the reason, and the client repeated
  the call for two minutes.
- `Retry-After` was ignored.

## Where the logic lives

| option | for and against |
|---|---|
| In each client: a dry run, `/embed`, then a load | Every batch travels twice. Both clients need the loop, the sizing of calls, and a way to say which vectors are a model's and so no difference. Users of HTTP get nothing. |
| **In the load, between its plan and its commit** | Chosen. A skipped record costs no call, and a model's vector is never compared, since it is never in the request. Clients only send again what is `pending`. |

[The first design](search-by-meaning.md) kept models out of writes for two reasons. A retry could store other bits under the same
idempotency key: but a load's key now stands for the request, and not for what is written. And every write would depend on the
model: but a plain write still doesn't.

A model may need minutes for a batch. So a request embeds for ten seconds, writes what it has, and leaves the rest pending. It
gives up its place in the admission queue first, or tags would wait for the model. The client sends up to 4 MiB again every ten
seconds, which is little beside the model's work.

Passages can be added in `models/supply.rs`, which is the one place where a document's text becomes its vector.

## Refusals

Endpoints don't agree on how to say "too long", so no message is matched. Any of 400, 413, 422 and 500 halves the call. When one
text is left, the node sends the word "hello". If that is refused too, the endpoint is at fault, and nothing is set aside. Without
that test, a wrong parameter would send every record to the file of rejects, with exit status 0. A 500 may also be chance, so the
same text is tried once more before it is cut.

A refused text loses a third of its length each time. Embedding the pieces and taking their mean would cover more of it, but would
give a vector of another kind than a model's own truncation does. We didn't measure that, since passages will replace both.

A pause is kept by the node, for each endpoint, so that all clients observe it. Each node learns of it by one refused call.

## Headers

The mail reader could have sent a second text to embed. But the text files of a production begin with the same headers, and so does
mail that is uploaded from Python. So the node leaves out any block of headers in a document's text, if it has two or more and one
is `From` or `To`. A lone line that begins with `To:` may be prose, and stays.

At first only a block at the very start counted. Of twelve layouts of a message to 120 recipients, written as processing tools extract them, the model then
got the body of six. The others had a banner above the headers, a list that was wrapped without indenting, empty lines between the headers, a forwarded
message, or German names. Only the last is still missed.

## Against Ollama

Ollama 0.24.0 from conda-forge served all-MiniLM-L6-v2, converted from the publisher's weights, with a window of 256 tokens and one
thread. `ollama pull` was not tried.

| program | input | result |
|---|---|---|
| 0.6.0 | Every fifteenth of the tutorial's messages | Nothing written when it was stopped after 60 s and 34 refusals. |
| this one | All 6,046 | All 6,244 documents in 15 minutes, and a vector for each of the 6,063 that have a text. About 1,270 of 3,900 calls were refused, and no record was set aside. |

Our first eight long texts were all taken, and we nearly concluded that this Ollama refuses none. It truncates most, and refuses only some.
With its default number of threads on four cores of a busy machine, it took 18 s for one text, against 0.18 s with one thread.
