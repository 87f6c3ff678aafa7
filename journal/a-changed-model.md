# A collection knows its model by one sentence

Beside each load, search and `/embed`, a node has the endpoint embed one fixed sentence. The collection's first such vector is kept in the cluster state, as a sketch of 64 sums.
A vector that strays from it by more than 15% of its length gets the request refused, until the old model is back or a load with `new_model` takes the new one.

## The problem

An endpoint's name for a model says nothing of its weights. After `ollama pull` or a new server, new vectors of the same size were stored beside the old ones, and searches by meaning went wrong with status 200.

## Options

| option | result |
|---|---|
| Compare the answer's `model` field | Servers echo the request's name. |
| A hash of the sentence's vector | Servers differ in their last bits from call to call. |
| Embed a stored document again, and compare | It needs no new field, and would cover restored collections. But users may store vectors of their own beside the model's, and nothing says which are which. Those collections would be refused. |
| Ask once a minute | Everything that is loaded in that minute is mixed for good. |
| Put the sentence into each call | An endpoint that takes one text at a time would refuse every call. |
| **A call of its own for each request, which concurrent requests share** | Chosen. A search makes it beside its own call, and a load after its last. |

The whole vector would be up to 16 KB for each collection in every copy of the state. Sums with fixed random signs keep distances to about a tenth, in 256 bytes. In the unit test, noise of 4% passes and noise of 60% never does, at 8 to 3,072 dimensions.
The 15% is a judgement, and was not measured on real servers. A model that was tuned only a little may pass.

If the sentence's own call fails, as under a limit on calls, an answer of the last minute stands in. Otherwise such a limit would cost a load all that it had just embedded.

## Taking a new model

At first any load with `reembed` took it. But that flag is also for one long document, and a key for one matter has it. Now it takes `new_model`, from a key that sees everything.

The log notes the position of the change beside the sums, so seals carry that too. Before a node embeds a search's sentence, it searches for one vector that was written earlier, and refuses if it finds one. Once it has found none, it remembers that.
A last request that ends the change would need no search, but would take the user's word that all was done. A load that replaces documents and keeps their vectors would make old ones look new, so it has to wait too.

## Costs and limits

A lone search makes two calls where it made one. Its own goes up to 10 ms ahead, [for the sake of limits on calls](bugs/import-and-export/bug-probe-trips-a-limit.md). A load makes one more for each request.

A collection gets its sketch at its first use under cluster version 8. It trusts the model that it meets then. From there on its seals carry the sketch to a restore or a second site.
