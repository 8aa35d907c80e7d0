#include "recovery/replica_source.h"

#include <absl/algorithm/container.h>
#include <fmt/ranges.h>

#include "base/timestamp.h"
#include "program/key.h"
#include "program/missing_data.h"
#include "program/rule_hold_off.h"
#include "program/rule_set.h"
#include "program/stored_rows.h"
#include "session/sql_error.h"
#include "shard/episode_backup.h"
#include "shard/stored_data.h"
#include "sql/compiler.h"
#include "storage/data_directory.h"
#include "storage/file_log_store.h"

namespace firmdb::recovery {

namespace {

/// Returns `row` with its times in the shard's last site time, as a scan does.
program::EncodedRow correct_hold_off(const state::RowEntry& row, const state::ClockRecord& clock) {
  const bool has_stepped = clock.step_offset + clock.forward_offset > Duration();
  return program::to_current_hold_off(
      {row.get_latest_row(), row.timestamp,
       has_stepped && row.expires_at != WallTime()
           ? row.expires_at + clock.forward_offset - clock.step_offset
           : WallTime()});
}

/// Counts the members of episodes that are running at another shard as possible writes. The
/// replica's undecided commits are complete, so any other member has had no effect.
void mark_handed_members(state::ShardState& state) {
  state::MemberCounter members(state);
  state.firings.visit_all([&](const state::Firing& firing) {
    if (get_home_shard(firing.id) != state.shard && firing.episode && !firing.is_result_unknown()) {
      members.mark_unknown(firing);
    }
  });
}

std::shared_ptr<const program::Catalog> compile_definitions(const DefinitionMap& definitions) {
  program::CatalogSource source;
  for (const auto& [id, definition] : definitions) {
    source.definitions.push_back(definition);
    source.next_id = id + 1;
  }
  return session::get_or_throw(sql::compile_catalog(source));
}

}  // namespace

void ReplicaSource::Replica::read_definitions() {
  const state::CatalogPosition end_position = state->catalog.get_end();
  if (end_position == catalog_end) {
    return;
  }
  const bool is_rewritten = end_position.base_version != catalog_end.base_version;
  if (is_rewritten) {
    for (const auto& [id, definition] : definitions) {
      dropped_ids.insert(id);
    }
  }
  const Bytes changes(state->catalog.share_changes(is_rewritten ? 0 : catalog_end.offset));
  for (ByteReader reader(changes); !reader.is_at_end();) {
    program::CatalogChange change;
    decode_from(reader, change);
    if (reader.has_failed()) {
      throw std::runtime_error(fmt::format("the catalog of site {} is malformed", state->shard));
    }
    dropped_ids.insert(change.dropped_ids.begin(), change.dropped_ids.end());
    for (const program::Definition& definition : change.source.definitions) {
      dropped_ids.erase(definition.id);
      definitions[definition.id] = definition;
    }
  }
  catalog_end = end_position;
}

DefinitionMap ReplicaSource::Replica::list_current_definitions() const {
  DefinitionMap current = definitions;
  absl::erase_if(current, [&](const auto& entry) { return dropped_ids.contains(entry.first); });
  return current;
}

void ReplicaSource::Replica::complete_home_blocks(const OutcomeFinder& find_outcome) {
  std::vector<std::tuple<Timestamp, state::AttemptId, TransactionId>> commits;
  state->home_blocks.visit_all([&](const state::HomeBlock& block) {
    for (const state::Slot index :
         state::SlotRange(state::make_leading_mask(block.offsets.size()))) {
      const state::AttemptId slot{block.block.header.id, index};
      const std::optional<Timestamp> timestamp = find_outcome(slot);
      if (timestamp && !block.ballots.get_value(index).is_chosen) {
        commits.emplace_back(*timestamp, slot, block.decode_slot(index).transaction);
      } else if (timestamp && !is_resolved(*state, slot)) {
        unconfirmed_commits.emplace_back(slot, block.decode_slot(index).transaction);
      }
    }
  });
  // A parent precedes its children.
  std::ranges::sort(commits);
  for (const auto& [timestamp, slot, transaction] : commits) {
    if (transaction.is_from_client() || state->firings.find(transaction) != nullptr) {
      const state::Acceptance value{state::kRecoveryBallot, {{timestamp, to_time(timestamp)}}};
      const state::BallotRequest request{.block = slot.block,
                                         .slots = state::to_mask(slot.slot),
                                         .step = state::BallotStep::kLearn,
                                         .input = {state::kRecoveryBallot, value, true}};
      state::FollowerObserver observer;
      state->apply_records(encode_bytes(state::Record(state::BallotRecord{request})), observer);
    }
  }
  mark_handed_members(*state);
}

void ReplicaSource::add_replica(ShardId shard, const replication::StoredData& data,
                                replication::LogPosition end) {
  Replica replica{std::make_unique<state::ShardState>(shard, EngineOptions()), end};
  replica.state->keeps_dropped_tables = true;
  if (!shard::replay_stored_data(*replica.state, data, [&] { replica.read_definitions(); })) {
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

void ReplicaSource::add_directory(const std::filesystem::path& directory,
                                  const std::string& cluster_name) {
  const std::string corruption = storage::read_data_directory(
      directory, [this](ShardId shard, const replication::StoredData& data,
                        replication::LogPosition end) { add_replica(shard, data, end); });
  if (!storage::has_cluster_name({.directory = directory, .cluster_name = cluster_name})) {
    throw std::runtime_error(fmt::format(
        "the directory {} has not served in this cluster: its IDENTITY file does not name \"{}\"",
        directory.string(), cluster_name));
  }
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
  }
  // The replicas of one cluster's shards differ only in how many versions they have.
  const Replica& latest = std::ranges::max_element(replicas_, {}, [](const auto& entry) {
                            return entry.second.state->catalog.get_version();
                          })->second;
  DefinitionMap definitions = latest.definitions;
  for (const auto& [shard, replica] : replicas_) {
    definitions.insert(replica.definitions.begin(), replica.definitions.end());
  }
  std::ranges::move(match_catalog(definitions, select_definitions(cluster),
                                  latest.state->catalog.get_head().table_ids),
                    std::back_inserter(warnings_));
  return warnings_;
}

// A deposed leader's successor may have discarded its last versions.
DefinitionMap ReplicaSource::select_definitions(const ClusterView& cluster) {
  DefinitionMap definitions = cluster.fetch_definitions();
  program::CatalogVersion version = cluster.catalog.version;
  for (const bool is_deposed : {false, true}) {
    for (const auto& [shard, replica] : replicas_) {
      if (replica.is_deposed != is_deposed || replica.state->catalog.get_version() <= version) {
        continue;
      }
      DefinitionMap later = replica.list_current_definitions();
      warnings_.push_back(fmt::format(
          "the replica of site {} has DDL that no other site has, which is {}: {}", shard,
          is_deposed ? "ignored, because a later leader may have discarded it" : "applied",
          fmt::join(list_differences(definitions, later), ", ")));
      if (!is_deposed) {
        definitions = std::move(later);
        version = replica.state->catalog.get_version();
        later_catalog_ = &replica.state->catalog;
      }
    }
  }
  return definitions;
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

std::vector<TransactionId> ReplicaSource::list_unconfirmed_commits(
    const CommitIndex& survivors) const {
  std::vector<TransactionId> transactions;
  for (const auto& [shard, replica] : replicas_) {
    for (const auto& [slot, transaction] : replica.unconfirmed_commits) {
      // A participant's record of a commit is true.
      const auto is_at_participant = [&, home = shard, id = slot](const auto& entry) {
        return entry.first != home && entry.second.ledger.find_commit(id);
      };
      if (!survivors.find_commit(slot) && std::ranges::none_of(replicas_, is_at_participant)) {
        transactions.push_back(transaction);
      }
    }
  }
  std::ranges::sort(transactions);
  return transactions;
}

void ReplicaSource::complete_votes(const OutcomeFinder& find_outcome) {
  for (auto& [shard, replica] : replicas_) {
    replica.complete_home_blocks(find_outcome);
  }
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
    std::vector<const program::Table*> tables = get_match().get_tables();
    tables.push_back(get_match().find_table(program::kHoldOffsTable));
    for (const program::Table* const table : tables) {
      const program::KeyRange range = program::make_table_range(table->id);
      rows.visit_range({range.begin, range.end}, [&](const state::RowEntry& row) {
        const ByteView key = state::RowStore::Map::get_key(row);
        const ByteView stored = row.get_latest_row();
        if (stored.empty()) {
          return true;
        }
        if (table->id == program::kHoldOffsTable) {
          visit(replica.state->shard, {key, correct_hold_off(row, replica.state->clock)});
          return true;
        }
        if (ByteReader(stored).read_varint() <= table->columns.size()) {
          visit(replica.state->shard, {key, stored});
          return true;
        }
        // The cluster never had the last columns.
        Row values = decode_bytes<Row>(stored).value();
        values.resize(table->columns.size());
        visit(replica.state->shard, {key, encode_bytes(values)});
        return true;
      });
    }
  }
}

void ReplicaSource::visit_sensors(const SensorVisitor& visit) {
  for (const auto& [shard, replica] : replicas_) {
    const state::SensorStore& sensors = replica.state->rows.sensors;
    for (const auto& [id, stored] : sensors.get_tables()) {
      const program::Table* const table = get_match().find_table(id);
      if (table == nullptr) {
        continue;
      }
      const program::KeyRange range = program::make_table_range(id);
      sensors.visit_range(*stored, {range.begin, range.end}, true,
                          [&](ByteView /*key*/, const state::Version& latest) {
                            if (!latest.row.empty()) {
                              visit(*table, program::resize_stored_sample(
                                                *table, decode_bytes<Row>(latest.row).value()));
                            }
                            return true;
                          });
    }
  }
}

bool ReplicaSource::may_be_current() const {
  return std::ranges::none_of(replicas_, [](const auto& entry) { return entry.second.is_deposed; });
}

SavedState ReplicaSource::get_saved_state() const {
  SavedState saved;
  for (const auto& [shard, replica] : replicas_) {
    state::ShardState& state = *replica.state;
    saved.steady_time = std::max(saved.steady_time, state.clock.horizon + site::kHorizonLag);
    const auto catalog = compile_definitions(replica.list_current_definitions());
    state.episodes.visit_all([&](const state::RowEpisodes& row) {
      const ByteView sensor = state::EpisodeMap::get_key(row);
      const program::Table* const table = get_match().find_table(program::get_table_id(sensor));
      for (const state::Episode& episode : row.episodes) {
        const program::Rule* const rule = catalog->rules->find_rule(episode.rule);
        if (table != nullptr && rule != nullptr && rule->table == table->id &&
            shard::needs_saving(*rule, episode, kClusterVersion8)) {
          saved.episodes.push_back(
              shard::make_episode_row(state, *table, sensor, episode, state.clock.step_offset));
        }
      }
    });
    state.firings.visit_all([&](const state::Firing& firing) {
      if (!firing.lineage.is_shadow()) {
        saved.firings.push_back(
            shard::make_firing_row(get_site(state.shard), firing, state.clock.step_offset));
      }
    });
    for (std::uint64_t sequence = 0; sequence < state.arming.get_last_sequence();) {
      state::ArmingPage page = state.arming.read_page(sequence);
      sequence = page.last_sequence;
      for (program::ArmingChange& change : page.changes) {
        page.checked_changes.push_back({std::move(change)});
      }
      std::ranges::copy_if(page.checked_changes, std::back_inserter(saved.arming_changes),
                           [&](const program::CheckedChange& checked) {
                             return get_match().find_rule_name(checked.change.rule) != nullptr;
                           });
    }
  }
  return saved;
}

}  // namespace firmdb::recovery
