# Two types shared a name, and a server crashed

Found by ASan and TSan. In 0.6.0 too, the protocol and the administration client each had a `sc::ClusterView`. In those builds the linker now kept one destructor for the two,
and the server died when asked for `status.json`. The release build inlined both, and so passed.

The protocol's is now `ClusterNews`. A second such pair, `sc::Wait`, had failed no test, and was renamed too. Nothing checks for further pairs.
