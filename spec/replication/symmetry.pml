/* Replicas in the same voter sets are interchangeable, so sorting them after each step merges
 * equivalent states. -DKEEPS_ORDER turns that off, which makes a counterexample readable. */

#define SETS_OF(replica) (HAS(VOTERS, replica) + 2 * HAS(TARGET1, replica) + 4 * HAS(TARGET2, replica))
#define SWAP(array) \
  swapped = array[outer_index]; array[outer_index] = array[inner_index]; array[inner_index] = swapped
#define SWAP_BITS(set) \
  set = (set) ^ (((set) >> outer_index ^ (set) >> inner_index) & 1) * (BIT(outer_index) | BIT(inner_index))

hidden int sort_key[REPLICAS], swapped, holder;

inline swap_replicas() {
  SWAP(sort_key); SWAP(role); SWAP(term); SWAP(may_vote); SWAP(log); SWAP(synced_log);
  SWAP(replies); SWAP(changed_epochs); SWAP(reply_log); SWAP(unverified_replies); SWAP(stored_entries);
  SWAP(promised_replies);
  SWAP_BITS(damaged_replicas);
  SWAP_BITS(repaired_replicas);
  for (holder : 0 .. REPLICAS - 1) {
    SWAP_BITS(replies[holder]);
    SWAP_BITS(changed_epochs[holder]);
    SWAP_BITS(promised_replies[holder]);
    SWAP_BITS(unverified_replies[holder])
  }
}

/* The key affects only how many states are merged. */
inline sort_replicas() {
  for (outer_index : 0 .. REPLICAS - 1) {
    sort_key[outer_index] =
      role[outer_index] << 24 | term[outer_index] << 21 | LAST_ENTRY(log[outer_index]) << 17 |
      may_vote[outer_index] << 16 | HAS(damaged_replicas, outer_index) << 15 |
      COUNT(replies[outer_index]) << 12;
    for (holder : 0 .. REPLICAS - 1) {
      sort_key[outer_index] = sort_key[outer_index] + (HAS(replies[holder], outer_index) << role[holder]) +
                              (HAS(changed_epochs[holder], outer_index) << 8)
    }
  }
  for (outer_index : 0 .. REPLICAS - 2) {
    for (inner_index : outer_index + 1 .. REPLICAS - 1) {
      WHEN(sort_key[outer_index] < sort_key[inner_index] && SETS_OF(outer_index) == SETS_OF(inner_index),
           swap_replicas())
    }
  }
}
