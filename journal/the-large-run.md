# Sixty million documents on 400 nodes

## The prediction, made before the run

The run will have 60 million documents on 400 nodes of two cores, so 150,000 in each shard. `benchmarks/capacity.py`, fitted to forty
machines, predicts a highest rate of **2,100 searches a second**, at which a search takes 0.61 ms on each node, or **244 ms of CPU** in all.
The model has no term for the number of nodes.
