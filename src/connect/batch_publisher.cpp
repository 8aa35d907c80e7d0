#include "connect/batch_publisher.h"

#include <fmt/format.h>

#include "base/milliseconds.h"
#include "net/clocks.h"

namespace firmdb::connect {
namespace {

constexpr Duration kMaxClockLead = std::chrono::milliseconds(100);

/// A site does not say whose rows it ignored or rejected, so this names the device. It drops no
/// row, because this machine's clock may be the wrong one.
void check_sample_age(Metrics& metrics, const std::string& device, const program::Table& table,
                      WallTime sampled_at, WallTime arrived_at) {
  if (sampled_at < arrived_at - table.valid_for || sampled_at > arrived_at + kMaxClockLead) {
    const Milliseconds age =
        Milliseconds(arrived_at.time_since_epoch()) - Milliseconds(sampled_at.time_since_epoch());
    metrics.report_error(
        device, "timestamp",
        fmt::format("a sample's age on arrival is {:.0f} ms; valid_for of \"{}\" is {} ms",
                    age.count(), table.name, Milliseconds(table.valid_for).count()));
  }
}

void add_delays(DelayHistogram& histogram, const std::vector<WallTime>& arrival_times) {
  const WallTime now = net::read_wall_clock();
  for (const WallTime arrived_at : arrival_times) {
    histogram.add_delay(now - arrived_at);
  }
}

void count_result(Metrics& metrics, const std::string& table, const PublishResult& result) {
  for (const auto& [name, count] : {std::pair("accepted", result.accepted_count),
                                    {"ignored", result.ignored_count},
                                    {"rejected", result.rejected_count},
                                    {"unacknowledged", result.unacknowledged_count}}) {
    if (count > 0) {
      metrics.get_counter("rows_total", "result", name) += count;
    }
  }
  if (result.error) {
    metrics.report_error("table " + table, to_string(result.error->reason), result.error->message);
  }
}

}  // namespace

void BatchPublisher::add_row(const std::string& device, const RowMapping& mapping, Row row,
                             WallTime arrived_at) {
  const program::Table& table = *mapping.table;
  if (const auto* sampled_at = std::get_if<WallTime>(&row[table.time_column])) {
    check_sample_age(context_.metrics, device, table, *sampled_at, arrived_at);
  }
  Batch& batch = batches_[table.id];
  batch.table = &table;
  while (batch.column_names.size() < row.size()) {
    batch.column_names.push_back(table.columns[batch.column_names.size()].name);
  }
  batch.rows.push_back(std::move(row));
  batch.arrival_times.push_back(arrived_at);
}

void BatchPublisher::publish_rows() {
  for (auto& [id, batch] : batches_) {
    if (!batch.rows.empty()) {
      publish_batch(batch);
    }
  }
}

void BatchPublisher::publish_batch(Batch& batch) {
  const auto arrival_times =
      std::make_shared<const std::vector<WallTime>>(std::exchange(batch.arrival_times, {}));
  context_.client.publish_columns(batch.table->name, batch.column_names,
                                  std::exchange(batch.rows, {}),
                                  [&metrics = context_.metrics, table = batch.table->name,
                                   arrival_times](PublishResult&& result) {
                                    add_delays(metrics.acknowledgement_delay, *arrival_times);
                                    count_result(metrics, table, result);
                                  });
  // The I/O thread alternates between tasks and clients, so the inner task follows the publication.
  context_.io_thread.schedule_task({}, [context = context_, arrival_times] {
    context.io_thread.schedule_task({}, [&metrics = context.metrics, arrival_times] {
      add_delays(metrics.forward_delay, *arrival_times);
    });
  });
}

}  // namespace firmdb::connect
