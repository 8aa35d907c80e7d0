#include <absl/algorithm/container.h>

#include <fstream>

#include "backup/backup_file.h"
#include "bench/checker/snapshot.h"
#include "bench/cli/commands.h"
#include "bench/cli/history_transfer.h"
#include "bench/driver/database_setup.h"

namespace firmdb::bench {
namespace {

Timestamp read_backup_timestamp(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) {
    throw std::system_error(errno, std::generic_category(), "cannot read " + path.string());
  }
  return backup::BackupReader(file).get_header().timestamp;
}

}  // namespace

int execute_check_restore(const CheckRestoreArguments& arguments, std::ostream& log) {
  checker::Snapshot snapshot{.timestamp = read_backup_timestamp(arguments.backup_file)};
  const checker::History history = load_history(arguments.record_file);
  const Trace trace = checker::regenerate_trace(history.source);
  const std::unique_ptr<Client> client =
      get_or_throw(Client::connect({.cluster_file = arguments.cluster_file}), "connecting");
  std::size_t change_count = 0;
  std::ptrdiff_t included_count = 0;
  for (const SiteRecord& record : history.sites) {
    snapshot.site_rows.push_back(scan_keys(*client, trace, record.site, history.epoch));
    change_count += record.changes.size();
    included_count += absl::c_count_if(record.changes, [&](const ChangeRecord& change) {
      return change.timestamp <= snapshot.timestamp;
    });
  }
  const checker::CheckResult result = checker::check_snapshot(trace, history, snapshot);
  for (const checker::Violation& violation : result.examples) {
    log << violation.message << '\n';
  }
  const std::uint64_t violation_count = result.get_violation_count();
  log << fmt::format("{}: {} violations; the backup's timestamp covers {} of {} row changes\n",
                     violation_count == 0 ? "PASS" : "FAIL", violation_count, included_count,
                     change_count);
  return violation_count == 0 ? kExitPassed : kExitFailed;
}

}  // namespace firmdb::bench
