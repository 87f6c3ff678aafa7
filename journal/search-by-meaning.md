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
