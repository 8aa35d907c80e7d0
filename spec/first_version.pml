/* How the version spreads with the catalog, in a new cluster and to a site that joins an old one.
 *
 * Each shard's log is a sequence of at most two records, of which a failover keeps a prefix. An old
 * cluster has definitions at every shard but the last, which joins it at any time. */

mtype = {
  /* Mutations. */
  empty_shard_activates, chunk_omits_version, chunk_precedes_version,
  /* Cases. */
  catalog_spreads_indirectly, site_joins_finalized_cluster
};

#include "common.pml"

#define SHARDS 3
#define JOINING_SHARD (SHARDS - 1)
#define VERSION_RECORD 1
#define CHUNK_RECORD 2

/* Sets of shards, by their committed records. */
byte has_version;
byte has_catalog;
/* The records that a leader has appended and not committed, oldest first. */
byte first_pending[SHARDS];
byte second_pending[SHARDS];
/* Sets of receivers: a chunk with or without the version is in the network, and may be repeated. */
byte versioned_chunks;
byte plain_chunks;
/* Every shard of the old cluster has accepted the version. */
bool is_finalizing;

inline append_chunk(shard, is_versioned) {
  if
  :: !(is_versioned) -> first_pending[shard] = CHUNK_RECORD
  :: (is_versioned) && MUTATED(chunk_precedes_version) ->
     first_pending[shard] = CHUNK_RECORD; second_pending[shard] = VERSION_RECORD
  :: else -> first_pending[shard] = VERSION_RECORD; second_pending[shard] = CHUNK_RECORD
  fi
}

#define IS_EMPTY(shard) (!HAS(has_catalog, shard) && first_pending[shard] == 0)

#define can_define() (IS_NEW && IS_EMPTY(0))
inline define() {
  append_chunk(0, true)
}

#define can_finalize(shard) (!IS_NEW && (shard) != JOINING_SHARD)
inline finalize(shard) {
  is_finalizing = true;
  ADD(has_version, shard)
}

#define can_start_empty(shard) (MUTATED(empty_shard_activates) && IS_EMPTY(shard))
inline start_empty(shard) {
  first_pending[shard] = VERSION_RECORD
}

#define can_send_chunk(sender, receiver) (HAS(has_catalog, sender))
inline send_chunk(sender, receiver) {
  REACH(catalog_spreads_indirectly, sender != 0 && !HAS(has_catalog, receiver));
  if
  :: HAS(has_version, sender) && !MUTATED(chunk_omits_version) -> ADD(versioned_chunks, receiver)
  :: else -> ADD(plain_chunks, receiver)
  fi
}

#define can_receive_chunk(shard, is_versioned) \
  (IS_EMPTY(shard) && HAS((is_versioned -> versioned_chunks : plain_chunks), shard))
inline receive_chunk(shard, is_versioned) {
  append_chunk(shard, is_versioned)
}

#define can_commit(shard) (first_pending[shard] != 0)
inline commit(shard) {
  if
  :: first_pending[shard] == VERSION_RECORD -> ADD(has_version, shard)
  :: else -> ADD(has_catalog, shard)
  fi;
  first_pending[shard] = second_pending[shard];
  second_pending[shard] = 0;
  REACH(site_joins_finalized_cluster, HAS(has_version & has_catalog, JOINING_SHARD));
  /* No shard of a new cluster has definitions under the earlier version. */
  assert(!IS_NEW || (has_catalog & ~has_version) == 0);
  /* The old binary can return to every shard of an old cluster until its finalization. */
  assert(IS_NEW || is_finalizing || has_version == 0)
}

#define can_fail_over(shard) (first_pending[shard] != 0)
inline fail_over(shard) {
  first_pending[shard] = 0;
  second_pending[shard] = 0
}

#define SHARD_STEPS(shard) \
  STEP(finalize, shard) STEP(start_empty, shard) STEP(commit, shard) STEP(fail_over, shard) \
  STEP(receive_chunk, shard, true) STEP(receive_chunk, shard, false) \
  STEP(send_chunk, shard, (shard + 1) % SHARDS) STEP(send_chunk, shard, (shard + 2) % SHARDS)

active proctype cluster() {
  has_catalog = (IS_NEW -> 0 : BIT(JOINING_SHARD) - 1);
end:
  do
  STEP(define) SHARD_STEPS(0) SHARD_STEPS(1) SHARD_STEPS(2)
  od
}
