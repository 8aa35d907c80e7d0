# The version of a new cluster

## Problem

Version 8 gates fixes on `version.active`. Under the released design a new cluster starts at the lower version of its build, so it would have had the gated
bugs until someone ran `firmdb upgrade finalize`. A shard cannot simply start at the higher version: it cannot tell a new cluster from one that it joins
during an upgrade, and activating there would send version 8 messages to nodes that may still revert.

## Options

| Option | Verdict |
|---|---|
| `firmdb up`, the harness and the installation guide finalize | Rejected. A deployment by `firmdb node` has the unsafe default, and finalization needs every node while a first DDL needs half of the sites. |
| The client finalizes before a first DDL | Rejected for the same reason, and an old client would not. |
| Site 0 activates when half of the sites have joined it | Rejected. In a cluster of two sites, an emptied site 0 would activate during an upgrade. |
| Site 0 activates with the first definitions, and the version travels with the catalog | Chosen. Without definitions there are no rows or rules, so nothing can go wrong earlier, and `NewClusterQuorum` already decides there that the cluster is new. |

A site that is added to a finalized cluster also gets the version in this way, which used to need another finalization. `spec/first_version.pml` checks both cases.

**Limit.** Site 0 sees the builds only of the nodes that it has sessions with. Another node of the old build in a new cluster stops as a follower, and as a leader is
[ignored and named](bugs/operator_old_site_runs_without_catalog.md).

**Mistake.** A shard that is being recovered admits only a list of message types, and the list lacked the new message. Every recovery hung at the catalog copy,
which the existing tests showed.

## The test against the real release

`firmdb-next` shares the current source, so it cannot detect a changed layout. `tests/upgrade/mixed_cluster_test.py` runs the program of 58365e87 instead.
It is built from a source archive of 1.2 MB, because a shallow clone or a source package has no history, and a binary would depend on the system's libraries.

The archives of data format 5 needed three expectations of their own, each stricter than that for format 4: no open episode abandons a child, the restored episodes do not
act again, and the backup recovers a site.

The first version of the mixed test passed although a planted bug sent the versioned catalog message to old nodes: the next build to lead fetched the catalog.
Each phase now applies DDL and waits for it at every node, and that bug fails the test.
