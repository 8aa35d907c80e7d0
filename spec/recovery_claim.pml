/* Two `firmdb site recover` commands with different sources, for one new shard and two survivors.
 * Each may be delayed between any two steps, and may be repeated. */

mtype = {
  /* Mutations. */
  fence_without_claim, claim_after_adoption, adoption_ignores_claim, lower_claim_replaces,
  /* Cases. */
  second_generation_is_adopted,
  /* The next step of a command. */
  planning, claiming, fencing, adopting
};

#include "common.pml"

#define MAX_GENERATION 3
#define DIGEST(command) ((command) + 1)
#define LOGGED_GENERATION MAX(fence_generation[0], fence_generation[1])
#define HAS_FENCE(survivor, command) \
  (fence_generation[survivor] == generation[command] && fence_digest[survivor] == DIGEST(command))
#define IS_OTHER_FENCE(survivor, command) \
  (fence_generation[survivor] == LOGGED_GENERATION && fence_digest[survivor] != DIGEST(command))

byte fence_generation[2], fence_digest[2];
/* At the new shard. */
byte claim_generation, claim_digest, adopted_generation;
mtype stage[2] = planning;
byte generation[2];

/* It continues with its own fence, unless that is contested or a later one is claimed. */
#define can_plan(command) (adopted_generation == 0 && LOGGED_GENERATION < MAX_GENERATION)
inline plan(command) {
  generation[command] = LOGGED_GENERATION +
    (IS_OTHER_FENCE(0, command) || IS_OTHER_FENCE(1, command) || claim_generation > LOGGED_GENERATION);
  stage[command] = (MUTATED(fence_without_claim) -> fencing : claiming)
}

#define can_claim(command) \
  (stage[command] == claiming && (adopted_generation == 0 || MUTATED(claim_after_adoption)) && \
   (generation[command] >= claim_generation || MUTATED(lower_claim_replaces)))
inline claim(command) {
  claim_generation = generation[command];
  claim_digest = DIGEST(command);
  stage[command] = fencing
}

#define can_fence(command, survivor) \
  (stage[command] == fencing && generation[command] > fence_generation[survivor])
inline fence(command, survivor) {
  fence_generation[survivor] = generation[command];
  fence_digest[survivor] = DIGEST(command)
}

#define can_check_fences(command) \
  (stage[command] == fencing && HAS_FENCE(0, command) && HAS_FENCE(1, command))
inline check_fences(command) {
  stage[command] = adopting
}

#define can_adopt(command) \
  (stage[command] == adopting && adopted_generation == 0 && \
   (claim_generation == 0 || MUTATED(adoption_ignores_claim) || \
    (claim_generation == generation[command] && claim_digest == DIGEST(command))))
inline adopt(command) {
  adopted_generation = generation[command];
  REACH(second_generation_is_adopted, adopted_generation == 2)
}

#define can_check_invariants() (true)
inline check_invariants() {
  assert(adopted_generation == 0 || LOGGED_GENERATION <= adopted_generation)
}

#define COMMAND_STEPS(command) \
  STEP(plan, command) STEP(claim, command) STEP(fence, command, 0) STEP(fence, command, 1) \
  STEP(check_fences, command) STEP(adopt, command)

active proctype cluster() {
  do
  COMMAND_STEPS(0) COMMAND_STEPS(1) STEP(check_invariants)
  od
}
