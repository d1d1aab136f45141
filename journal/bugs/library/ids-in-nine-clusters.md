# A thread kept its last id in eight clusters, not nine

Found by a tester of the library, a model. With nine clusters whose dates differed, ids in the earliest were refused.

The cluster in use also kept its place among the eight that a thread has turned from. It now gives that up.

`Ids.OfNineClustersDoNotRaiseEachOther` and the case `ids_in_nine_clusters` show it.
