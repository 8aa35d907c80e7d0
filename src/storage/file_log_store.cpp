#include "storage/file_log_store.h"

#include <fmt/format.h>

#include <array>

#include "base/assert.h"
#include "storage/checkpoint_store.h"
#include "storage/data_directory.h"
#include "storage/log_writer.h"
#include "storage/status_file.h"

namespace firmdb::storage {
namespace {

using replication::Configuration;
using replication::WriteSequence;

constexpr Duration kFileCheckInterval = std::chrono::milliseconds(200);

/// Reads the entries of the segment that holds the entry at `index`.
ItemBatch load_entries(const SegmentSet& segments, LogIndex index) {
  const std::optional<std::filesystem::path> path = segments.find_segment(index);
  if (!path) {
    return {};
  }
  ItemBatch batch{File::open_direct(*path).read_all()};
  const ParsedSegment segment = parse_segment(get_view(batch.buffer)).value_or(ParsedSegment{});
  LogIndex first_index{};
  for (const LogRecord& record : segment.records) {
    if (const EntryRecord* entry = replay_record(record, first_index, batch.items)) {
      batch.items.push_back({static_cast<std::uint64_t>(entry->position.term), entry->payload});
    }
  }
  batch.first_number = to_number(first_index);
  return batch;
}

using ItemVisitor = std::function<void(ByteView)>;

/// Returns an item of `batch`, which `load_batch` first replaces if it lacks that.
ByteView fetch_item(ItemBatch& batch, std::uint64_t number, std::uint64_t version,
                    const std::function<ItemBatch()>& load_batch) {
  if (!batch.find_item(number, version)) {
    batch = load_batch();
  }
  const std::optional<ByteView> item = batch.find_item(number, version);
  if (!item) {
    throw std::runtime_error(fmt::format("cannot read log entry or checkpoint chunk {}", number));
  }
  return *item;
}

/// The arguments must outlive the result.
replication::StoredData make_stored_data(const CheckpointFile& checkpoint,
                                         const replication::RecoveredLog& log,
                                         const SegmentSet& segments) {
  const auto read_chunks = [&](const ItemVisitor& visit_chunk) {
    ItemBatch batch;
    for (std::uint64_t index = 0; index < checkpoint.header.info.chunk_count; ++index) {
      visit_chunk(fetch_item(batch, index, checkpoint.header.salt,
                             [&] { return load_chunks(checkpoint, index); }));
    }
  };
  const auto read_entries = [&](const ItemVisitor& visit_entry) {
    const LogPosition base = checkpoint.header.info.position;
    if (!log.continues_checkpoint(base)) {
      return;
    }
    ItemBatch batch;
    for (LogIndex index = base.index + 1; index < log.first_index + log.entry_terms.size();
         index = index + 1) {
      const auto term = static_cast<std::uint64_t>(log.entry_terms[index - log.first_index]);
      const ByteView entry =
          fetch_item(batch, to_number(index), term, [&] { return load_entries(segments, index); });
      if (!entry.empty()) {
        visit_entry(entry);
      }
    }
  };
  return {read_chunks, read_entries};
}

bool has_gap(const replication::RecoveredLog& log, const CheckpointScan& checkpoint_scan) {
  return !log.entry_terms.empty() &&
         log.first_index > checkpoint_scan.latest.header.info.position.index + 1;
}

std::string describe_corruption(const LogScan& log_scan, const CheckpointScan& checkpoint_scan) {
  if (!checkpoint_scan.corruption.empty()) {
    return checkpoint_scan.corruption;
  }
  const LogIndex checkpoint_index = checkpoint_scan.latest.header.info.position.index;
  if (log_scan.corruption.empty() && has_gap(log_scan.log, checkpoint_scan)) {
    return fmt::format("log entries {} to {} are missing", to_number(checkpoint_index + 1),
                       to_number(log_scan.log.first_index - 1));
  }
  return log_scan.corruption;
}

/// Gives a first entry or a checkpoint without a configuration the voters that IDENTITY names.
void add_first_configuration(ReplicaIndex replica_count, replication::RecoveredLog& log,
                             replication::CheckpointInfo& checkpoint) {
  const Configuration first =
      replication::make_stable_configuration(make_replica_range(replica_count));
  if (checkpoint.chunk_count != 0 && !checkpoint.configuration.is_known()) {
    checkpoint.configuration = first;
  }
  if (!log.entry_terms.empty() && log.first_index == LogIndex{1} &&
      (log.configurations.empty() || log.configurations.front().index != LogIndex{1})) {
    log.configurations.insert(log.configurations.begin(), {LogIndex{1}, first});
  }
}

class DirectoryStore final : public FileLogStore {
 public:
  explicit DirectoryStore(const FileLogStoreOptions& options)
      : options_(options),
        directory_(open_data_directory(options)),
        signals_(options.wake_event_loop),
        background_("firmdb-storage", signals_),
        segments_(options.directory, options.segment_bytes, background_) {}
  ~DirectoryStore() override { background_.stop_and_join(); }

  void recover_files(const FileLogStoreOptions& options) {
    wait_for_earlier_writes(options.directory, options.earlier_write_timeout);
    CheckpointScan checkpoint_scan = scan_checkpoints(options.directory);
    LogScan log_scan =
        scan_log(options.directory, checkpoint_scan.latest.header.info.position, segments_);
    const ReplicaIndex first_replica_count = read_first_replica_count(options);
    const bool is_sole_replica = options.replica_count == 1 || first_replica_count == 1;
    if (is_sole_replica && log_scan.corruption.empty()) {
      log_scan.corruption = describe_lost_end(options.directory, log_scan.tail);
    }
    if (const std::string corruption = describe_corruption(log_scan, checkpoint_scan);
        !corruption.empty()) {
      if (is_sole_replica) {
        throw std::runtime_error(corruption + ", and the shard has no other replica");
      }
      recovery_warning_ = corruption + "; the affected data is fetched from the other replicas";
    }
    if (has_earlier_format(options)) {
      write_identity(options, options.verify_old_data
                                  ? options.verify_old_data(make_stored_data(
                                        checkpoint_scan.latest, log_scan.log, segments_))
                                  : 0);
    }
    log_scan.log.site_incarnation = read_site_incarnation(options);
    discard_unusable_files(log_scan, checkpoint_scan);
    add_first_configuration(first_replica_count, log_scan.log, checkpoint_scan.latest.header.info);
    log_scan.log.has_discarded_data = std::filesystem::exists(get_discarded_directory(options));
    log_scan.log.file_state = renew_status_file(
        options.directory,
        log_scan.log.entry_terms.empty() && checkpoint_scan.latest.header.info.chunk_count == 0,
        log_scan.log.has_discarded_data);
    durable_next_branch_ = log_scan.log.file_state.next_branch;
    recovered_log_ = std::move(log_scan.log);
    checkpoints_.emplace(options.directory, std::move(checkpoint_scan.latest), background_);
    segments_.create_initial_spares(options.initial_spare_bytes);
    std::unique_ptr<WriteRing> ring = options.watch_descriptor ? WriteRing::try_create() : nullptr;
    if (ring) {
      options.watch_descriptor(ring->get_descriptor(), [this] { writer_->advance_writes(); });
    }
    writer_.emplace(std::move(log_scan.tail), segments_, signals_, options.min_sync_interval,
                    std::move(ring),
                    is_sole_replica ? std::optional<LogEndFile>(options.directory) : std::nullopt);
  }

  replication::RecoveredLog take_recovered_log() override { return std::move(recovered_log_); }

  replication::StoreProgress poll_progress() override {
    writer_->advance_writes();
    checkpoints_->collect_finished();
    schedule_file_check();
    for (ReadCursor& cursor : cursors_) {
      cursor.release_if_idle();
    }
    return {writer_->get_durable_sequence(), checkpoints_->get_current()->header.info,
            checkpoints_->can_write_chunk(), signals_.has_failed(), durable_next_branch_};
  }

  void write_site_incarnation(replication::SiteIncarnation incarnation) override {
    background_.post_task([this, incarnation] { write_identity(options_, incarnation); });
  }

  void write_accepted_version(ClusterVersion version) override {
    background_.post_task([this, version] { raise_accepted_version(options_, version); });
  }

  void write_file_state(replication::FileState state) override {
    background_.post_task([this, state] {
      write_status_file(options_.directory, state);
      durable_next_branch_ = state.next_branch;
    });
  }

  void remove_discarded_data() override {
    background_.post_task([this] {
      std::filesystem::remove_all(get_discarded_directory(options_));
      directory_.sync_contents();
    });
  }

  WriteSequence write_term(Term term) override { return writer_->append_record(TermRecord{term}); }
  WriteSequence append_entry(LogPosition position, ByteView payload) override {
    return writer_->append_record(EntryRecord{position, payload});
  }
  WriteSequence append_configuration(LogPosition position, ByteView payload,
                                     const Configuration& configuration) override {
    return writer_->append_record(ConfigurationRecord{{position, payload}, configuration});
  }
  WriteSequence clear_log() override { return writer_->append_record(ClearRecord{}); }
  void flush_writes() override { writer_->flush_records(); }
  void compact_log(LogIndex last_index) override { segments_.recycle_segments(last_index); }

  void begin_checkpoint(LogPosition position, const Configuration& configuration) override {
    checkpoints_->begin_checkpoint({.position = position, .configuration = configuration});
  }
  void write_checkpoint_chunk(ByteView chunk) override { checkpoints_->write_chunk(chunk); }
  void finish_checkpoint() override { checkpoints_->finish_checkpoint(); }

  std::optional<ByteView> read_entry(ReplicaIndex reader, LogPosition position) override {
    return read_item(
        reader, to_number(position.index), static_cast<std::uint64_t>(position.term),
        [this](std::uint64_t index) { return load_entries(segments_, LogIndex{index}); });
  }

  std::optional<ByteView> read_checkpoint_chunk(ReplicaIndex reader,
                                                std::uint64_t chunk_index) override {
    const std::shared_ptr<const CheckpointFile>& checkpoint = checkpoints_->get_current();
    return read_item(
        reader, chunk_index, checkpoint->header.salt, [checkpoint](std::uint64_t index) {
          return index < checkpoint->header.info.chunk_count ? load_chunks(*checkpoint, index)
                                                             : ItemBatch{};
        });
  }

  [[nodiscard]] std::string get_failure() const override { return signals_.get_failure(); }
  [[nodiscard]] std::string get_recovery_warning() const override { return recovery_warning_; }
  [[nodiscard]] DiskSpace get_disk_space() const override {
    const std::uint64_t capacity_bytes = capacity_bytes_;
    return {capacity_bytes, available_bytes_, checkpoints_->get_current()->header.info.byte_count};
  }
  [[nodiscard]] std::vector<std::pair<std::string_view, std::uint64_t>> get_counters()
      const override {
    return writer_->get_counters();
  }
  void set_min_write_duration(Duration duration) override {
    writer_->set_min_write_duration(duration);
  }
  void inject_write_error(int error_number) override { writer_->inject_write_error(error_number); }

 private:
  // Writes to a deleted file succeed, so nothing else would notice before the next start.
  /// Invariant: the next start finds no corruption in the files that remain, and returning the
  /// discarded ones restores the directory.
  void discard_unusable_files(LogScan& log_scan, const CheckpointScan& checkpoint_scan) {
    if (has_gap(log_scan.log, checkpoint_scan)) {
      std::ranges::copy(segments_.forget_segments(), std::back_inserter(log_scan.unusable_files));
      log_scan.log.entry_terms.clear();
      log_scan.log.configurations.clear();
      log_scan.tail.path.clear();
      log_scan.broken_segment.clear();
    }
    const bool is_corrupt = !recovery_warning_.empty();
    discard_files(options_, log_scan.unusable_files, is_corrupt);
    discard_files(options_, checkpoint_scan.unusable_files, is_corrupt);
    if (!log_scan.broken_segment.empty()) {
      discard_suffix(options_, log_scan.broken_segment, log_scan.tail.end.offset);
    }
    directory_.sync_contents();
  }

  void schedule_file_check() {
    const auto now = std::chrono::steady_clock::now();
    if (now < next_file_check_ || is_checking_files_.exchange(true)) {
      return;
    }
    next_file_check_ = now + kFileCheckInterval;
    background_.post_task([this, checkpoint = checkpoints_->get_current()] {
      std::vector<std::filesystem::path> paths = segments_.list_segments();
      if (!checkpoint->path.empty()) {
        paths.push_back(checkpoint->path);
      }
      check_files_exist(options_, directory_, std::move(paths));
      std::error_code error;
      if (const auto space = std::filesystem::space(options_.directory, error); !error) {
        available_bytes_ = space.available;
        capacity_bytes_ = space.capacity;
      }
      is_checking_files_ = false;
    });
  }

  template <typename Loader>
  std::optional<ByteView> read_item(ReplicaIndex reader, std::uint64_t number,
                                    std::uint64_t version, Loader load_batch) {
    ReadCursor& cursor = cursors_.at(reader);
    const std::optional<ByteView> item = cursor.find_item(number, version);
    if (!item) {
      cursor.start_load(number, version, background_,
                        std::bind_front(std::move(load_batch), number));
    } else if (const std::optional<std::uint64_t> next_number = cursor.take_read_ahead_number()) {
      cursor.start_read_ahead(background_, std::bind_front(std::move(load_batch), *next_number));
    }
    return item;
  }

  const FileLogStoreOptions options_;
  File directory_;
  StoreSignals signals_;
  WorkerThread background_;
  SegmentSet segments_;
  std::optional<CheckpointStore> checkpoints_;
  std::optional<LogWriter> writer_;
  std::array<ReadCursor, kMaxReplicaCount> cursors_;
  replication::RecoveredLog recovered_log_;
  std::string recovery_warning_;
  std::chrono::steady_clock::time_point next_file_check_;
  std::atomic<bool> is_checking_files_ = false;
  std::atomic<std::uint64_t> available_bytes_ = 0;
  std::atomic<std::uint64_t> capacity_bytes_ = 0;
  std::atomic<replication::BranchId> durable_next_branch_ = 0;
};

}  // namespace

std::variant<std::unique_ptr<FileLogStore>, std::string> open_file_log_store(
    const FileLogStoreOptions& options) {
  FIRMDB_ASSERT(options.segment_bytes > 0 && options.segment_bytes % kBlockBytes == 0);
  try {
    auto store = std::make_unique<DirectoryStore>(options);
    store->recover_files(options);
    return store;
  } catch (const std::runtime_error& error) {
    return fmt::format("cannot use data directory {}: {}", options.directory, error.what());
  }
}

std::string read_data_directory(
    const std::filesystem::path& directory,
    const std::function<void(ShardId, const replication::StoredData&, LogPosition)>& visit) {
  try {
    const FileLogStoreOptions options{.directory = directory, .wake_event_loop = [] {}};
    const ShardId shard = read_identity_shard(options);
    File lock = File::open_directory(directory);
    if (!lock.try_lock()) {
      throw std::runtime_error("it is locked by another process: stop its node");
    }
    StoreSignals signals(options.wake_event_loop);
    WorkerThread background("firmdb-storage", signals);
    SegmentSet segments(directory, options.segment_bytes, background);
    const CheckpointScan checkpoints = scan_checkpoints(directory);
    LogPosition end = checkpoints.latest.header.info.position;
    const LogScan scan = scan_log(directory, end, segments);
    if (has_gap(scan.log, checkpoints)) {
      throw std::runtime_error(describe_corruption(scan, checkpoints));
    }
    if (!scan.log.entry_terms.empty() && scan.log.continues_checkpoint(end)) {
      end = {scan.log.entry_terms.back(), scan.log.first_index + (scan.log.entry_terms.size() - 1)};
    }
    visit(shard, make_stored_data(checkpoints.latest, scan.log, segments), end);
    return describe_corruption(scan, checkpoints);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("cannot use data directory {}: {}", directory.string(), error.what()));
  }
}

}  // namespace firmdb::storage
