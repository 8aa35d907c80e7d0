// One PostgreSQL primary, and the driver's event loop at its site.
#pragma once

#include "bench/postgres/connection_pool.h"
#include "bench/workload/trace.h"

namespace firmdb::postgres {

/// journal/postgresql-comparison.md has the measurements behind the defaults.
struct Tuning {
  /// Connections of each site that prepare transactions.
  std::size_t pool_size = 96;
  /// Each attempt draws its lock_timeout from half to one and a half times this, so that a
  /// deadlock between sites usually aborts only one of its transactions.
  double lock_timeout_ms = 30;
  /// Delays the prepare of a nearer site by this share of the difference in round trips.
  /// 0: all are sent together. 0.5: they arrive together. 1: their votes arrive together.
  double stagger_ratio = 1;
};

class Site {
 public:
  /// Replaces the table `item` with the workload's initial rows, and opens the pools.
  Site(const std::string& parameters, const bench::Workload& workload, const Tuning& tuning);

  /// Blocks, and returns the sum of the first column.
  std::int64_t fetch_total(const std::string& sql) { return control_.execute_query(sql).total; }

  boost::asio::io_context& get_io_context() { return io_; }
  /// These connections have the statements that format_prepare() uses, and may wait for locks.
  ConnectionPool& get_prepare_pool() { return prepare_pool_; }
  /// Commits at an action's origin. They are its decision record, so they wait for a standby.
  ConnectionPool& get_decision_pool() { return decision_pool_; }
  /// Other commits and rollbacks. Recovery can repeat them, so they wait for no standby.
  ConnectionPool& get_release_pool() { return release_pool_; }

 private:
  boost::asio::io_context io_{1};
  Connection control_;
  ConnectionPool prepare_pool_;
  ConnectionPool decision_pool_;
  ConnectionPool release_pool_;
};

/// One message that begins, executes and prepares the part of an action at `site`. It returns the
/// new balance of each key that gives.
std::string format_prepare(const bench::Trace& trace, const bench::Event& event,
                           bench::ActionIndex index, SiteId site, int lock_timeout_ms,
                           std::string_view global_id);

}  // namespace firmdb::postgres
