#include "tests/replication/test_node.h"

namespace firmdb::replication {

TestNode::TestNode(ReplicaIndex index, ReplicaSet listed_replicas, const ReplicaOptions& options,
                   std::uint64_t seed, Network& network, LogStore& store, const TestLoad& load,
                   HistoryChecker& checker)
    : load_(load),
      checker_(checker),
      process_id_(seed),
      replica_({0, index}, listed_replicas, options, seed, network, store, *this),
      next_id_(seed) {}

void TestNode::on_message(PeerId peer, ByteView message, Instant now) {
  replica_.on_message(to_node_id(peer).replica, message, now);
}

MonotonicTime TestNode::poll(Instant now) {
  const bool has_load = load_.proposal_interval > Duration::zero();
  if (is_serving_ && has_load && now.monotonic >= next_proposal_) {
    next_proposal_ = now.monotonic + load_.proposal_interval;
    propose_next_entry();
  }
  const MonotonicTime next_poll = replica_.poll(now);
  if (is_serving_ && stale_round_) {
    check_property(replica_.get_confirmed_round() < *stale_round_, "deposed leader confirmed");
  }
  return is_serving_ && has_load ? std::min(next_poll, next_proposal_) : next_poll;
}

void TestNode::propose_next_entry() {
  Bytes entry = encode_bytes(++next_id_);
  entry.resize(load_.entry_bytes);
  replica_.propose_entry(entry);
  unapplied_proposals_.push_back(std::move(entry));
  const std::uint64_t round = replica_.request_confirmation();
  check_property(round > replica_.get_confirmed_round(), "round confirmed before its request");
  if (!stale_round_ && checker_.get_last_led_term() > replica_.get_term()) {
    stale_round_ = round;
  }
}

std::uint64_t TestNode::get_counter(std::string_view name) const {
  const auto counters = replica_.get_status().counters;
  return std::map(counters.begin(), counters.end()).at(name);
}

void TestNode::apply_entry(ByteView entry) {
  check_property(!restore_, "entry applied during a restore");
  if (is_serving_) {
    check_property(!unapplied_proposals_.empty() && unapplied_proposals_.front() == entry,
                   "a leader applied an entry that is not its next proposal");
    unapplied_proposals_.pop_front();
  }
  work_time_ += load_.apply_time;
  state_ = get_next_state(state_, entry);
  checker_.record_state(state_, replica_.get_term());
}

void TestNode::on_leadership_gained(Term term) {
  check_property(!is_serving_ && !restore_, "leadership gained in the wrong state");
  checker_.record_leader(term, process_id_);
  checker_.record_leadership_gain(state_, term);
  is_serving_ = true;
}

void TestNode::on_leadership_lost() {
  check_property(is_serving_, "leadership lost twice");
  is_serving_ = false;
  unapplied_proposals_.clear();
  stale_round_.reset();
}

void TestNode::begin_snapshot() {
  check_property(!snapshot_ && !restore_, "snapshot started in the wrong state");
  snapshot_ = SnapshotChunk{++next_id_, 0, state_, Bytes(load_.snapshot_chunk_bytes, 's')};
}

bool TestNode::write_snapshot_chunk(ByteWriter& chunk) {
  encode_to(chunk, snapshot_.value());
  if (++snapshot_->chunk_index == load_.snapshot_chunk_count) {
    snapshot_.reset();
  }
  return !snapshot_;
}

void TestNode::begin_restore() {
  check_property(!snapshot_ && !is_serving_, "restore started in the wrong state");
  restore_ = SnapshotChunk{};
}

bool TestNode::restore_chunk(ByteView encoded) {
  const SnapshotChunk chunk = decode_bytes<SnapshotChunk>(encoded).value();
  check_property(chunk.chunk_index == restore_.value().chunk_index &&
                     (chunk.chunk_index == 0 || chunk.snapshot_id == restore_->snapshot_id),
                 "chunks are out of order or from two snapshots");
  work_time_ += load_.apply_time;
  restore_ = chunk;
  ++restore_->chunk_index;
  return true;
}

void TestNode::finish_restore() {
  check_property(restore_.value().chunk_index == load_.snapshot_chunk_count, "chunks are missing");
  state_ = restore_->state;
  restore_.reset();
  checker_.record_state(state_, replica_.get_term());
}

}  // namespace firmdb::replication
