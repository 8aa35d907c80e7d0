#include "recovery/replica_source.h"

#include <absl/algorithm/container.h>
#include <fmt/ranges.h>

#include "base/timestamp.h"
#include "program/key.h"
#include "shard/stored_data.h"
#include "storage/file_log_store.h"

namespace firmdb::recovery {

void ReplicaSource::add_replica(ShardId shard, const replication::StoredData& data,
                                replication::LogPosition end) {
  Replica replica{shard::replay_stored_data(shard, {}, data), end};
  if (!replica.state) {
    throw std::runtime_error(fmt::format("the replica of site {} has an unknown record", shard));
  }
  const state::CommitLedger& ledger = replica.state->ledger;
  for (const ShardId peer : ledger.list_peers()) {
    for (std::optional<std::uint64_t> index = 0; index;) {
      const state::LedgerPage page = ledger.read_page(peer, *index);
      replica.ledger.add_page(shard, peer, page);
      index = page.next_index;
    }
  }
  replica.coverage_start =
      std::max(replica.ledger.compute_coverage_start(), ledger.get_coverage().start);
  if (!replicas_.try_emplace(shard, std::move(replica)).second) {
    throw std::runtime_error(fmt::format(
        "two directories are of site {}: compare them with --dry-run, and name one", shard));
  }
}

void ReplicaSource::add_directory(const std::filesystem::path& directory) {
  const std::string corruption = storage::read_data_directory(
      directory, [this](ShardId shard, const replication::StoredData& data,
                        replication::LogPosition end) { add_replica(shard, data, end); });
  if (!corruption.empty()) {
    warnings_.push_back(
        fmt::format("the log in {} is used only in part: {}", directory.string(), corruption));
  }
}

std::string ReplicaSource::describe_source() const {
  std::vector<std::string> parts;
  for (const auto& [shard, replica] : replicas_) {
    parts.push_back(fmt::format("the replica of site {} up to entry {} of term {}", shard,
                                static_cast<std::uint64_t>(replica.end.index),
                                static_cast<std::uint32_t>(replica.end.term)));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

std::vector<std::string> ReplicaSource::attach_cluster(const ClusterView& cluster) {
  for (const auto& [shard, term] : cluster.heard_terms) {
    if (!replicas_.contains(shard)) {
      throw std::runtime_error(fmt::format("no directory is a replica of site {}", shard));
    }
  }
  program::CatalogVersion version = cluster.catalog.version;
  for (auto& [shard, replica] : replicas_) {
    const state::ShardState& state = *replica.state;
    if (!cluster.heard_terms.contains(shard)) {
      throw std::runtime_error(
          fmt::format("a directory is a replica of site {}, which is not to be recovered", shard));
    }
    const state::CatalogHead& head = state.catalog.get_head();
    const bool has_other_catalog =
        head.version > cluster.catalog.version && !cluster.catalog.change_ids.empty() &&
        !absl::c_linear_search(head.change_ids, cluster.catalog.change_ids.front());
    if (state.incarnations.get_incarnation(shard) != cluster.incarnations.get_incarnation(shard) ||
        state.recovery.is_loading || has_other_catalog) {
      throw std::runtime_error(
          fmt::format("the directory of site {} has not served in this cluster", shard));
    }
    replica.is_deposed = cluster.heard_terms.at(shard) > replica.end.term;
    if (head.version > version) {
      version = head.version;
      later_catalog_ = &state.catalog;
    }
  }
  return warnings_;
}

Timestamp ReplicaSource::get_timestamp(ShardId shard) const {
  const state::ClockRecord& clock = replicas_.at(shard).state->clock;
  return to_timestamp(clock.horizon - clock.step_offset);
}

Timestamp ReplicaSource::get_max_timestamp() const {
  Timestamp timestamp{};
  for (const auto& [shard, replica] : replicas_) {
    timestamp = std::max(timestamp, replica.state->clock.ceiling);
  }
  return timestamp;
}

// Assumes that a vote that follows an evicted commit in the log proposes a higher timestamp. One
// under a timestamp lock may not, but only if the ledger spans less time than that lock.
bool ReplicaSource::has_commit(ShardId shard, const state::AttemptId& slot,
                               Timestamp timestamp) const {
  const Replica& replica = replicas_.at(shard);
  return timestamp <= replica.coverage_start || replica.ledger.find_commit(slot) ||
         replica.completed_slots.contains(slot);
}

std::vector<const CommitIndex*> ReplicaSource::list_indexes() const {
  std::vector<const CommitIndex*> indexes;
  for (const auto& [shard, replica] : replicas_) {
    indexes.push_back(&replica.ledger);
  }
  return indexes;
}

// A participant's record of a commit is true even if its entry is not committed. Home's is true
// once home has followed it by a participant's record.
std::optional<Timestamp> ReplicaSource::find_commit(const state::AttemptId& slot) const {
  for (const auto& [shard, replica] : replicas_) {
    std::optional<Timestamp> timestamp = replica.ledger.find_commit(slot);
    if (const state::HomeBlock* const block = replica.state->home_blocks.find(slot.block)) {
      const state::DeciderState decider = block->ballots.get_value(slot.slot);
      const bool is_final = !replica.is_deposed || (is_resolved(*replica.state, slot) &&
                                                    !replica.aborted_slots.contains(slot));
      timestamp = decider.is_chosen && is_final ? decider.get_commit_timestamp() : std::nullopt;
    }
    if (timestamp) {
      return timestamp;
    }
  }
  return std::nullopt;
}

void ReplicaSource::complete_votes(const OutcomeFinder& find_outcome) {
  for (auto& [shard, replica] : replicas_) {
    for (const state::OpenSlots& vote : list_undecided_votes(*replica.state)) {
      for (const state::Slot slot : state::SlotRange(vote.slots)) {
        const std::optional<Timestamp> timestamp = find_outcome({vote.header.id, slot});
        replica.state->votes.apply_resolution({vote.header.id, state::to_mask(slot), timestamp});
        (timestamp ? replica.completed_slots : replica.aborted_slots)
            .insert({vote.header.id, slot});
      }
    }
    apply_committed_writes(*replica.state);
    for (const state::UnchangedSlot& slot : replica.state->votes.get_unchanged_slots()) {
      replica.ledger.add_unchanged_slot(shard, slot.id);
    }
  }
}

std::vector<state::CatalogChunk> ReplicaSource::list_catalog_chunks() const {
  std::vector<state::CatalogChunk> chunks;
  for (state::CatalogPosition end; later_catalog_ != nullptr && end < later_catalog_->get_end();
       end = chunks.back().get_end()) {
    chunks.push_back(later_catalog_->read_chunk(end).value());
  }
  return chunks;
}

void ReplicaSource::visit_rows(const RowVisitor& visit) {
  for (const auto& [shard, replica] : replicas_) {
    const state::RowStore& rows = replica.state->rows;
    std::vector<program::TableId> tables = replica.state->catalog.get_head().table_ids;
    tables.push_back(program::kHoldOffsTable);
    for (const program::TableId table : tables) {
      const program::Key prefix = program::make_table_prefix(table);
      rows.visit_range({prefix, program::make_prefix_end(prefix)}, [&](const state::RowEntry& row) {
        if (!row.get_latest_row().empty()) {
          visit(replica.state->shard, {state::RowStore::Map::get_key(row), row.get_latest_row()});
        }
        return true;
      });
    }
  }
}

}  // namespace firmdb::recovery
