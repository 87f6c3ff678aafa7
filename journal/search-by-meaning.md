# Search by meaning

A node turns a typed sentence into a vector by calling an OpenAI-compatible endpoint that its operator has named. From there
on it is an ordinary vector search, and the receipt holds the vector. No model runs inside Tideline, and no rerun needs one.

## The problem

A lawyer has words, not vectors. The demo printed a search "by meaning" that it had embedded itself, and typing the same words found nothing.

## Choices

| question | chosen | not chosen, and why |
|---|---|---|
| Where the model runs | In another program | Inside the node it would need an inference library and a download, and would take the cores that searches are scheduled on. |
| Who names it | The node's configuration lists each model with its URL | With one URL for any name, an endpoint that serves a single model and ignores the name would give a collection another model's vectors unseen. A URL in the API would let any key send documents anywhere. |
| Who embeds documents | The importer, through the node's `/embed` | If a write embedded them, a retry could store other bits under the same idempotency key, and every write would depend on the model's being up. |
| Later pages | They must give the vector | Two calls of a model can differ in the last bits. A page would then continue another ranking, and could skip a document. |
| The demo | Its toy word list, served over the same API and called a stand-in | The smallest real model that we found is 16 MB, which is too much to keep in the repository. |

A resumed import sends its last batches again, and the model may by then give other bits. So a batch's idempotency key includes the digest of the
batch as embedded. At worst a document is then replaced by itself.

## How it is tested

`tests/test_meaning.py` serves WordLlama, a real static model whose weights come in its PyPI package. Three questions each find the one message
that shares no word of substance with them. The same endpoint is made to hang, hang up, and answer with too many vectors, wrong dimensions and huge numbers.
Ollama, Text Embeddings Inference and vLLM themselves have not been tried.

## A real transformer broke the import

We also tried all-MiniLM-L6-v2 by hand, served by `scripts/serve-model` on one core of a very busy machine, with the tutorial's 6,296 documents.
It embeds three to five emails a second, where WordLlama embeds all of them in 15 seconds.

**The first import loaded nothing.** Four batches each sent 32 texts at once, so a call waited about 25 s, and the node gave up after 20. The
model went on working on the abandoned calls, so each retry waited longer still. After two minutes the import failed.

A longer timeout would only have moved the limit, and would have made searches wait as long for a dead model. Small calls of a fixed
size would slow down a GPU. So the importer now sizes each call by the time that the last one took, and aims at two seconds. The same import
then ended after 30 minutes without a warning. A search by sentence took 50 to 200 ms, and its receipt reran after the model was stopped.

We read the top five subjects for four sentences, which is no measure of quality. MiniLM did clearly better on one: all five of its hits for
"an official abroad needs help moving millions out of the country" looked like advance-fee frauds, against two or three of WordLlama's. The tests keep
WordLlama, because MiniLM needs PyTorch and would take longer than all other tests together.
