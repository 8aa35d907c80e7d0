/* Handovers of the catalog between two sites, which race with one DDL script.
 *
 * Each site is one durable log. A version names the writer of the next, and a writer is identified
 * by the version that handed over to it. Any copy of a request can arrive at any time, and the
 * operator moves the catalog at any time. A site remembers only the scripts that it has applied. */

mtype = {
  /* Mutations. */
  writer_ignores_uncommitted_version, new_writer_skips_catch_up, redirect_precedes_lookup,
  request_names_only_the_site,
  /* Cases. */
  script_follows_two_redirects, answer_after_handover
};

#include "common.pml"

#define SCRIPT 1
#define HANDOVER 2

/* Of each committed version: what it is, and the handover version of its successor's writer. */
byte content[VERSIONS + 1];
byte handover_version[VERSIONS + 1];
/* By handover version. */
byte writer_site[VERSIONS + 1];

/* By site. `uncommitted` is the content of the appended version `uncommitted_version`. */
byte version[2];
byte uncommitted[2];
byte uncommitted_version[2];
bool has_applied_script[2];

/* The writer that the client waits for, and the set of those that it has sent the script to. */
byte awaited_writer;
byte addressed_writers = 1;
byte redirect_count;

#define WRITER(site) handover_version[version[site]]
#define IS_WRITER(site) (writer_site[WRITER(site)] == (site))
#define HAS_SPACE(site) (version[site] < VERSIONS)
#define IS_IDLE(site) (uncommitted[site] == 0)

#define can_append_handover(site) (IS_WRITER(site) && IS_IDLE(site) && HAS_SPACE(site))
inline append_handover(site) {
  uncommitted[site] = HANDOVER;
  uncommitted_version[site] = version[site] + 1
}

#define can_fail_over(site) (!IS_IDLE(site))
inline fail_over(site) {
  uncommitted[site] = 0;
  uncommitted_version[site] = 0
}

#define can_commit(site) (!IS_IDLE(site))
inline commit(site) {
  /* One writer for each version. */
  assert(content[uncommitted_version[site]] == 0);
  content[uncommitted_version[site]] = uncommitted[site];
  if
  :: uncommitted[site] == HANDOVER ->
    handover_version[uncommitted_version[site]] = uncommitted_version[site];
    writer_site[uncommitted_version[site]] = 1 - site
  :: else ->
    assert(!has_applied_script[0] && !has_applied_script[1]);
    has_applied_script[site] = true;
    handover_version[uncommitted_version[site]] = WRITER(site)
  fi;
  version[site] = uncommitted_version[site];
  fail_over(site)
}

#define can_copy_version(site) (version[site] < version[1 - site])
inline copy_version(site) {
  version[site]++
}

#define can_handle_script(site, writer) \
  (HAS(addressed_writers, writer) && writer_site[writer] == site && \
   (IS_IDLE(site) || MUTATED(writer_ignores_uncommitted_version)) && \
   (version[site] >= writer || MUTATED(new_writer_skips_catch_up)))
#define IS_CURRENT(site, writer) \
  (WRITER(site) <= writer || (MUTATED(request_names_only_the_site) && IS_WRITER(site)))
inline append_script(site) {
  REACH(script_follows_two_redirects, redirect_count == 2);
  /* The log commits an earlier version first. */
  RUN(commit, site);
  WHEN(HAS_SPACE(site), uncommitted[site] = SCRIPT; uncommitted_version[site] = version[site] + 1)
}
inline redirect_script(site, writer) {
  WHEN(awaited_writer == writer,
       awaited_writer = WRITER(site); ADD(addressed_writers, awaited_writer); redirect_count++)
}
inline handle_script(site, writer) {
  if
  :: has_applied_script[site] && (IS_CURRENT(site, writer) || !MUTATED(redirect_precedes_lookup)) ->
    REACH(answer_after_handover, !IS_CURRENT(site, writer))
  :: else ->
    if
    :: IS_CURRENT(site, writer) -> append_script(site)
    :: else -> redirect_script(site, writer)
    fi
  fi
}

#define SITE_STEPS(site) \
  STEP(append_handover, site) STEP(fail_over, site) STEP(commit, site) STEP(copy_version, site) \
  STEP(handle_script, site, 0) STEP(handle_script, site, 1) STEP(handle_script, site, 2) \
  STEP(handle_script, site, 3) STEP(handle_script, site, 4)

active proctype cluster() {
end:
  do
  SITE_STEPS(0) SITE_STEPS(1)
  od
}
