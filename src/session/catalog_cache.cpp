#include "session/catalog_cache.h"

#include <fmt/format.h>

#include "client/definitions.h"
#include "firmdb/blocking.h"
#include "session/sql_error.h"
#include "sql/compiler.h"

namespace firmdb::session {
namespace {

/// Longer than a failover.
constexpr Duration kMaxHomeSilence = std::chrono::milliseconds(200);

[[noreturn]] void throw_timeout_error() {
  throw SqlError(Error{Reason::kDeadlineMissed, "could not load the catalog before the deadline"});
}

CatalogPointer wait_for_compilation(const std::shared_future<Result<CatalogPointer>>& catalog,
                                    CatalogCache::Timeout timeout) {
  if (timeout && catalog.wait_for(*timeout) != std::future_status::ready) {
    throw_timeout_error();
  }
  return get_or_throw(catalog.get());
}

}  // namespace

SqlError make_undefined_table_error(std::string_view name) {
  return {sqlstate::kUndefinedTable, fmt::format("table \"{}\" does not exist", name)};
}

std::shared_future<Result<CatalogPointer>> CatalogCache::get_current_compilation() {
  const std::lock_guard lock(mutex_);
  return version_ >= std::pair(client_.get_history_loss_count(), client_.get_catalog_version())
             ? catalog_
             : decltype(catalog_)();
}

CatalogPointer CatalogCache::get_catalog(Timeout timeout) {
  const auto catalog = get_current_compilation();
  return catalog.valid() ? wait_for_compilation(catalog, timeout) : fetch_catalog(timeout);
}

CatalogPointer CatalogCache::fetch_catalog(Timeout timeout) {
  const auto started_at = std::chrono::steady_clock::now();
  const std::uint64_t history_loss_count = client_.get_history_loss_count();
  Future<Result<CatalogSnapshot>> future = request_schema();
  if (timeout) {
    if (!future.is_ready(*timeout)) {
      throw_timeout_error();
    }
    *timeout -= std::chrono::floor<Duration>(std::chrono::steady_clock::now() - started_at);
  }
  return adopt_schema(get_or_throw(future.wait_for_result()), history_loss_count, timeout);
}

Future<Result<CatalogSnapshot>> CatalogCache::request_schema() {
  Future<Result<CatalogSnapshot>> future;
  client_.fetch_schema(future.get_callback());
  return future;
}

bool CatalogCache::is_home_silent() {
  const std::lock_guard lock(mutex_);
  if (overdue_fetch_ && overdue_fetch_->is_ready()) {
    if (std::holds_alternative<Error>(overdue_fetch_->wait_for_result())) {
      overdue_fetch_ = request_schema();
    } else {
      overdue_fetch_.reset();
    }
  }
  return overdue_fetch_.has_value();
}

CatalogPointer CatalogCache::fetch_catalog_if_reachable(Timeout timeout) {
  if (!is_home_silent()) {
    const std::uint64_t history_loss_count = client_.get_history_loss_count();
    Future<Result<CatalogSnapshot>> future = request_schema();
    if (future.is_ready(std::min(timeout.value_or(kMaxHomeSilence), kMaxHomeSilence))) {
      const Result<CatalogSnapshot> result = future.wait_for_result();
      if (const auto* schema = std::get_if<CatalogSnapshot>(&result)) {
        return adopt_schema(*schema, history_loss_count, timeout);
      }
    } else {
      const std::lock_guard lock(mutex_);
      overdue_fetch_ = std::move(future);
    }
  }
  return get_catalog(timeout);
}

CatalogPointer CatalogCache::adopt_schema(const CatalogSnapshot& schema,
                                          std::uint64_t history_loss_count, Timeout timeout) {
  auto source = client::to_catalog_source(schema);
  std::unique_lock lock(mutex_);
  if (const std::pair version(history_loss_count, source.version);
      !catalog_.valid() || version_ < version) {
    version_ = version;
    auto compile = [source = std::move(source), previous = catalog_]() mutable {
      const Result<CatalogPointer> result = previous.valid() ? previous.get() : CatalogPointer();
      // Releasing the previous compilation waits for it, which the caller must not.
      previous = {};
      const auto* compiled = std::get_if<CatalogPointer>(&result);
      return sql::compile_schema(source, compiled != nullptr ? compiled->get() : nullptr);
    };
    catalog_ = std::async(std::launch::async, std::move(compile));
  }
  const auto catalog = catalog_;
  lock.unlock();
  return wait_for_compilation(catalog, timeout);
}

program::CatalogSource CatalogCache::fetch_definitions() const {
  return client::to_catalog_source(get_or_throw(BlockingClient(client_).fetch_catalog()));
}

std::shared_ptr<const program::Table> CatalogCache::get_table(std::string_view name,
                                                              Timeout timeout) {
  CatalogPointer catalog = get_catalog(timeout);
  if (catalog->find_table(name) == nullptr) {
    catalog = fetch_catalog(timeout);
  }
  const program::Table* table = catalog->find_table(name);
  if (table == nullptr) {
    throw make_undefined_table_error(name);
  }
  return {catalog, table};
}

}  // namespace firmdb::session
