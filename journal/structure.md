# Two programs, and a test of the structure

The load generator and the fault injector are now a program of their own, `tideline-lab`, so a server no longer carries
code that kills processes and damages files. A test keeps the crates to their layers and keeps import cycles out of
their modules. Every metric is now formatted by the `prometheus` crate, and none by hand.

## The lab

`tideline` linked `bench` and `chaos` because one program was convenient. An operator who audits the server had to read
both to learn that a node never runs them.

| option | why it lost or won |
|---|---|
| A cargo feature | A plain build would either still link them, or lack `tideline bench`. |
| A second program, and new commands | Every script and every published figure names `tideline bench`. |
| **A second program, which the first one runs** | Git and cargo run their subcommands this way. Options and output stay the same. |

We didn't build the first two, since neither could meet both needs. The choice has three costs:

- Whoever wants `tideline bench` must copy two files. If the lab is missing, the error says so.
- The lab starts nodes, so it must find the first program. `tideline` passes its own path in `TIDELINE_PROGRAM`.
- Shell completions no longer list the options of `bench` and `chaos`.

The demo had borrowed the load generator's loader, and now has a small one of its own. In the move it lost the retry
around creating its collection. We found that by reading the change again.

## Cycles

If two modules import each other, neither can be read first. Our cycles had two causes.

- **A child had been made a sibling.** In `index`, the patches and removals of a segment stood beside `segment`, and the
  code that rewrites a shard stood beside `shard`. They moved inside.
- **One job was spread over many modules.** In `model`, each type had its own validation, which needs the schema, which
  needs the types. All validation is now in `validate`.

The remaining cycles came from types that two modules passed back and forth, which now have a module of their own.

`testing/tidy` parses the sources with `syn` and finds the strongly connected components with `petgraph`. It builds none
of the other crates. Its rule is about siblings: a parent and its children may use each other, because they are read
together. It follows re-exports, since otherwise `use crate::Thing` would hide a cycle. It can't see a method call,
which names no module, so an `impl` block in another module can still hide a dependency. No crate under `crates/` or
`testing/` is exempt. `codec` and `sim` were the last two with cycles.

## Metrics

The request histograms already came from the `prometheus` crate, but everything that is read at the time of a scrape was
written as text by hand. Those now go through the same crate, with the same names, types and labels. We stayed with it,
and didn't move to `prometheus-client`, because it was already a dependency. We don't use its collector for the
process, which reports CPU time in whole seconds. The benchmark divides that time by the searches of a short step, and
needs the fraction.
