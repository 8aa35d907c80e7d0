// A FileLogStore in a temporary directory, with blocking versions of its operations.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "storage/file_log_store.h"
#include "tests/support/temporary_directory.h"

namespace firmdb::storage {

using replication::LogIndex;
using replication::LogPosition;
using replication::Term;

inline constexpr replication::Configuration kConfiguration{
    make_replica_range(3), make_replica_set({1, 2, 4}), replication::ChangePhase::kJoint};

class StoreFixture : public testing::Test {
 protected:
  StoreFixture() {
    options_ = {.directory = root_.get_path() / "site" / "node",
                .cluster_name = "grid",
                .node = {4, 1},
                .replica_count = 3,
                .watch_descriptor = [](int, const auto&) {},
                .segment_bytes = 16384};
  }

  /// Closes the store, if it is open, and opens it. Returns the error message, or "".
  std::string try_reopen() {
    store_.reset();
    auto result = open_file_log_store(options_);
    if (const auto* error = std::get_if<std::string>(&result)) {
      return *error;
    }
    store_ = std::move(std::get<0>(result));
    recovered_ = store_->take_recovered_log();
    return "";
  }

  void reopen_store() {
    if (const std::string error = try_reopen(); !error.empty()) {
      throw std::runtime_error(error);
    }
  }

  template <typename Condition>
  void wait_until(Condition condition) {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
    while (!condition(store_->poll_progress())) {
      if (std::chrono::steady_clock::now() > deadline) {
        throw std::runtime_error("timeout; store failure: " + store_->get_failure());
      }
      std::this_thread::sleep_for(std::chrono::microseconds(100));
    }
  }

  void sync_through(replication::WriteSequence sequence) {
    store_->flush_writes();
    wait_until([&](const auto& progress) { return progress.durable_sequence >= sequence; });
  }

  static Bytes make_payload(std::uint32_t term, std::uint64_t index) {
    return "<" + std::to_string(term) + ":" + std::to_string(index) + ">" + Bytes(1000, 'x');
  }

  /// Writes each entry in its own frame.
  void write_entries(std::uint32_t term, std::uint64_t first, std::uint64_t last) {
    for (std::uint64_t index = first; index <= last; ++index) {
      sync_through(store_->append_entry({Term{term}, LogIndex{index}}, make_payload(term, index)));
    }
  }

  Bytes read_entry(std::uint32_t term, std::uint64_t index) {
    return wait_for_read([&] { return store_->read_entry(0, {Term{term}, LogIndex{index}}); });
  }

  Bytes read_chunk(std::uint64_t chunk_index) {
    return wait_for_read([&] { return store_->read_checkpoint_chunk(1, chunk_index); });
  }

  void write_chunks(std::uint64_t index, const std::vector<Bytes>& chunks) {
    store_->begin_checkpoint({Term{1}, LogIndex{index}}, kConfiguration);
    for (const Bytes& chunk : chunks) {
      wait_until([](const auto& progress) { return progress.can_write_chunk; });
      store_->write_checkpoint_chunk(chunk);
    }
  }

  void write_checkpoint(std::uint64_t index, const std::vector<Bytes>& chunks) {
    write_chunks(index, chunks);
    store_->finish_checkpoint();
    wait_until([&](const auto& progress) {
      return progress.checkpoint.position.index == LogIndex{index};
    });
  }

  /// The index after the last recovered entry.
  [[nodiscard]] std::uint64_t get_recovered_end() const {
    return static_cast<std::uint64_t>(recovered_.first_index) + recovered_.entry_terms.size();
  }

  /// The file that contains `text`, and the offset of `text` in it.
  [[nodiscard]] std::pair<std::filesystem::path, std::size_t> find_text(ByteView text) const {
    for (const auto& item : std::filesystem::directory_iterator(options_.directory)) {
      const Bytes contents = item.is_directory() ? "" : test_support::read_file(item.path());
      if (const std::size_t offset = contents.find(text); offset != Bytes::npos) {
        return {item.path(), offset};
      }
    }
    throw std::runtime_error("no file contains " + Bytes(text));
  }

  void corrupt_text(ByteView text) const {
    const auto [path, offset] = find_text(text);
    std::fstream stream(path, std::ios::binary | std::ios::in | std::ios::out);
    stream.seekp(static_cast<std::streamoff>(offset)).put('!');
  }

  test_support::TemporaryDirectory root_;
  FileLogStoreOptions options_;
  std::unique_ptr<FileLogStore> store_;
  replication::RecoveredLog recovered_;

 private:
  template <typename Read>
  Bytes wait_for_read(Read read) {
    std::optional<ByteView> data;
    wait_until([&](const auto& /*progress*/) { return (data = read()).has_value(); });
    return Bytes(*data);
  }
};

}  // namespace firmdb::storage
