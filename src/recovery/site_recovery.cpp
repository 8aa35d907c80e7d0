#include "recovery/site_recovery.h"

#include <fmt/ranges.h>

#include "client/definitions.h"
#include "recovery/recovery_plan.h"
#include "recovery/settlement.h"
#include "recovery/state_loader.h"

namespace firmdb::recovery {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(20);
/// A large catalog takes seconds to copy and compile.
constexpr int kMaxPollCount = std::chrono::minutes(5) / kPollInterval;
constexpr int kMaxSilencePollCount = std::chrono::milliseconds(300) / kPollInterval;
constexpr std::size_t kLoadStepBytes = std::size_t{32} << 10U;
constexpr std::size_t kParallelLoadStepCount = 32;
constexpr std::uint64_t kRowsPerProgressLine = 500'000;

class SiteRecovery {
 public:
  SiteRecovery(Environment& environment, const RecoveryOptions& options, RowSource& source)
      : environment_(environment),
        options_(options),
        source_(source),
        lost_shards_(select_shards(options, true)),
        survivors_(select_shards(options, false)),
        caller_(environment, lost_shards_) {}

  void run_to_completion() {
    check_lost_sites(options_);
    survey_survivors();
    ClusterView cluster = make_cluster_view(options_, lost_shards_, surveys_);
    cluster.fetch_definitions = [this] { return fetch_definitions(); };
    // A site that is heard is either not lost, or already recovered.
    if (!options_.is_dry_run || find_heard_shard(surveys_)) {
      successors_ = caller_.run_step(lost_shards_, state::SurveyStep{});
      fences_ = plan_fences(cluster, surveys_, successors_, source_.describe_source(),
                            fetch_claimed_generation());
      caller_.set_fence(fences_.front().generation, fences_.front().digest);
    }
    // Invariant: a repeated command derives the same rows, although the successors are heard.
    for (const state::ShardFence& fence : fences_) {
      cluster.heard_terms[fence.shard] = get_heard_term(fence);
    }
    warnings_ = source_.attach_cluster(cluster);
    if (!options_.is_dry_run) {
      // An adoption follows the settlement.
      if (!find_recovery_timestamp()) {
        fence_and_settle();
      }
      adopt_successors();
    }
    SavedStateLoader saved_state = report_losses();
    if (!options_.is_dry_run) {
      copy_catalog();
      load_rows();
      saved_state.load_state(caller_, list_loading_shards());
      caller_.run_step(lost_shards_, state::AdmissionRecord{});
      check_fences(caller_.run_step(survivors_, state::SurveyStep{}));
      print_progress("Site {} serves again.", fmt::join(options_.lost_sites, ", "));
    }
  }

 private:
  /// True if an earlier command has recovered all lost shards, so that no silence will follow.
  bool are_successors_admitted() {
    return std::ranges::all_of(caller_.run_step(lost_shards_, state::SurveyStep{}),
                               [](const auto& entry) {
                                 const state::RecoveryState& recovery = entry.second.recovery;
                                 return recovery.disk_incarnation != 0 && !recovery.is_loading;
                               });
  }

  // A leader that has just been elected counts every contact as heard, until a silence shows.
  void survey_survivors() {
    surveys_ = caller_.run_step(survivors_, state::SurveyStep{});
    if (!options_.is_dry_run && find_heard_shard(surveys_) && are_successors_admitted()) {
      return;
    }
    for (int count = 0; count < kMaxSilencePollCount && find_heard_shard(surveys_); ++count) {
      environment_.sleep_for(kPollInterval);
      surveys_ = caller_.run_step(survivors_, state::SurveyStep{});
    }
  }

  template <typename... Arguments>
  void print_progress(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    environment_.print_progress(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  /// Set once a successor is adopted.
  [[nodiscard]] std::optional<Timestamp> find_recovery_timestamp() const {
    for (const auto& [shard, survey] : successors_) {
      if (survey.recovery.disk_incarnation != 0) {
        return survey.recovery.recovered_at;
      }
    }
    return std::nullopt;
  }

  [[nodiscard]] state::VersionRecord get_version() const { return make_adoption(surveys_).version; }

  DefinitionMap fetch_definitions() {
    const auto& [donor, survey] = *std::ranges::max_element(
        surveys_, {}, [](const auto& entry) { return entry.second.catalog.version; });
    // Another shard of the site may answer.
    for (int poll_count = 0; poll_count < kMaxSilencePollCount; ++poll_count) {
      Result<CatalogSnapshot> result = environment_.fetch_catalog(get_site(donor));
      if (auto* const catalog = std::get_if<CatalogSnapshot>(&result); catalog == nullptr) {
        throw std::runtime_error(fmt::format("site {} does not return its definitions: {}", donor,
                                             std::get<Error>(result).message));
      } else if (catalog->version >= survey.catalog.version) {
        return index_definitions(client::to_catalog_source(std::move(*catalog)).definitions);
      }
      environment_.sleep_for(kPollInterval);
    }
    throw std::runtime_error(fmt::format(
        "the shards of site {} have different definitions: repeat this", get_site(donor)));
  }

  /// Returns 0 unless there is a fence to continue with, for successors that are not adopted.
  state::Generation fetch_claimed_generation() {
    state::Generation generation = 0;
    const bool is_fenced = std::ranges::any_of(surveys_, [&](const auto& entry) {
      return entry.second.recovery.get_generation(lost_shards_.front()) != 0;
    });
    if (is_fenced && get_version().active >= kClusterVersion8 && !find_recovery_timestamp()) {
      for (const state::ShardDetails& details :
           caller_.fetch_details(lost_shards_, state::DetailStep{})) {
        generation = std::max(generation, details.claim.generation);
      }
    }
    return generation;
  }

  // Invariant: a command that was delayed after its surveys fences no site that has been adopted.
  void claim_successors() {
    const state::ClaimStep step{{fences_.front().generation, fences_.front().digest},
                                get_version()};
    if (step.version.active < kClusterVersion8) {
      return;
    }
    for (const state::ShardDetails& details : caller_.fetch_details(lost_shards_, step)) {
      if (details.claim != step.claim) {
        throw std::runtime_error("another recovery is in progress at the new nodes");
      }
    }
  }

  SavedStateLoader report_losses() {
    const std::optional<Timestamp> recovered_at = find_recovery_timestamp();
    Settlement settlement(environment_, caller_, lost_shards_, surveys_, source_);
    LossReport report = settlement.make_report(recovered_at);
    report.warnings = warnings_;
    const ClusterVersion version = get_version().active;
    SavedStateLoader saved_state(
        source_, version, recovered_at.value_or(make_adoption(surveys_).recovered_at), report);
    // After an admission, the handoffs are the successor's.
    if (version >= kClusterVersion8 && (!recovered_at || !list_loading_shards().empty())) {
      list_handoffs(caller_.fetch_details(survivors_, state::DetailStep{}), report);
    }
    options_.on_report(report);
    return saved_state;
  }

  /// `surveys` must have the fences of this recovery.
  void check_fences(const Surveys& surveys) const {
    for (const auto& [shard, survey] : surveys) {
      for (const state::ShardFence& fence : fences_) {
        const state::ShardFence logged = survey.recovery.get_fence(fence.shard);
        if (logged.generation != fence.generation || logged.digest != fence.digest) {
          throw std::runtime_error(
              fmt::format("another recovery of site {} is in progress at site {}",
                          get_site(fence.shard), shard));
        }
      }
    }
  }

  void fence_and_settle() {
    print_progress("Fencing the lost site at {} shards.", survivors_.size());
    claim_successors();
    check_fences(caller_.run_step(survivors_, state::ShardFenceRecord{fences_}));
    print_progress("Settling its transactions.");
    Settlement(environment_, caller_, lost_shards_,
               caller_.run_step(survivors_, state::SurveyStep{}), source_)
        .settle_slots();
  }

  void adopt_successors() {
    surveys_ = caller_.run_step(survivors_, state::SurveyStep{});
    check_fences(surveys_);
    state::AdoptionRecord record = make_adoption(surveys_);
    record.recovered_at = find_recovery_timestamp().value_or(
        std::max(record.recovered_at, source_.get_max_timestamp()));
    successors_ = caller_.run_step(lost_shards_, record);
    check_fences(successors_);
  }

  [[nodiscard]] std::vector<ShardId> list_loading_shards() const {
    std::vector<ShardId> shards = lost_shards_;
    std::erase_if(shards,
                  [&](ShardId shard) { return !successors_.at(shard).recovery.is_loading; });
    return shards;
  }

  // Invariant: a successor has every version that a survivor has before it orders another one.
  void copy_catalog() {
    const auto& [donor, survey] = *std::ranges::max_element(surveys_, {}, [](const auto& entry) {
      return std::pair(entry.second.catalog.version, entry.second.arming_sequence);
    });
    const std::vector<state::CatalogChunk> chunks = source_.list_catalog_chunks();
    const program::CatalogVersion version =
        chunks.empty() ? survey.catalog.version : chunks.back().head->version;
    print_progress("Copying catalog version {}.", version);
    const std::vector<ShardId> shards = list_loading_shards();
    for (int poll_count = 0; poll_count < kMaxPollCount; ++poll_count) {
      const Surveys replies = caller_.run_step(
          shards, state::CatchUpStep{donor, version, survey.arming_sequence, chunks.empty()});
      if (std::ranges::all_of(replies, &state::ShardSurvey::is_caught_up,
                              &Surveys::value_type::second)) {
        return;
      }
      check_fences(caller_.run_steps({{donor, state::SurveyStep{}}}));
      for (const state::CatalogChunk& chunk : chunks) {
        caller_.run_step(shards, chunk);
      }
      environment_.sleep_for(kPollInterval);
    }
    throw std::runtime_error(
        fmt::format("the new nodes cannot copy the catalog from site {}: check that every copy of "
                    "the cluster file has their addresses, and repeat this",
                    donor));
  }

  void load_rows() {
    print_progress("Loading {}.", source_.describe_source());
    absl::btree_map<ShardId, ByteWriter> open_parts;
    for (const ShardId shard : list_loading_shards()) {
      open_parts[shard];
    }
    std::deque<Bytes> parts;
    ShardSteps steps;
    const auto finish_part = [&](ShardId shard, ByteWriter& part) {
      steps.emplace_back(shard, state::LoadRecord{parts.emplace_back(part.get_view())});
      part.clear();
    };
    std::uint64_t row_count = 0;
    source_.visit_rows([&](ShardId shard, const state::LoadedRow& row) {
      const auto part = open_parts.find(shard);
      if (part == open_parts.end()) {
        return;
      }
      encode_to(part->second, row);
      if (part->second.size() >= kLoadStepBytes) {
        finish_part(shard, part->second);
      }
      if (steps.size() == kParallelLoadStepCount) {
        caller_.run_steps(std::exchange(steps, {}));
        parts.clear();
      }
      if (++row_count % kRowsPerProgressLine == 0) {
        print_progress("{} rows so far.", row_count);
      }
    });
    for (auto& [shard, part] : open_parts) {
      finish_part(shard, part);
    }
    caller_.run_steps(steps);
    print_progress("Loaded {} rows.", row_count);
  }

  Environment& environment_;
  const RecoveryOptions& options_;
  RowSource& source_;
  const std::vector<ShardId> lost_shards_;
  const std::vector<ShardId> survivors_;
  ShardCaller caller_;
  /// The latest ones of the survivors, and of the new nodes.
  Surveys surveys_;
  Surveys successors_;
  std::vector<state::ShardFence> fences_;
  std::vector<std::string> warnings_;
};

}  // namespace

void recover_sites(Environment& environment, const RecoveryOptions& options, RowSource& source) {
  SiteRecovery(environment, options, source).run_to_completion();
}

}  // namespace firmdb::recovery
