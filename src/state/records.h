// The records of a shard's log; an entry is a concatenation of them (docs/formats/shard-state.md).
// A ByteView field points into the entry.
//
// Each role has a header with its records and a range of tags, and a source with their appliers. A
// released tag never changes its layout: the changed record takes a new one, and the old layout
// moves to migration/retired_records.h.
#pragma once

#include "state/catalog_records.h"
#include "state/commit_records.h"
#include "state/episode_records.h"
#include "state/firing_records.h"
#include "state/reading_records.h"
#include "state/recovery_records.h"
#include "state/site_records.h"
#include "state/stream_records.h"

namespace firmdb::state {

using Record = boost::mp11::mp_append<ReadingRecords, EpisodeRecords, CommitRecords, FiringRecords,
                                      StreamRecords, CatalogRecords, SiteRecords, RecoveryRecords>;

}  // namespace firmdb::state
