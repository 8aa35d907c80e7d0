# Site incarnations

## Problem

A series of storms on 12 virtual machines had 22 atomicity violations in its second run: actions that site 5 committed just after an
election had no effect at other sites. In another series the first run was clean again, and the next four had 15,369, 4, 242 and 35. One of them also had 855 durability violations.

I read the commit protocol for a race between terms and found none. The node logs had the cause. My script stopped, erased and restarted each machine
by itself, with the same certificates. Sites 2 and 4 of the new cluster had leaders 110 and 72 ms before the old site 5 lost its own, which was its twentieth.

They stored that term and that watermark, which closes every block of a lower term. They then ignored the new site 5, so it avoided them,
except that each new leader first assumes all sites reachable. A witness answers a recovery of a closed block with abort. I infer, without a
trace of the messages, that the participants took that answer while home committed with the other witness.

Erasing whole sites is outside the fault model. But restoring a backup onto the same machines does exactly that, and nothing reported the loss.

## Options

| Option | Verdict |
|---|---|
| Require a new certificate authority | Nothing enforces it |
| One cluster id, drawn by site 0 and spread by heartbeats | An empty site can adopt the old cluster's id |
| Site 0 admits each site once | Every site needs a session with site 0, and none can be added while it is down |
| Each message names the sender's incarnation | An empty site believes the first one that it hears, which may be the old one |
| **Each message names both incarnations** | Chosen. The old site names the old receiver, so the empty one drops the message and learns nothing |

It costs about six bytes a message and one record for each pair of sites. Two sites that never communicated have nothing to compare.

The same script then ran five times on the same machines with no safety violation.

## Older copies

A review found that this misses a rollback of a whole site from file copies. In the simulator, a home that was rolled back after it had answered
`committed` closed the block with its new watermark, and the participant aborted it.

| Option | Verdict |
|---|---|
| Refuse a term that has fallen | The new term soon overtakes the lost one, and after a copy of the same term it never falls |
| The site checks a point that its peers echo | Not enough: a peer would act on its watermark before the echo arrives |
| A random id for each term, which the peer checks too | Every failover costs each peer a log write, and a peer that has missed several needs a round trip |
| **A random id for each restart of the whole site, which the peer checks too** | Chosen. A failover changes nothing |
| A restarted site waits for its neighbors before it serves | An isolated site could not protect anything after a power loss |

A point only in heartbeats would miss the votes of the last 20 ms, so every message has one. That adds about 7 bytes, or 10 after a restart.
An entry gains at most one record of about the same size for each site that it has heard since the previous one.

My first version counted an entry after applying it. A vote is sent while its entry is applied, so it named the point before itself.
The test that restarts the peers right after the commit found that.

Stream cursors need nothing after a detected rollback, because the site stops. After a rollback of the whole cluster only the subscriber
knows better, and its cursor is one number without room for a run id.

## Sites without contact

Two sites that never communicated now compare the incarnation of site 0. As the only check I had rejected that, because an empty site can adopt
the old value. Beside the other check, that needs an old site that never knew the empty one's predecessor, and it ends in a refusal.
A relayed message now records its source, and a ballot or a request for recovery names the incarnation of the block's home.

A remaining replica turns its site into a remaining site, which the same checks keep out. Refusing the copy would not be sound: a first
start that loses power after one replica's first write also leaves two empty disks.

## Rollback detection as built

A **run** is the part of a site's log between two restarts of a majority of its replicas. A leader starts one, with a random 28-bit
id, if its process has neither led nor followed, or has seen a majority recover at once. It also starts one, without asking its
neighbors, if its clock has jumped forward by over 1 s between two events, because it may have been restored with its memory. A **point** is a run id, and the index and term of a
committed entry.

| Who | Rule |
|---|---|
| Sender | Every message has the point of the applied log. Until the receiver echoes the current run, it also has **ancestors**: the ends of the last four runs, and the receiver's echo if the log contains it. |
| Receiver | Drops a message of another run than the newest point that it knows of that site, unless an ancestor includes that point, and answers such a heartbeat with its echo. It adds the newest points to its next entry, so it logs nothing that depends on a point without that point. |
| Both | A heartbeat **echoes** the newest point of its receiver. A leader whose log lacks an echo appends a rollback record and takes no more requests. Once that commits, the site [stops](../docs/operations.md#a-site-on-older-copies). |
| A leader that has no neighbor's echo | Also appends a rollback record if its log lacks the point that a client of the same incarnation has seen, and that client's role can write. It ignores a point from before the last **acceptance** in its log: once in each run, a leader logs its steady time when it has an echo or an operator's option. |
| First leader of a run | Asks each neighbor for its echo. Until all have answered or 500 ms has passed, it serves nothing, and no peer adopts its point. With a majority of [unverified files](../docs/replication.md#file-status) it waits without a limit, and then renumbers its streams. |

A deposed leader can lack an echo too. That point was committed in a later term before the record existed, so the record never commits.

## Empty disks and copies as built

### A site on empty disks

A site whose replicas all start with empty directories is a new **incarnation**. A site logs the incarnation of each site that it
hears, directly or through a relay, of each home whose transactions it witnesses, and of site 0, which heartbeats spread. Two sites
that disagree on one exchange no messages, and `firmdb status` warns that the other "is ignored". A site that has lost all its
data has also lost votes and decisions that other sites depend on, so it rejoins only by a [recovery](../docs/operations.md#recovering-a-lost-site).
It [refuses clients](../docs/site-recovery.md#steps) until then. So can a new cluster's site that an old one has contacted: erase the old one, or stop it and restart the new one.

Each data directory stores its site's incarnation. A replica on a directory of another one, such as an erased cluster's, stays
`recovering` with a warning, and its peers treat it as an empty disk. Start it with its current directory or an empty one. The same holds
for a directory whose history a [start from copies](../docs/operations.md#a-site-on-older-copies) has separated from its peers', or that has missed its site's upgrade to data format 4. Clusters of data format 2 share
one incarnation, so never mix their directories.

A directory that has served after a start from copies, or after that upgrade, keeps two from before that start `recovering`, because either side may have the later
commits. Move the outdated ones aside.

If one replica remains from an erased cluster and all its peers are empty, they copy its data, as after a disk replacement. No
new neighbor [confirms](../docs/operations.md#a-site-on-older-copies) those files, so the site serves nothing, unless every site has such a replica. Stop all its replicas and erase them.

### A site on older copies

If all replicas of a site, or its only one, start from older copies of their files, each site that has
[seen a lost entry](../docs/commit-protocol.md#rollback-detection) drops its messages and continues without it. The same holds if a majority
of its replicas lose their files. So a restarted site asks its neighbors before it serves. The first
answer or heartbeat from such a site stops it: its nodes have the role `rolled_back`, and `firmdb status` and their logs say why.
Clients find no leader there. Until it has heard a neighbor after the loss, a running client that has seen a lost entry stops it too, if its role can write.
Start its nodes once with `--clear-rollback` if those files are the ones that you want. The option ends when the site serves.
First move aside the directory of a replica that was down when the site stopped.

| Most replicas start on | The site waits for its neighbors | Its streams |
|---|---|---|
| Their own directories, also if renamed | Up to 500 ms, because it must run in isolation too | Keep their numbers |
| Empty, damaged or [copied](../docs/formats/log.md) directories | Until all have answered. `firmdb status` names the others. | Get new origins. Cursors keep their records, and a stored sequence number fails with `invalid_request`. |

If a neighbor is lost for good, start the waiting site's nodes once with `firmdb node --node ID --accept-unverified-files`.

Start a `rolled_back` or waiting site from its current files if they still exist. A replica on them stays `recovering` until most are back.
Otherwise [recover it](../docs/operations.md#recovering-a-lost-site) from a copy, or start every site from copies that were taken while the whole cluster was stopped.
Cursors and [running clients](../docs/cpp-client.md#erased-and-restored-sites) continue from those.

If the older copies served, because no site that knew better answered in time, other sites may have worked with them. Each of those
stops the current files as `rolled_back` too. Stop every site that a warning names for good, since its data can depend on the copies.
Then start the nodes of the rolled-back site once with `firmdb node --node ID --clear-rollback`, and move to a new cluster with a backup.

**Stop every node before you erase a cluster's directories or replace them by copies.** These cases are not detected:

| Case | Result |
|---|---|
| No other site has received a message that was sent after the copy, or each that has was restarted before its next log write | The site continues from the copy. Only commits that involved no other site are lost. A leader reports them to its neighbors within 20 ms. |
| The copy looks like the original: a snapshot of a disk or file system, a directory that its replica was moved away from, a file system without birth times, a copy from before the upgrade to data format 4 without its modification times (use `cp -a`), or a running node's files that are written back in place before its next start | It counts as the site's own directory. So an isolated site serves it until it hears a neighbor or such a client, because it cannot tell that from a power loss. Streams reuse the lost numbers, and one replica on a later directory can overwrite the others. Run `echo unverified > STATUS` in each restored directory to mark it as a copy. |
| All machines of a site are restored with their memory, and their clocks are not set at once | The site starts a new run only when its clocks jump. Until then, a lost entry is detected only if a heartbeat arrives before the log has regained its length. |
| A new site hears a remaining one that never knew its predecessor, before it has learned the new incarnation of site 0 | It joins the old cluster, and the new one ignores both. A new certificate authority prevents that. |
